# 25 times the arena's report rate while every aggregator's disk is slow.
# Reports may be dropped and counted, but none that was acknowledged may be lost, and the picture must hold.
name: overload
cues:
  - {at: 0s, effect: noise}
  - {at: 15s, effect: solid, params: {color: "#ff2000"}}
  - {at: 17s, effect: noise}
events:
  - {at: 5s, action: scale_reports, factor: 25, duration: 25s}
  - {at: 5s, action: slow_disk, target: [aggregator/0, aggregator/1, aggregator/2], delay: 300ms, duration: 25s}
