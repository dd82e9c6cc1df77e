# The wired link of one gateway, which is nearest to about 1,500 seats, is 800 ms slow while cues fire.
name: slow-feed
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
  - {at: 10s, action: slow_link, target: gateway/7, delay: 800ms, duration: 18s}
