// Package show holds what operators have asked the crowd to display.
//
// A Look is the content of a cue: a stack of effects with their parameters. A Timeline records
// which cues are active from which frame, and is the only input of the renderer besides the frame
// number. Both are immutable: a change returns a new Timeline that shares memory with the old one.
//
// Playback keeps the timeline and the history of fired cues in the replicated control log. Its
// commands are deterministic functions of the state, the command and the leader's stamp.
package show
