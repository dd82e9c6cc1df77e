// Package membership carries out the operator's decisions about the cluster as a whole: it moves the Raft
// groups to the membership in the control log, recovers groups that have lost voters, and takes and restores backups.
//
// The control log holds only the target. Each group's own leader moves towards it, and the control log's
// leader ends the transition when it sees that all have arrived. Any of them may fail at any step.
package membership
