# A hall that fits on two cores and runs in a few seconds.
name: small
duration: 8s
venue: {diameter_m: 80, band_count: 2000, gateway_count: 4}
bands: {report_interval: 1s}
cues:
  - {at: 0s, effect: wave}
  - {at: 2s, effect: solid, params: {color: "#ff2000"}}
  - {at: 4s, effect: noise}
