package demo

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/supervisor"
)

const (
	failureDuration = 10 * time.Second
	stormBandCount  = 8000
)

// failure is one button of the console.
type failure struct {
	Name     string `json:"name"`
	Label    string `json:"label"`
	IsActive bool   `json:"active"`
	events   []scenario.Event
}

func listFailures(s *scenario.Scenario) []failure {
	getGateway := func(index int) scenario.Targets {
		return scenario.Targets{scenario.Target(config.NewName(config.RoleGateway, index))}
	}
	slowGateway, stormGateway := getGateway(0), getGateway(s.Venue.GatewayCount/2)
	bandCount := min(stormBandCount, max(1, s.Venue.BandCount/4))
	return []failure{
		{Name: "aggregator_crash", Label: "Crash aggregator/0 for 10 s", events: []scenario.Event{
			{Action: scenario.ActionKill, Targets: scenario.Targets{"aggregator/0"}, Duration: failureDuration, Disk: scenario.DiskKeep},
		}},
		{Name: "slow_feed", Label: fmt.Sprintf("Delay the feed of %s by 800 ms for 10 s", slowGateway[0]), events: []scenario.Event{
			{Action: scenario.ActionSlowLink, Targets: slowGateway, Delay: 800 * time.Millisecond, Duration: failureDuration},
		}},
		{Name: "rejoin_storm", Label: fmt.Sprintf("Restart %s and reboot %d bands", stormGateway[0], bandCount), events: []scenario.Event{
			{Action: scenario.ActionKill, Targets: stormGateway, Duration: 3 * time.Second, Disk: scenario.DiskKeep},
			{Action: scenario.ActionRebootBands, Targets: stormGateway, Count: bandCount, Burst: true},
		}},
		{Name: "hub_leader_crash", Label: "Crash the leading hub for 10 s", events: []scenario.Event{
			{Action: scenario.ActionKill, Targets: scenario.Targets{scenario.TargetLeader}, Duration: failureDuration, Disk: scenario.DiskKeep},
		}},
	}
}

type failureButtons struct {
	machine  *supervisor.Machine
	failures []failure

	mutex sync.Mutex
	// ends holds the reference time at which each triggered failure is over.
	ends map[string]int64
}

func (b *failureButtons) serveList(response http.ResponseWriter, _ *http.Request) {
	failures := slices.Clone(b.failures)
	b.mutex.Lock()
	for index := range failures {
		failures[index].IsActive = b.isActive(failures[index].Name)
	}
	b.mutex.Unlock()
	response.Header().Set("Content-Type", "application/json")
	writeJSON(response, http.StatusOK, map[string]any{"faults": failures})
}

func (b *failureButtons) isActive(name string) bool { return b.machine.World.Now() < b.ends[name] }

// serveTrigger starts a failure. Pressing the button of an active one changes nothing.
func (b *failureButtons) serveTrigger(response http.ResponseWriter, request *http.Request) {
	name := request.PathValue("name")
	index := slices.IndexFunc(b.failures, func(f failure) bool { return f.Name == name })
	if index < 0 {
		writeProblem(response, http.StatusNotFound, fmt.Sprintf("there is no fault named %q", name))
		return
	}
	if err := b.trigger(request, b.failures[index]); err != nil {
		writeProblem(response, http.StatusServiceUnavailable, err.Error())
		return
	}
	b.serveList(response, request)
}

func (b *failureButtons) trigger(request *http.Request, f failure) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isActive(f.Name) {
		return nil
	}
	for _, event := range f.events {
		fault, err := b.machine.Inject(request.Context(), event)
		if err != nil {
			return err
		}
		b.ends[f.Name] = max(b.ends[f.Name], fault.End)
	}
	return nil
}
