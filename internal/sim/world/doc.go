// Package world is what one process of a simulated run knows about the whole run.
//
// The constant part is the [Manifest], a file that the machine's supervisor writes: the scenario, the
// address of every node and the region of every crowd. The changing part is the [State], which the
// supervisor streams to its children: the times of the show, the faults and the reference clock.
// A child answers with its [Status]. Supervisors follow the coordinating supervisor in the same way.
//
// All times in this package are reference time, in nanoseconds: the monotonic clock of the coordinating
// machine. It is the simulator's true time, which product code never sees. A fault is published before
// it starts whenever its targets are known, so that its effect is a function of time, not of delivery.
//
// A [World] is safe for concurrent use. The values that it returns must not be modified.
package world
