// Package transport connects nodes with mutual TLS on one TCP port each.
//
// A connection is either a stream of framed messages for one named service, for hot paths,
// or HTTP/1.1, for calls and bulk transfers; ALPN selects which. The peer's certificate gives
// its name and role, and every service and call lists the roles that it admits.
//
// Handlers may be registered before or after [Endpoint.Serve] starts. Each runs on its own goroutine.
package transport
