package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

const maxProblemSize = 64 << 10

// Problem is an error response, in the form of RFC 9457.
type Problem struct {
	Status int             `json:"status"`
	Title  string          `json:"title"`
	Detail string          `json:"detail"`
	Errors []ProblemDetail `json:"errors"`
}

// ProblemDetail names one invalid part of a request.
type ProblemDetail struct {
	Location string `json:"location"`
	Message  string `json:"message"`
}

func (p *Problem) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s (HTTP %d)", cmp.Or(p.Detail, p.Title, http.StatusText(p.Status)), p.Status)
	for _, detail := range p.Errors {
		fmt.Fprintf(&text, "; %s: %s", detail.Location, detail.Message)
	}
	return text.String()
}

// IsRefusal reports whether err is a final refusal of the request, which no hub would answer differently.
// After any other error, a request that changes state may or may not have taken effect.
func IsRefusal(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Status/100 == 4 && problem.Status != http.StatusTooManyRequests && problem.Status != http.StatusRequestTimeout
}

func readProblem(response *http.Response) *Problem {
	problem := &Problem{}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxProblemSize)).Decode(problem) // The status alone is enough.
	problem.Status = response.StatusCode
	return problem
}
