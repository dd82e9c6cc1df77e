// Package api serves the hub's HTTP API. The wire types are those of package client.
//
// [NewServer] registers the operations that need only the control machine and the bindings. Each further group has
// a file with an Add...Operations method, which the hub calls before [Server.Serve]. An operation
// goes through [Register], which gives it authentication, limits, error mapping and an entry in
// the OpenAPI document; its handler only translates between wire types and a service.
package api
