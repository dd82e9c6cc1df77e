package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/serinth-live/serinth/client"
)

// fakeHub answers after delay with status and body. Status 0 is a refused connection.
type fakeHub struct {
	delay  time.Duration
	status int
	body   string
}

var (
	healthyHub     = fakeHub{time.Millisecond, http.StatusOK, `{"shakes": 7}`}
	slowHub        = fakeHub{800 * time.Millisecond, http.StatusOK, `{"shakes": 7}`}
	pausedHub      = fakeHub{delay: time.Hour}
	killedHub      = fakeHub{}
	unavailableHub = fakeHub{time.Millisecond, http.StatusServiceUnavailable, `{"detail": "no quorum"}`}
)

// fakeCluster is an [http.RoundTripper] whose hubs are named a, b, c and so on.
type fakeCluster struct {
	mutex    sync.Mutex
	hubs     []fakeHub
	requests []*http.Request
}

func newFakeCluster(t *testing.T, hubs ...fakeHub) (*fakeCluster, *client.Client) {
	cluster := &fakeCluster{hubs: hubs}
	var urls []string
	for index := range hubs {
		urls = append(urls, "https://"+string(rune('a'+index)))
	}
	api, err := client.New(client.Options{URLs: urls, Token: "secret", Transport: cluster})
	if err != nil {
		t.Fatal(err)
	}
	return cluster, api
}

func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	c.mutex.Lock()
	hub := c.hubs[request.URL.Host[0]-'a']
	c.requests = append(c.requests, request)
	c.mutex.Unlock()
	select {
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case <-time.After(hub.delay):
	}
	if hub.status == 0 {
		return nil, errors.New("connection refused")
	}
	return &http.Response{StatusCode: hub.status, Body: io.NopCloser(strings.NewReader(hub.body))}, nil
}

// getVisitedHubs returns the hub of each request so far.
func (c *fakeCluster) getVisitedHubs() string {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var hosts strings.Builder
	for _, request := range c.requests {
		hosts.WriteString(request.URL.Host)
	}
	return hosts.String()
}

func TestRequestAvoidsFailedHubs(t *testing.T) {
	const hedge, response = client.DefaultHedgeDelay, time.Millisecond
	for name, test := range map[string]struct {
		hubs             []fakeHub
		expectedDuration time.Duration
		expectedHubs     string // For two requests.
	}{
		"healthy":     {[]fakeHub{healthyHub, healthyHub, healthyHub}, response, "aa"},
		"killed":      {[]fakeHub{killedHub, healthyHub, healthyHub}, response, "abb"},
		"unavailable": {[]fakeHub{unavailableHub, healthyHub, healthyHub}, 2 * response, "abb"},
		"paused":      {[]fakeHub{pausedHub, healthyHub, healthyHub}, hedge + response, "abb"},
		"slow":        {[]fakeHub{slowHub, healthyHub, healthyHub}, hedge + response, "abb"},
		"two paused":  {[]fakeHub{pausedHub, pausedHub, healthyHub}, 2*hedge + response, "abcc"},
		"all slow":    {[]fakeHub{slowHub, slowHub, slowHub, slowHub}, slowHub.delay, "abcabc"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, api := newFakeCluster(t, test.hubs...)
				start := time.Now()
				totals, err := api.GetTotals(t.Context(), client.CurrentEvent)
				if duration := time.Since(start); err != nil || totals.Shakes != 7 || duration != test.expectedDuration {
					t.Fatalf("got %d shakes and error %v after %v, expected 7 after %v", totals.Shakes, err, duration, test.expectedDuration)
				}
				if _, err := api.GetTotals(t.Context(), client.CurrentEvent); err != nil {
					t.Fatal(err)
				}
				if visited := cluster.getVisitedHubs(); visited != test.expectedHubs {
					t.Errorf("requests went to %s, expected %s", visited, test.expectedHubs)
				}
			})
		})
	}
}

func TestRetriesShareOneIdempotencyKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, api := newFakeCluster(t, unavailableHub, pausedHub, killedHub)
		time.AfterFunc(3*time.Second, func() {
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			cluster.hubs[2] = healthyHub
		})
		if err := api.SetReportInterval(t.Context(), time.Second); err != nil {
			t.Fatal(err)
		}
		requestCount := len(cluster.getVisitedHubs())
		if requestCount < 10 || requestCount > 50 {
			t.Errorf("client sent %d requests in 3 s, expected 10 to 50", requestCount)
		}
		key := cluster.requests[0].Header.Get("Idempotency-Key")
		if key == "" || slices.ContainsFunc(cluster.requests, func(r *http.Request) bool { return r.Header.Get("Idempotency-Key") != key }) {
			t.Errorf("not every request carries the first one's key %q", key)
		}
	})
}

func TestRefusalIsFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, api := newFakeCluster(t, fakeHub{0, 422, `{"detail": "validation failed", "errors": [{"location": "query.limit", "message": "too large"}]}`}, healthyHub)
		_, err := api.GetLeaderboard(t.Context(), client.CurrentEvent, 1<<20)
		if !client.IsRefusal(err) || !strings.Contains(err.Error(), "query.limit: too large") || cluster.getVisitedHubs() != "a" {
			t.Errorf("got error %v after requests to %s, expected the refusal of hub a", err, cluster.getVisitedHubs())
		}
	})
}

func TestTimeoutNamesEachHubsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, api := newFakeCluster(t, unavailableHub, pausedHub, killedHub)
		_, err := api.GetTotals(t.Context(), client.CurrentEvent)
		if !errors.Is(err, context.DeadlineExceeded) || client.IsRefusal(err) {
			t.Fatalf("got error %v, expected a timeout", err)
		}
		for _, expected := range []string{"https://a: no quorum", "https://b: no response", "connection refused"} {
			if !strings.Contains(err.Error(), expected) {
				t.Errorf("error %q lacks %q", err, expected)
			}
		}
	})
}

func TestForHubMakesOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, api := newFakeCluster(t, healthyHub, unavailableHub)
		if _, err := api.ForHub(1).GetTotals(t.Context(), client.CurrentEvent); err == nil || cluster.getVisitedHubs() != "b" {
			t.Errorf("got error %v after requests to %s, expected one failure at hub b", err, cluster.getVisitedHubs())
		}
	})
}

func TestStreamMovesToNextHub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, api := newFakeCluster(t, fakeHub{0, 200, "data: {\"shakes\": 1}\n\n"}, pausedHub, fakeHub{0, 200, "data: {\"shakes\": 2}\n\ndata: {\"shakes\": 3}\n\n"})
		var shakes []uint64
		for totals, err := range api.StreamTotals(t.Context()) {
			if err != nil {
				t.Fatal(err)
			}
			if shakes = append(shakes, totals.Shakes); len(shakes) == 3 {
				break
			}
		}
		if !slices.Equal(shakes, []uint64{1, 2, 3}) {
			t.Errorf("stream gave %v shakes, expected 1, 2, 3", shakes)
		}
	})
}

func TestNewValidatesURLs(t *testing.T) {
	for url, isValid := range map[string]bool{
		"http://127.0.0.1:7401": true, "http://localhost:7401/": true, "https://hub.example:7401": true,
		"http://hub.example:7401": false, "hub.example:7401": false, "ftp://hub.example": false, "": false,
	} {
		if _, err := client.New(client.Options{URLs: []string{url}}); (err == nil) != isValid {
			t.Errorf("New with URL %q returned error %v, expected validity %t", url, err, isValid)
		}
	}
}

func TestBulkRequestGoesOnlyToResponsiveHub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, api := newFakeCluster(t, pausedHub, healthyHub, healthyHub)
		start := time.Now()
		if _, err := api.ExportBands(t.Context(), client.CurrentEvent, nil); err != nil || time.Since(start) > time.Second || cluster.getVisitedHubs() != "abb" {
			t.Errorf("export took %v, with error %v and requests to %s", time.Since(start), err, cluster.getVisitedHubs())
		}
	})
}
