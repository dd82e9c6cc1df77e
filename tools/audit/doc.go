// Audit drives a running cluster through its HTTP API, records every request and response, and checks that history
// against the promises in docs/promises.md. It imports no other package of this module, so that a defect in the
// Go client or in the simulator's checker cannot hide one in the product.
//
// It changes the cluster: it fires cues, replaces the show and the inputs, turns the flash limiter off,
// starts events and evacuations, and rebinds bands. Never run it against a real show.
//
// The exit status is 0 if every check passed, 1 on a violation or a check without observations, and 2 on a setup error.
package main
