// Package client is the Go client of Serinth's HTTP API. Its types are the API's wire types.
//
// A [Client] is given every hub's URL. It sends a request to the hub that answered last, sends a
// copy to another hub if no answer comes within the hedge delay, and retries failures until its
// context ends. Every request that changes state carries an idempotency key, so all of its copies
// together take effect once. A Client is safe for concurrent use.
package client
