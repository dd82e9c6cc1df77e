// Package supervisor runs one machine's part of a scenario as child processes.
//
// Every machine derives its processes and their faults from the scenario, the host list and its own
// index. One machine, the coordinator, also loads the venue, keeps the reference clock and publishes
// when each phase starts and which hub leads. The others read that state and report their progress;
// no machine sends a command to another. A run on one machine is the case of a single host.
//
// Call [Start], which returns when the show is scheduled, then [Machine.RunChecked] unless the run
// is a demo, and always [Machine.Close]. The kernel kills every child if the supervisor dies first.
//
// A run's directory has this layout; the first three entries move to Options.DataDirectory if it is set.
//
//	world.json    the manifest that children read
//	operator/     tokens and the root certificate
//	nodes/        configuration and data of each node
//	logs/         standard error of each node
//	results/      each checker's part of the summary
//	cluster.json  process IDs, API URLs and commands
package supervisor
