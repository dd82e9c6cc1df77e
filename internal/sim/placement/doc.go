// Package placement decides which host runs each process of a scenario, and on which ports.
//
// A [Plan] is a pure function of the scenario, its venue, the host list and the ports, so every
// machine of a run computes the same one without communication.
package placement
