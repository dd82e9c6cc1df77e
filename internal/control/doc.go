// Package control is the hubs' replicated state machine, the blob store beside it, and the
// distribution of its cluster view to the other nodes.
//
// The state consists of [Section] values that other packages own. A section changes only through
// its [Command] functions, which must be deterministic and must not modify their input: a reader
// keeps the value that it got. State, commands and results are encoded as JSON.
//
// Call [NewMachine], register every section and command, open the [Log] with the machine as its
// state machine, call [Machine.SetLog], and then [Machine.Run]. After that, all methods are safe
// for concurrent use. Every hub must register the same sections and commands.
//
// Every command carries an idempotency key, and the machine remembers the outcome under that key.
// A command can therefore be proposed any number of times, through any hubs, and is applied once.
//
// The [Evacuation] is the one piece of state outside the log. Nodes merge it on their view streams.
package control
