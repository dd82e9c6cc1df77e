// Package mediastore keeps the clips of the media library in each hub's memory, and adds uploads to it.
//
// An upload is converted, stored as a blob on a majority of the voters, and loaded by every hub that
// answers. Only then does its name enter the control log, so no cue can name content that a failure
// could lose, and a healthy hub never waits for a cue's first frame. A hub that was away loads
// what it lacks when it returns.
package mediastore
