# Every action on a gateway, one at a time, at four times the report rate.
# A cue is sent as each fault starts, and another during it.
name: faults-gateway
duration: 91s
bands: {report_interval: 775ms, hot_report_interval: 75ms}
events:
  - {at: 3s, action: kill, target: gateway/0, duration: 4s}
  - {at: 11s, action: power_loss, target: gateway/7, duration: 4s}
  - {at: 19s, action: pause, target: gateway/14, duration: 4s}
  - {at: 27s, action: partition, target: gateway/21, duration: 4s}
  - {at: 35s, action: partition, target: gateway/28, one_way: true, duration: 4s}
  - {at: 43s, action: slow_link, target: gateway/35, delay: 800ms, duration: 4s}
  - {at: 51s, action: slow_link, target: gateway/2, delay: 20ms, jitter: 20ms, loss: 0.1, duration: 4s}
  - {at: 59s, action: step_clock, target: gateway/9, offset: 30ms}
  - {at: 67s, action: step_clock, target: gateway/16, offset: -1h}
  - {at: 75s, action: reboot_bands, target: gateway/23, count: 8000}
  - {at: 83s, action: replay_reports, target: gateway/30, age: 20s}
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
