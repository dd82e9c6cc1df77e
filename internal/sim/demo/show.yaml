name: Demo
cues:
  - {number: "1", label: Opening wave, effect: wave, follow: 6}
  - number: "2"
    label: First chorus
    effect: wave
    params: {colors: ["#ff2d78", "#ffb000", "#19c8ff"], background: "#14083a", tempo: 24}
    layers: [{effect: sparkle, blend: add, opacity: 0.6, params: {density: 0.08, background: "#000"}}]
    fade: 1
    follow: 8
  - {number: "3", label: Title, effect: text, fade: 0.5, follow: 6}
  - {number: "4", label: Rainbow, effect: rainbow, fade: 1, follow: 5}
  - {number: "5", label: Starfield, effect: sparkle, fade: 1, follow: 5}
  - {number: "6", label: Pulse from the stage, effect: wave, params: {direction: outward, colors: ["#ff2d78", "#ffb000"]}, fade: 1, follow: 5}
  - {number: "7", label: Loudest sections, effect: leaderboard, fade: 1, follow: 5, next: "1"}
