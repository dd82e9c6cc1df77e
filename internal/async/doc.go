// Package async has the small concurrency primitives that the shells of all nodes share.
package async
