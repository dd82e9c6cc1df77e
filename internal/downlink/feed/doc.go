// Package feed carries rendered frames from hubs to gateways. docs/feed-protocol.md specifies the messages.
//
// A hub's [Server] keeps about 500 ms of frames at each gateway that subscribes. A frame message is
// the gateway's complete work for one frame period: finished radio packets and their start times.
// A gateway's [Client] subscribes to two hubs, and to a further one for each that delivers nothing
// in time. All hubs render the same bytes, so the gateway can use whichever copy arrives first.
//
// No frame is queued in a hub. Each subscriber has a goroutine that compares what it has sent with
// what the current [Program] requires, nearest frame first. A subscriber that blocks delays only that
// goroutine, which then resumes at the first frame that can still be transmitted.
//
// Hubs talk to each other only when the revision changes, to agree on the first frame that carries it.
package feed
