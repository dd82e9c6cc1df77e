package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
)

// Class selects an operation's limits. Each class has a pool of concurrent requests for each token, so that
// the operator's exports cannot keep a command out, and the read-only token can keep nothing of the operator's out.
type Class int

// The classes of operations.
const (
	// ClassRead is the default for a read-only operation.
	ClassRead Class = iota
	// ClassCommand is the default for any other.
	ClassCommand
	// ClassBulk is for uploads and exports.
	ClassBulk
	// ClassStream is for responses that last until the client leaves.
	ClassStream
	// ClassPicture is for streams of frames, each of which takes much bandwidth.
	ClassPicture
	// ClassEmergency is for the evacuation, which must get in while commands wait for a quorum.
	ClassEmergency
	classCount
)

const maxBodySize = 1 << 20

var classLimits = [classCount]struct {
	maxRequestCounts [callerCount]int
	timeout          time.Duration
}{
	ClassRead:      {[callerCount]int{callerReader: 16, callerOperator: 1024}, 3 * time.Second},
	ClassCommand:   {[callerCount]int{callerReader: 4, callerOperator: 256}, 5 * time.Second},
	ClassBulk:      {[callerCount]int{callerReader: 4, callerOperator: 8}, 2 * time.Minute},
	ClassStream:    {[callerCount]int{callerReader: 1024, callerOperator: 1024}, 0},
	ClassPicture:   {[callerCount]int{callerReader: 8, callerOperator: 16}, 0},
	ClassEmergency: {[callerCount]int{callerOperator: 64}, 5 * time.Second},
}

// Operation describes one method and path of the API.
type Operation struct {
	// Route is a method and a path, such as "GET /v1/bands/{id}".
	Route   string
	ID      string
	Summary string
	// Status is the status of success, if it is not 200.
	Status int
	// ContentType documents a response that is not JSON.
	ContentType string
	Class       Class
	// MaxBodySize replaces the limit of 1 MiB.
	MaxBodySize int64
	// HasFileBody skips the schema's validation, which decodes the body a second time and matches
	// base64 with a regular expression. The handler validates; unknown fields are still refused.
	HasFileBody bool
	// IsReadOnly lets the read-only token use a method other than GET.
	IsReadOnly bool
	// IsPublic makes the token unnecessary.
	IsPublic bool
	// IsServedDuringRecovery admits requests while the hub's control state may be old.
	IsServedDuringRecovery bool
}

// Response is the output of an operation that has only a body.
type Response[T any] struct{ Body T }

// NewResponse returns a response with body.
func NewResponse[T any](body T) *Response[T] { return &Response[T]{body} }

// RawResponse is the output of an operation whose body is not JSON.
type RawResponse struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

// Idempotent is embedded in the input of an operation that changes state.
type Idempotent struct {
	IdempotencyKey string `header:"Idempotency-Key" maxLength:"255" doc:"Requests with the same key take effect once and get the same response"`
}

// Register adds an operation, with input and output in huma's conventions. The context of handle ends at the
// class's timeout. Its error may be a [control.RejectionError] or one of huma's; any other gives status 503.
func Register[I, O any](s *Server, operation Operation, handle func(context.Context, *I) (*O, error)) {
	method, path, _ := strings.Cut(operation.Route, " ")
	operation.IsReadOnly = operation.IsReadOnly || method == http.MethodGet
	operation.MaxBodySize = cmp.Or(operation.MaxBodySize, maxBodySize)
	if operation.Class == ClassRead && !operation.IsReadOnly {
		operation.Class = ClassCommand
	}
	description := huma.Operation{
		OperationID:      operation.ID,
		Method:           method,
		Path:             path,
		Summary:          operation.Summary,
		SkipValidateBody: operation.HasFileBody,
		DefaultStatus:    operation.Status,
		MaxBodyBytes:     operation.MaxBodySize + 1, // huma refuses a body that reaches its limit.
		BodyReadTimeout:  classLimits[operation.Class].timeout,
		Middlewares: huma.Middlewares{func(ctx huma.Context, next func(huma.Context)) {
			s.serveOperation(ctx, operation, next)
		}},
	}
	if !operation.IsPublic {
		description.Security = []map[string][]string{{securitySchemeName: {}}}
	}
	if operation.ContentType != "" {
		description.Responses = map[string]*huma.Response{"200": {Description: "OK", Content: map[string]*huma.MediaType{operation.ContentType: {}}}}
	}
	huma.Register(s.api, description, func(ctx context.Context, input *I) (*O, error) {
		output, err := handle(ctx, input)
		if err != nil {
			return nil, convertError(err)
		}
		return output, nil
	})
}

// serveOperation admits a request and runs next within the limits of the operation's class.
func (s *Server) serveOperation(ctx huma.Context, operation Operation, next func(huma.Context)) {
	sender := s.identifyCaller(ctx.Header("Authorization"))
	s.connections.recordRequest(ctx.Context(), sender)
	if refusal := s.checkAdmission(ctx, operation, sender); refusal != nil {
		s.refuseRequest(ctx, refusal)
		return
	}
	if pool := s.pools[operation.Class][sender]; !operation.IsPublic {
		if !enterPool(ctx.Context(), pool, sender) {
			s.refuseRequest(ctx, newOverloadRefusal(cap(pool)))
			return
		}
		defer func() { <-pool }()
	}
	timeout := classLimits[operation.Class].timeout
	var limitedCtx context.Context
	var cancel context.CancelFunc
	if timeout == 0 {
		limitedCtx, cancel = s.withCancelOnRevocation(ctx.Context(), ctx.Header("Authorization"))
	} else {
		limitedCtx, cancel = context.WithTimeout(ctx.Context(), timeout)
	}
	defer cancel()
	ctx = huma.WithContext(ctx, limitedCtx)
	setWriteTimeout(ctx, timeout+stallTimeout)
	if operation.Class == ClassBulk {
		ctx = newTransferContext(ctx, s.stallTimeout, timeout)
	}
	next(ctx)
	s.responses.WithLabelValues(operation.ID, strconv.Itoa(cmp.Or(ctx.Status(), http.StatusOK))).Inc()
}

// readerWaitTimeout is how long a request with the read-only token waits for its pool.
const readerWaitTimeout = time.Second

// enterPool reports whether a request was added to pool. The operator's client is refused at once, and tries another hub.
// A reader waits: a screen that loops would repeat a refused request at once, and use the CPU that cues and frames need.
func enterPool(ctx context.Context, pool chan<- struct{}, sender caller) bool {
	select {
	case pool <- struct{}{}:
		return true
	default:
	}
	if sender == callerReader {
		select {
		case pool <- struct{}{}:
			return true
		case <-ctx.Done():
		case <-time.After(readerWaitTimeout):
		}
	}
	return false
}

func getResponseController(ctx huma.Context) *http.ResponseController {
	return http.NewResponseController(ctx.BodyWriter().(http.ResponseWriter))
}

func setWriteTimeout(ctx huma.Context, timeout time.Duration) {
	_ = getResponseController(ctx).SetWriteDeadline(time.Now().Add(timeout)) // A closed connection fails at the next write.
}
