// Package transmit buffers a gateway's frames and gives each to the radio at its hand-off time.
//
// The buffer keeps the first copy of a frame's highest revision. Each frame goes to the radio in one
// call, so a gateway never mixes two revisions of a frame. A frame that arrives late is sent in the
// slots that remain, and one whose slots have passed is counted and dropped. A gateway without a
// synchronised clock sends no tiles.
//
// Beacons list only revision boundaries of frames that the gateway holds. A gateway with a stale feed
// therefore never tells bands to drop a frame that it cannot replace.
//
// The buffer performs no I/O and reads no clock; [Transmitter] is the shell around it.
package transmit
