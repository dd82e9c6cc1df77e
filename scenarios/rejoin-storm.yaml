# A gateway restarts, and the 8,000 bands nearest to it reboot and report within 100 ms.
name: rejoin-storm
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
  - {at: 10s, action: kill, target: gateway/12, duration: 3s}
  - {at: 13s, action: reboot_bands, target: gateway/12, count: 8000}
