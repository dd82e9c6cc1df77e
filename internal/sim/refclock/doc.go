// Package refclock keeps the simulator's reference clock on machines other than the coordinator.
//
// It shares no code with the venue clock, which it is used to judge. Each two-way UDP probe confines
// the offset to the coordinator's monotonic clock to an interval; the intersection of recent intervals,
// each widened with its age, gives the estimate and a bound that holds for any path asymmetry.
// The offset in use follows the estimate at a limited rate, so reference time never steps.
package refclock
