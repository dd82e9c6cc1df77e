# The hub that leads the control log crashes just as a cue is sent, and returns with its disk.
name: hub-leader-crash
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
  - {at: 12s, action: kill, target: hub/leader, duration: 8s}
