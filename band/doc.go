// Package band is the reference firmware logic of a wristband. It performs no
// I/O, reads no clock and does not allocate: the caller passes the band's own
// oscillator reading to each method.
//
// Invariants:
//
//   - Play returns a frame only if the band's whole clock interval lies within
//     radio.MaxBandError of the frame's play time.
//   - Played frames strictly rise within an epoch, and epochs only rise.
//   - A clock sample is used only after the gateway that sent it has confirmed
//     its own clock with later probes.
//   - Every command carries a version, and a lower version changes nothing.
//   - No two different reports share an event, boot count and sequence.
//
// Firmware calls New at power-on, ReceivePacket for each packet, Play when the
// oscillator reaches GetWakeTime, and BuildReport at GetNextReportTime. It must
// write GetStored to non-volatile memory whenever that value has changed, before
// it transmits the next report. Readings passed as now must not decrease. A Band
// is not safe for concurrent use.
package band
