// Package gateway runs a gateway node. It connects a radio to both paths: frames from the hubs go
// to the transmitter, and the bands' reports go to the aggregators.
//
// A gateway stores nothing and listens on no port. The two paths share only the clock and the
// cluster view, so neither can block the other.
package gateway
