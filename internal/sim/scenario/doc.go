// Package scenario reads the YAML files that describe a simulated show: the venue, the cluster,
// the radio conditions, the cues and the faults.
//
// [Load] fills in every default and validates every value, so that no other package has to.
// Each error names the file, the line and the cause. A loaded [Scenario] is immutable, and survives
// a round trip through JSON, which is how the simulator hands it to its child processes.
package scenario
