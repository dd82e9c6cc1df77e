package api

import (
	"io"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
)

const (
	// stallTimeout is how long a client may send nothing of a body, or leave a chunk of a response unread.
	stallTimeout = 10 * time.Second
	chunkSize    = 64 << 10
)

// humaContext is an alias because an embedded field named Context would hide the method Context.
type humaContext = huma.Context

// transferContext ends an upload or an export whose client stalls, long before its class's timeout.
type transferContext struct {
	humaContext
	transfer *transfer
}

func newTransferContext(ctx huma.Context, stallTimeout, timeout time.Duration) huma.Context {
	return transferContext{ctx, &transfer{
		ResponseWriter: ctx.BodyWriter().(http.ResponseWriter), body: ctx.BodyReader(),
		stallTimeout: stallTimeout, deadline: time.Now().Add(timeout),
	}}
}

func (c transferContext) BodyReader() io.Reader { return c.transfer }
func (c transferContext) BodyWriter() io.Writer { return c.transfer }

// Unwrap lets the adapter find the request.
func (c transferContext) Unwrap() huma.Context { return c.humaContext }

// transfer is the body of a request and of its response. It ignores errors
// from setting a deadline, because a closed connection fails at its next use.
type transfer struct {
	http.ResponseWriter
	body         io.Reader
	stallTimeout time.Duration
	deadline     time.Time
}

// Unwrap lets [http.ResponseController] find the connection.
func (t *transfer) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t *transfer) Read(buffer []byte) (int, error) {
	controller := http.NewResponseController(t)
	_ = controller.SetReadDeadline(time.Now().Add(min(t.stallTimeout, time.Until(t.deadline))))
	size, err := t.body.Read(buffer)
	if err == io.EOF { // After the body's end, an HTTP/1 read deadline would cancel the request's context.
		_ = controller.SetReadDeadline(time.Time{})
	}
	return size, err
}

func (t *transfer) Write(data []byte) (size int, err error) {
	controller, deadline := http.NewResponseController(t), t.deadline.Add(t.stallTimeout)
	for size < len(data) && err == nil {
		_ = controller.SetWriteDeadline(time.Now().Add(min(t.stallTimeout, time.Until(deadline))))
		written, writeErr := t.ResponseWriter.Write(data[size:min(len(data), size+chunkSize)])
		size, err = size+written, writeErr
	}
	_ = controller.SetWriteDeadline(deadline) // An HTTP/2 deadline also expires while the handler computes.
	return size, err
}
