package demo

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

func TestScenarioShrinksOnlyOnSmallMachine(t *testing.T) {
	for coreCount, expectedBandCount := range map[int]int{1: 6000, 2: 12000, 4: 62000, 64: 62000} {
		s, isReduced := NewScenario(coreCount)
		built, err := s.BuildVenue()
		if err != nil || len(built.Seats) != expectedBandCount || isReduced != (coreCount < 4) {
			t.Errorf("%d cores: got %d bands, reduced %t, %v; expected %d", coreCount, s.Venue.BandCount, isReduced, err, expectedBandCount)
		}
	}
}

func TestProxyLeavesFailedAndFaultyHubs(t *testing.T) {
	w := world.New(&world.Manifest{Scenario: scenario.NewDefault()})
	for index := range 3 {
		hub := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if index == 0 {
				panic(http.ErrAbortHandler)
			}
			fmt.Fprint(response, index, " ", request.Header.Get("Authorization"))
		}))
		defer hub.Close()
		w.Cluster.Hubs = append(w.Cluster.Hubs, config.Member{Name: config.NewName(config.RoleHub, index), APIAddress: hub.Listener.Addr().String()})
	}
	proxy := newHubProxy(w)
	checkResponse := func(expectedStatus int, expectedBody string) {
		t.Helper()
		request, recorder := httptest.NewRequest(http.MethodGet, "/v1/totals", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "token")
		proxy.ServeHTTP(recorder, request)
		body, _ := io.ReadAll(recorder.Body)
		if recorder.Code != expectedStatus || expectedBody != "" && string(body) != expectedBody {
			t.Errorf("got %d %q, expected %d %q", recorder.Code, body, expectedStatus, expectedBody)
		}
	}
	checkResponse(http.StatusBadGateway, "")
	checkResponse(http.StatusOK, "1 token")
	pause := world.NewFault(scenario.Event{Action: scenario.ActionPause}, []config.Name{"hub/1"}, 0, world.Never)
	w.Update(func(state *world.State) { state.Faults = append(state.Faults, pause) })
	checkResponse(http.StatusOK, "2 token")
}
