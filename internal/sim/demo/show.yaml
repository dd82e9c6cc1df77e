name: Demo
cues:
  - {number: "1", label: Opening wave, effect: wave, follow: 6}
  - {number: "2", label: Rainbow, effect: rainbow, fade: 1, follow: 5}
  - {number: "3", label: Title, effect: text, fade: 0.5, follow: 6}
  - {number: "4", label: Starfield, effect: sparkle, fade: 1, follow: 5}
  - {number: "5", label: Pulse from the stage, effect: wave, params: {direction: outward, colors: ["#ff2d78", "#ffb000"]}, fade: 1, follow: 5}
  - {number: "6", label: Loudest sections, effect: leaderboard, fade: 1, follow: 5, next: "1"}
