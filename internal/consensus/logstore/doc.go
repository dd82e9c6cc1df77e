// Package logstore keeps the Raft state of all of a node's groups in the directory "raft":
//
//	log         the updates of all groups, one checksummed frame for each sync
//	snapshot-N  the newest snapshot of group N
//
// Frames are only added to the log, until a checkpoint replaces it by renaming. Snapshots are replaced the same way.
// Every file starts with a checksummed format version.
//
// A damaged file does not stop [Open]. It returns the part that it can verify and marks the groups
// as incomplete, so that they catch up from other nodes before they vote.
package logstore
