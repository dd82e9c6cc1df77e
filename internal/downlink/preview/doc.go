// Package preview renders a show to a PNG or a GIF without a cluster.
//
// It runs the same desk state and the same renderer as a hub, flash limiter included. Live input is
// black, and the leaderboard and winner effects show placeholder standings.
package preview
