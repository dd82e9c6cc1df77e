// Package venue describes where the seats and gateways of a venue are.
//
// A Venue comes from a built-in layout (Generate), from CSV files (LoadFiles, ParseSeats,
// ParseGateways) or from its binary encoding (Decode). Coordinates are integer millimetres with y
// pointing north, so that everything derived from a venue is identical on every processor. A
// seat's index in Venue.Seats is its pixel number, and a gateway's index in Venue.Gateways is N in
// the node name gateway/N.
//
// NewTiling groups seats into radio packets, and RadioModel predicts the loss of a link. Venue and
// Tiling are immutable once built and safe for concurrent use.
package venue
