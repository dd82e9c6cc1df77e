// Package consensus replicates state machines with Raft. A [Host] runs any number of groups
// over one log, one sync for each group commit and one stream to each peer.
//
// Call [Open] before the endpoint serves, so that the host answers its peers from the start, and then
// [Host.Run]. Groups are created from nothing only while the data directory holds [config.BootstrapFile].
// On every start, a replica hears from all other voters and catches up before it votes or serves,
// so it may return with an empty, old or damaged disk.
//
// All decisions are made by package core, under one mutex that is never held during I/O.
// This package is its shell: a goroutine each for ticks, the log, snapshots and state machines,
// and two for each peer. The streams are between nodes of one role.
package consensus
