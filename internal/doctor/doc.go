// Package doctor checks, before a show, that a machine can run a node and that a cluster is fit to play.
//
// [CheckNode] works whether or not the node is running, and leaves nothing behind.
// [CheckCluster] uses only the public API, with read-only requests.
package doctor

import "fmt"

// Result ranks a [Check].
type Result string

// The results. A warning does not stop a show; a failure may.
const (
	ResultOK      Result = "ok"
	ResultWarning Result = "warning"
	ResultFailure Result = "failure"
)

// Check is the outcome of one check. Unless it is ok, Detail says what to do.
type Check struct {
	Name   string `json:"name"`
	Result Result `json:"result"`
	Detail string `json:"detail"`
}

func newCheck(name string, result Result, format string, arguments ...any) Check {
	return Check{name, result, fmt.Sprintf(format, arguments...)}
}
