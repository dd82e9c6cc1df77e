// Package medium models the radio channel between gateways and bands. It has no I/O and reads no clock.
//
// A [Medium] decides which bands receive a downlink packet and which gateways receive a report:
// range, loss and loss bursts for each link, dead zones, and the band's single receiver. A [Scheduler]
// enforces one gateway's airtime, and a [CollisionFilter] removes reports that overlap at one gateway.
//
// Bands are grouped into cells of at most [MaxCellSize] neighbours, so that the outcome of one packet
// for a whole cell is a [Mask]. Times are nanoseconds on a clock of the caller's choice.
// No type is safe for concurrent use.
package medium
