# The default arena without faults: 62,000 bands, 40 gateways, three hubs and three aggregators.
name: arena
cues:
  - {at: 0s, effect: wave}
  - {at: 4s, effect: solid, params: {color: "#ff2000"}}
  - {at: 7s, effect: noise}
  - {at: 12s, effect: rainbow}
  - {at: 14s, effect: solid, params: {color: "#0040ff"}}
  - {at: 16s, effect: noise}
  - {at: 22s, effect: sparkle}
  - {at: 25s, effect: noise}
  - {at: 30s, effect: text, params: {text: SERINTH}}
  - {at: 34s, effect: leaderboard}
  - {at: 38s, effect: blackout}
