# An aggregator crashes at the full report rate and returns with its disk.
# A gateway then repeats what it heard before and during the crash; nothing may count twice.
name: aggregator-crash
cues:
  - {at: 0s, effect: wave}
  - {at: 4s, effect: solid, params: {color: "#ff2000"}}
  - {at: 7s, effect: noise}
  - {at: 12s, effect: rainbow}
  - {at: 14s, effect: solid, params: {color: "#0040ff"}}
  - {at: 16s, effect: noise}
  - {at: 22s, effect: sparkle}
  - {at: 25s, effect: noise}
events:
  - {at: 10s, action: kill, target: aggregator/0, duration: 8s}
  - {at: 24s, action: replay_reports, target: gateway/0, age: 20s}
