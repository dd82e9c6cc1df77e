# Every action on a hub, one at a time, at four times the report rate.
# A cue is sent as each fault starts, and another during it.
name: faults-hub
duration: 107s
bands: {report_interval: 775ms, hot_report_interval: 75ms}
events:
  - {at: 3s, action: kill, target: hub/0, duration: 4s}
  - {at: 11s, action: kill, target: hub/1, disk: empty, duration: 4s}
  - {at: 19s, action: kill, target: hub/2, disk: stale, duration: 4s}
  - {at: 27s, action: kill, target: hub/0, disk: corrupt, duration: 4s}
  - {at: 35s, action: power_loss, target: hub/1, duration: 4s}
  - {at: 43s, action: pause, target: hub/2, duration: 4s}
  - {at: 51s, action: partition, target: hub/0, duration: 4s}
  - {at: 59s, action: partition, target: hub/1, one_way: true, duration: 4s}
  - {at: 67s, action: slow_link, target: hub/2, delay: 800ms, duration: 4s}
  - {at: 75s, action: slow_link, target: hub/0, delay: 20ms, jitter: 20ms, loss: 0.1, duration: 4s}
  - {at: 83s, action: slow_disk, target: hub/1, delay: 1500ms, duration: 4s}
  - {at: 91s, action: full_disk, target: hub/2, duration: 4s}
  - {at: 99s, action: step_clock, target: hub/0, offset: -1h}
cues:
  - {at: 0s, effect: noise}
  - {at: 3s, effect: solid, params: {color: "#ff2000"}}
  - {at: 5s, effect: noise}
  - {at: 11s, effect: solid, params: {color: "#0040ff"}}
  - {at: 13s, effect: noise}
  - {at: 19s, effect: solid, params: {color: "#00ff40"}}
  - {at: 21s, effect: noise}
  - {at: 27s, effect: solid, params: {color: "#ff2000"}}
  - {at: 29s, effect: noise}
  - {at: 35s, effect: solid, params: {color: "#0040ff"}}
  - {at: 37s, effect: noise}
  - {at: 43s, effect: solid, params: {color: "#00ff40"}}
  - {at: 45s, effect: noise}
  - {at: 51s, effect: solid, params: {color: "#ff2000"}}
  - {at: 53s, effect: noise}
  - {at: 59s, effect: solid, params: {color: "#0040ff"}}
  - {at: 61s, effect: noise}
  - {at: 67s, effect: solid, params: {color: "#00ff40"}}
  - {at: 69s, effect: noise}
  - {at: 75s, effect: solid, params: {color: "#ff2000"}}
  - {at: 77s, effect: noise}
  - {at: 83s, effect: solid, params: {color: "#0040ff"}}
  - {at: 85s, effect: noise}
  - {at: 91s, effect: solid, params: {color: "#00ff40"}}
  - {at: 93s, effect: noise}
  - {at: 99s, effect: solid, params: {color: "#ff2000"}}
  - {at: 101s, effect: noise}
