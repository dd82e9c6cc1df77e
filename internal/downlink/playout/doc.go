// Package playout is a hub's part of the downlink. It connects the control log to the feeds.
//
// The leader computes a transmit plan for each venue, and again when gateways go down or return for
// more than a few seconds. The plan is a blob that a control section names. Every hub loads it, pairs
// it with the current timeline, and gives the result to its [feed.Server].
//
// A hub sends nothing until it has caught up with the control log once. After that it keeps sending
// from its last timeline, with or without a quorum.
package playout
