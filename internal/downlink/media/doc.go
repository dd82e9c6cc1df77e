// Package media converts images, animations, video and xLights sequences into clips.
//
// A Clip is a list of timed RGB frames, each compressed by itself, so that any frame can be decoded
// without the ones before it. Conversion happens once, on upload. Every hub then decodes the same
// clip with integer arithmetic, so no hub needs ffmpeg during a show and all render the same bytes.
//
// A Clip is immutable and safe for concurrent use.
package media
