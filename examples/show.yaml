# A short show for the built-in arena. docs/shows.md describes every key.
name: Example
cues:
  - number: 1
    label: Doors
    effect: sparkle
    fade: 3
  - number: 2
    label: Welcome
    effect: rainbow
    layers:
      - {effect: text, params: {text: WELCOME}, blend: multiply}
    fade: 2
  - number: 3
    label: Build
    effect: wave
    params: {colors: ["#ff2d78", "#19c8ff"], tempo: 32, repeat: 4}
    fade: 1
    follow: 8
  - number: 3.5
    label: Front rows
    effect: solid
    params: {color: "#ffc400"}
    sections: [101, 103, 105, 107, 109, 111, 113, 115, 117, 119]
    fade: 500ms
  - number: 4
    label: Chorus
    effect: wave
    params: {color: "#ff7a1a", background: "#20002c", direction: outward, repeat: 1, tempo: 64}
    layers:
      - {effect: sparkle, params: {background: "#000", density: 0.1}, blend: add}
  - number: 5
    label: Loudest sections
    effect: leaderboard
    fade: 1
  - number: 6
    label: Winner
    effect: winner
    fade: 1
  - number: 7
    label: Finale
    effect: rainbow
    params: {speed: 0.5, repeat: 2}
    fade: 1
    auto_continue: 20
  - number: 8
    label: Out
    effect: blackout
    fade: 4
