package api

import "github.com/danielgtaylor/huma/v2"

// humaContext is an alias because an embedded field named Context would hide the method Context.
type humaContext = huma.Context

// singleStatusContext ignores every status but the first. huma sets a second one when the client
// leaves during a response, which net/http would log as an error.
type singleStatusContext struct{ humaContext }

func (c singleStatusContext) SetStatus(status int) {
	if c.Status() == 0 {
		c.humaContext.SetStatus(status)
	}
}

// Unwrap lets the adapter find the request.
func (c singleStatusContext) Unwrap() huma.Context { return c.humaContext }
