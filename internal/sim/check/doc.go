// Package check decides whether a simulated show kept the promises.
//
// It trusts three sources: the simulator's reference clock, what the simulated bands did, and the
// verdicts tapped on the gateways' links. It reads the hub only through the public API.
//
// A [Region] runs in each crowd process and scores that crowd's plays and reports as they happen.
// [RunObserver] runs once for each cluster; it fires the scenario's cues and reads cues and totals.
// Each writes a small result file, and [Merge] combines those into the [Summary].
//
// Times are nanoseconds on the reference clock. In result files they count from the show's start.
package check
