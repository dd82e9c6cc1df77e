# A quarter of the festival, with the same density and the same faults in less time.
name: festival-quarter
duration: 80s
venue: {layout: irregular, diameter_m: 700, band_count: 250000, gateway_count: 160}
cluster: {hub_count: 4, aggregator_count: 4}
cues:
  - {at: 0s, effect: wave}
  - {at: 5s, effect: noise}
  - {at: 15s, effect: solid, params: {color: "#ff2000"}}
  - {at: 17s, effect: noise}
  - {at: 45s, effect: rainbow}
  - {at: 50s, effect: noise}
events:
  - {at: 3s, action: scale_reports, target: [section/G0-1, section/G0-2], factor: 10}
  - {at: 10s, action: scale_reports, factor: 2, duration: 20s}
  - {at: 15s, action: kill, target: machine/1, duration: 10s, disk: empty}
  - {at: 40s, action: slow_link, target: gateway/40, delay: 800ms, duration: 12s}
  - {at: 60s, action: kill, target: gateway/0, duration: 5s}
  - {at: 65s, action: reboot_bands, target: gateway/0, count: 10000}
