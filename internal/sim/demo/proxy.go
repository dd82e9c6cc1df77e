package demo

import (
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/serinth-live/serinth/internal/sim/world"
)

// hubResponseTimeout is how long a hub may stay silent before the proxy moves to the next.
// It exceeds the time of a large import.
const hubResponseTimeout = time.Minute

// newHubProxy forwards requests to one hub. After a failure it answers 502 and moves to the
// next hub, so that the caller's retry succeeds. It avoids hubs that a simulated fault targets.
func newHubProxy(w *world.World) http.Handler {
	hubs := w.Cluster.Hubs
	var current atomic.Int64
	transport := &http.Transport{ResponseHeaderTimeout: hubResponseTimeout, MaxIdleConnsPerHost: 64}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		first := current.Load()
		selected := first
		for selected < first+int64(len(hubs)) && w.GetState().IsFaulty(hubs[int(selected)%len(hubs)].Name, w.Now()) {
			selected++
		}
		hub := hubs[int(selected)%len(hubs)]
		proxy := httputil.ReverseProxy{
			Rewrite:       func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: hub.APIAddress}) },
			Transport:     transport,
			FlushInterval: -1,
			ErrorLog:      log.New(io.Discard, "", 0), // A stream that ends with its hub is expected here.
			ErrorHandler: func(response http.ResponseWriter, request *http.Request, err error) {
				if request.Context().Err() == nil {
					current.CompareAndSwap(first, selected+1)
				}
				writeProblem(response, http.StatusBadGateway, string(hub.Name)+": "+err.Error())
			},
		}
		proxy.ServeHTTP(response, request)
	})
}
