// Package hub runs a hub: the control log, the venue clock, the feeds to the gateways and the API.
//
// It only connects other packages. node.go builds the parts that every service may use. Each further
// service has a file whose init function calls registerService, and adds its control sections,
// API operations, workers and status there. If any worker fails, the hub stops.
package hub
