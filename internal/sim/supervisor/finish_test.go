package supervisor

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// idleHub answers every request with an empty object: constant totals, and no queued copies.
type idleHub struct{}

func (idleHub) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestIdleUplinkIsNotDrainedWhileACrowdIsStillInTheShow(t *testing.T) {
	for _, hasLateCrowd := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			api, err := client.New(client.Options{URLs: []string{"http://127.0.0.1"}, Transport: idleHub{}})
			if err != nil {
				t.Fatal(err)
			}
			m := &Machine{API: api, options: Options{Hosts: []string{"127.0.0.1"}}, World: world.New(&world.Manifest{Scenario: scenario.NewDefault()})}
			if m.server = world.NewServer(m.World); hasLateCrowd {
				m.nodes = []*node{{Member: config.Member{Name: config.NewName(config.RoleCrowd, 0)}}}
			}
			ctx, cancel := context.WithTimeout(t.Context(), drainTimeout)
			defer cancel()
			if err := m.waitForDrain(ctx); (err != nil) != hasLateCrowd {
				t.Errorf("with hasLateCrowd %t, waitForDrain returned %v", hasLateCrowd, err)
			}
		})
	}
}
