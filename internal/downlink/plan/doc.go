// Package plan decides which gateway transmits which packet in which slot of a frame period.
//
// Neighbouring tiles form groups. A group's packets are its tiles and any number of parity symbols,
// and a band needs either its own tile or as many packets as the group has tiles.
//
// [Compute] works in three steps. Allocation divides each gateway's airtime among the groups in its
// range, so that few seats miss a frame even while any one gateway is down. Slot assignment orders
// each gateway's transmissions so that those of one group never overlap, because a band has one
// receiver. Turn assignment spreads the beacons of neighbouring gateways over the control slots.
//
// The package performs no I/O. It uses floating point, so one hub computes a plan and the others
// read its encoding. A Plan is immutable and safe for concurrent use.
package plan
