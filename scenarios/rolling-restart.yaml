# Restarts every aggregator and then every hub, one at a time, as an upgrade does.
# A cue is sent as each hub stops.
name: rolling-restart
duration: 34s
events:
  - {at: 3s, action: kill, target: aggregator/0, duration: 1s}
  - {at: 8s, action: kill, target: aggregator/1, duration: 1s}
  - {at: 13s, action: kill, target: aggregator/2, duration: 1s}
  - {at: 18s, action: kill, target: hub/0, duration: 1s}
  - {at: 23s, action: kill, target: hub/1, duration: 1s}
  - {at: 28s, action: kill, target: hub/2, duration: 1s}
cues:
  - {at: 0s, effect: noise}
  - {at: 18s, effect: solid, params: {color: "#ff2000"}}
  - {at: 20s, effect: noise}
  - {at: 23s, effect: solid, params: {color: "#0040ff"}}
  - {at: 25s, effect: noise}
  - {at: 28s, effect: solid, params: {color: "#00ff40"}}
  - {at: 30s, effect: noise}
