# A million bands on an uneven site: 3.2 million copies a second, twice that at the peak.
# It needs twelve hub machines of 4 cores, and hosts for 640 gateways and the crowds; see sim node.
name: festival
duration: 5m
venue: {layout: irregular, diameter_m: 1400, band_count: 1000000, gateway_count: 640}
cluster: {hub_count: 12, aggregator_count: 12}
cues:
  - {at: 0s, effect: wave}
  - {at: 20s, effect: noise}
  - {at: 70s, effect: solid, params: {color: "#ff2000"}}
  - {at: 72s, effect: noise}
  - {at: 130s, effect: rainbow}
  - {at: 160s, effect: noise}
  - {at: 190s, effect: sparkle}
  - {at: 210s, effect: noise}
  - {at: 280s, effect: leaderboard}
events:
  - {at: 10s, action: scale_reports, target: [section/G0-1, section/G0-2, section/G151-1, section/G385-5], factor: 10}
  - {at: 60s, action: scale_reports, factor: 2, duration: 45s}
  - {at: 70s, action: kill, target: machine/1, duration: 20s, disk: empty}
  - {at: 150s, action: slow_link, target: gateway/151, delay: 800ms, duration: 20s}
  - {at: 220s, action: kill, target: gateway/0, duration: 5s}
  - {at: 225s, action: reboot_bands, target: gateway/0, count: 40000}
