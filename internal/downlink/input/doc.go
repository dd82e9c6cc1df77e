// Package input lets lighting desks and media servers drive the crowd. docs/lighting-input.md is its manual.
//
// The control log holds the settings, and names a primary and a standby input hub. Both listen.
//
// Pixels bypass the log. Each input hub merges its sources into a canvas, samples it at a fixed lead
// before each frame's play time, applies the flash limiter and relays the picture to every hub. A hub
// uses the primary's picture unless that is late or stale, and never changes a frame once it has chosen.
//
// Commands go through the log twice. The first entry pairs the copies that the two hubs received and
// gives them one ID. Both hubs then submit the command with that ID as the idempotency key, so it takes
// effect once even if either fails in between.
//
// A receiver and its parts, and a frameSelector, perform no I/O and read no clock. One goroutine polls
// all ports and owns the receivers, so they need no locks.
package input
