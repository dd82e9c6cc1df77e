package leaderless

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/radio"
)

func encodeReport(masterKey radio.Key, bandID, sequence, frame, shakes uint32) []byte {
	report := radio.Report{BandID: bandID, Event: dedup.FirstEvent, Sequence: sequence, Frame: frame, Shakes: shakes, IsWorn: true}
	return radio.AppendReport(nil, radio.DeriveBandKey(masterKey, bandID), &report)
}

func TestAcknowledgedReportsSurviveALostDiskAndARestartOfAll(t *testing.T) {
	const bandCount = 100
	cluster := transporttest.NewCluster(t, 1, nodeCount)
	var stops [nodeCount]func()
	start := func(index int) {
		env := cluster.NewEnvironment(cluster.Aggregators[index].Name)
		stops[index] = asynctest.StartWorker(t, func(ctx context.Context) error { return Run(ctx, env) })
	}
	gatewayEnv, hubEnv := cluster.NewEnvironment("gateway/0"), cluster.NewEnvironment("hub/0")
	gatewayEndpoint, _ := transporttest.StartEndpoint(t, gatewayEnv)
	hubEndpoint, _ := transporttest.StartEndpoint(t, hubEnv)
	views := control.NewFollower(gatewayEnv, gatewayEndpoint)
	gateway, client := forward.New(gatewayEnv, gatewayEndpoint, views, forward.Options{}), totals.NewClient(hubEndpoint, views.GetView)
	asynctest.StartWorker(t, gateway.Run)

	for round, disturb := range []func(){
		func() {
			start(0)
			start(1)
			start(2)
			if err := client.SetBindings(t.Context(), totals.Bindings{Version: 1}); err != nil {
				t.Fatal(err)
			}
		},
		func() { stops[0]() },
		func() {
			stops[1]()
			stops[2]()
			if err := os.RemoveAll(cluster.NewEnvironment("aggregator/1").Config.DataDirectory); err != nil {
				t.Fatal(err)
			}
			start(0)
			start(1)
			start(2)
		},
	} {
		disturb()
		for bandID := range uint32(bandCount) {
			packet := encodeReport(radio.Key(cluster.Authority.Secrets().BandMasterKey), bandID, uint32(round+1), 0, 0)
			gateway.Add([][]byte{packet, packet})
		}
		sums, err := totals.Totals{}, totals.ErrUnavailable
		for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			if gateway.GetStatus().Queued == 0 {
				sums, err = client.ReadTotals(t.Context(), 0)
			}
		}
		if expected := uint64(round+1) * bandCount; err != nil || sums.Reports != expected {
			t.Fatalf("round %d: totals have %d reports and error %v, expected %d", round, sums.Reports, err, expected)
		}
	}
}

// This documents why the design lost: two nodes with the same entries of two origins give different answers.
func TestReplicasDisagreeWhenOrderMatters(t *testing.T) {
	encodeEntry := func(sequence, frame, shakes uint32) []byte {
		filter := dedup.NewFilter(0, 1, radio.Key{})
		filter.Admit(encodeReport(radio.Key{}, 7, sequence, frame, shakes), &dedup.Ticket{})
		return filter.TakeEntry(dedup.FirstEvent)
	}
	encodeCommand := func(command dedup.Command) []byte {
		data, err := dedup.EncodeCommand(dedup.FirstEvent, command)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	contest := encodeCommand(dedup.Command{Contest: &dedup.Contest{ID: 1, Event: dedup.FirstEvent, StartFrame: 100, EndFrame: 190}})
	binding := encodeCommand(dedup.Command{Bindings: &dedup.Bindings{Version: 1, Sections: []string{"A"}, Entries: []dedup.Binding{{BandID: 7}}}})
	for name, test := range map[string]struct {
		first, second [][]byte
		read          func(*dedup.State) uint64
	}{
		"reports below the window": {[][]byte{encodeEntry(1, 0, 0)}, [][]byte{encodeEntry(1+dedup.WindowSize, 0, 0)},
			func(state *dedup.State) uint64 { return state.GetSummary(dedup.FirstEvent).Counts.Reports }},
		"sections": {[][]byte{encodeEntry(1, 0, 5)}, [][]byte{binding},
			func(state *dedup.State) uint64 { return state.GetSummary(dedup.FirstEvent).Sections[0].Shakes }},
		"contests": {[][]byte{contest, encodeEntry(1, 100, 0), encodeEntry(2, 190, 30)}, [][]byte{contest, encodeEntry(1, 100, 0), encodeEntry(3, 280, 30)},
			func(state *dedup.State) uint64 {
				result, _ := state.GetContestResult(dedup.FirstEvent, 1, 0) // Only an archived event can fail.
				return result.Sections[0].Shakes
			}},
	} {
		var answers []uint64
		for _, origins := range [][]uint64{{0, 1}, {1, 0}} {
			core := newReplicaCore(1)
			for _, origin := range origins {
				for index, data := range [][][]byte{test.first, test.second}[origin] {
					core.addEntry(loggedEntry{entry: entry{Origin: origin, Sequence: uint64(index + 1), Data: data}})
				}
			}
			core.applyStable(core.received, core.received)
			answers = append(answers, test.read(core.states[0]))
		}
		if len(slices.Compact(answers)) == 1 {
			t.Errorf("%s: both orders give %d; the comparison in the journal is out of date", name, answers[0])
		}
	}
}
