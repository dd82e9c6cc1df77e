// Package fault injects the link, disk and clock faults of a simulated run into one node's process.
//
// [Inject] replaces the clock, the network and the file system of a platform.Environment with wrappers.
// Each wrapper reads the run's faults and the reference clock at every operation, so a fault starts and
// ends on time without a message. Both directions of a link fault are applied in the target's process,
// so its peers need no wrapper and no fault needs privileges.
//
// Signals, restarts and changes to a stopped node's disk are the supervisor's part.
package fault
