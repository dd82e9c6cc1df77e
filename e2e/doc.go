// Package e2e tests the serinth binary from outside, on clusters of real processes.
package e2e
