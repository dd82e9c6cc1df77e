// Package radiolink carries the simulated radio over sockets, between a gateway process and the crowd
// processes in its range.
//
// The gateway's end is a [Radio]. It enforces airtime, sends each packet with its scheduled time to the
// crowds that listen for it, and passes their reports up. It is also the gateway's forward.Observer, and
// writes each copy's outcome to the socket of the band's crowd before it returns, so that the record
// outlives a killed gateway. The crowd's end is a [Server].
//
// The two ends share no clock. Every message bounds the offset between them from one side, which lets
// the server place each packet on its own clock with a known error. A packet is usable at its scheduled
// end or at its real arrival, whichever is later. The kernel stamps that arrival, so a crowd process
// that is short of CPU loses no frame.
//
// The link uses the operating system's sockets directly, so wired faults do not affect it.
// Writes never block: a peer that stops reading loses messages, and the loss is counted.
package radiolink
