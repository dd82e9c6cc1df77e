package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// bulkHedgeDelay is for requests that take seconds on a healthy hub, where a copy would only add load.
const bulkHedgeDelay = 15 * time.Second

// Request describes a call of the API, for [Client.Do].
type Request struct {
	// Method is GET if empty.
	Method string
	Path   string
	Query  url.Values
	// Body is sent as it is if it is a []byte, and as JSON otherwise.
	Body any
	// IdempotencyKey is sent with every method but GET. If it is empty, a random one is used.
	IdempotencyKey string
	// IsBulk marks a request that takes seconds on a healthy hub. It goes to a hub that has just answered, and is hedged later.
	IsBulk bool
}

// Do performs request, with hedging and retries. It stores the response's body in result:
// as it is if result is a *[]byte, not at all if result is nil, and decoded as JSON otherwise.
func (c *Client) Do(ctx context.Context, request Request, result any) error {
	request.Method = cmp.Or(request.Method, http.MethodGet)
	if err := c.performRequest(ctx, request, result); err != nil {
		return fmt.Errorf("%s %s: %w", request.Method, request.Path, err)
	}
	return nil
}

func (c *Client) performRequest(ctx context.Context, request Request, result any) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.options.Timeout)
		defer cancel()
	}
	encoded, err := c.encodeRequest(request)
	if err != nil {
		return err
	}
	hedgeDelay := c.options.HedgeDelay
	if request.IsBulk {
		hedgeDelay = bulkHedgeDelay
		if len(c.options.URLs) > 1 {
			if err := c.performRequest(ctx, Request{Path: "/healthz"}, nil); err != nil {
				return err
			}
		}
	}
	body, err := c.sendHedged(ctx, hedgeDelay, func(ctx context.Context, hub int) ([]byte, error) {
		response, err := c.sendToHub(ctx, hub, encoded)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	})
	if err != nil || result == nil {
		return err
	}
	if raw, isRaw := result.(*[]byte); isRaw {
		*raw = body
		return nil
	}
	return json.Unmarshal(body, result)
}

// encodedRequest is a request in the form that all of its attempts share.
type encodedRequest struct {
	method, target string
	header         http.Header
	body           []byte
	createdAt      time.Time
}

func (c *Client) encodeRequest(request Request) (encodedRequest, error) {
	encoded := encodedRequest{method: cmp.Or(request.Method, http.MethodGet), target: request.Path, header: http.Header{}, createdAt: time.Now()}
	if len(request.Query) > 0 {
		encoded.target += "?" + request.Query.Encode()
	}
	encoded.header.Set("Authorization", "Bearer "+c.options.Token)
	if encoded.method != http.MethodGet {
		encoded.header.Set("Idempotency-Key", cmp.Or(request.IdempotencyKey, rand.Text()))
	}
	var err error
	switch body := request.Body.(type) {
	case nil:
	case []byte:
		encoded.body = body
		encoded.header.Set("Content-Type", "application/octet-stream")
	default:
		encoded.body, err = json.Marshal(body)
		encoded.header.Set("Content-Type", "application/json")
	}
	return encoded, err
}

// sendToHub makes one attempt. A status other than 2xx becomes a [Problem]; otherwise the caller closes the body.
func (c *Client) sendToHub(ctx context.Context, hub int, encoded encodedRequest) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, encoded.method, c.options.URLs[hub]+encoded.target, bytes.NewReader(encoded.body))
	if err != nil {
		return nil, err
	}
	request.Header = encoded.header.Clone()
	if encoded.method != http.MethodGet {
		request.Header.Set("Request-Age-Ms", strconv.FormatInt(time.Since(encoded.createdAt).Milliseconds(), 10))
	}
	response, err := c.httpClient.Do(request)
	if err != nil || response.StatusCode/100 == 2 {
		return response, err
	}
	defer response.Body.Close()
	return nil, readProblem(response)
}

// doJSON performs request and returns its decoded response.
func doJSON[R any](ctx context.Context, c *Client, request Request) (R, error) {
	var result R
	err := c.Do(ctx, request, &result)
	return result, err
}
