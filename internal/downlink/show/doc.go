// Package show holds what operators have asked the crowd to display.
//
// A Look is the content of a cue: a stack of effects with their parameters. A Timeline records
// which cues are active from which frame, and is the only input of the renderer besides the frame
// number. A Show is a cue list. All three are immutable: a change returns a new value that shares
// memory with the old one.
//
// State is a lighting desk without I/O: the timeline, the fired cues, the show with the position in
// it, and the media library. Its methods are deterministic functions of the state, a command and a
// Stamp. Playback runs them through the replicated control log.
package show
