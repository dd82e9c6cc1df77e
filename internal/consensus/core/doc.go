// Package core holds every decision of a node that replicates several Raft groups. It has no
// sockets, files, goroutines or clocks, and draws randomness only from its seed, so that a
// simulation can replay it.
//
// A caller serialises all calls on a [Node], and:
//
//   - calls Tick every [TickInterval], and Receive for each envelope from a peer;
//   - after any call, takes the [Output], sends its envelopes and runs its tasks in order;
//   - stores each [Write] from TakeWrite, one at a time, and reports the result to FinishWrite.
//
// The log in memory runs ahead of the disk. Only votes and append acknowledgements wait for a
// write, so a node with a slow disk still applies what the other voters commit.
//
// A node cannot tell an old disk from a current one. Every replica therefore starts in recovery,
// which recovery.go describes.
package core
