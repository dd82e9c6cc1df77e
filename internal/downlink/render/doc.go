// Package render computes the colour of every seat from a timeline and a frame number.
//
// The result is a pure function of the venue, the timeline, the frame number and any live frames, so any hub renders
// the same bytes. Per-seat arithmetic is integer only. Floating-point parameters are converted once,
// by single IEEE 754 operations that give the same result on every processor.
//
// Call Renderer.Prepare once for a frame, then Scene.Render for any sets of seats, in any order.
// Renderer and Scene are safe for concurrent use. docs/effects.md defines the effects.
package render
