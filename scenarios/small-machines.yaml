# Four times the arena's report rate on three hub machines of 2 cores, one of which fails for good.
name: small-machines
cluster: {cores_per_machine: 2}
bands: {report_interval: 775ms, hot_report_interval: 75ms}
cues:
  - {at: 0s, effect: noise}
  - {at: 5s, effect: solid, params: {color: "#ff2000"}}
  - {at: 7s, effect: noise}
  - {at: 25s, effect: wave}
  - {at: 30s, effect: noise}
events:
  - {at: 5s, action: kill, target: machine/0}
