package aggregator

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/radio"
)

func TestReportsCountOnceThroughRestartsAndReplays(t *testing.T) {
	t.Parallel()
	const bandCount = 200
	f := newFixture(t, 3)
	gateways := []*forward.Forwarder{f.startGateway(0), f.startGateway(1), f.startGateway(2)}
	var round uint32
	// runRound lets disturb act while a round is in flight, and then replays every earlier round.
	runRound := func(disturb func()) {
		t.Helper()
		round++
		for _, gateway := range gateways {
			gateway.Add(f.encodeRound(bandCount, round))
			gateway.Flush()
		}
		disturb()
		for replayed := range round {
			gateways[0].Add(f.encodeRound(bandCount, replayed+1))
		}
		f.waitUntilDrained(gateways...)
		expected := dedup.Counts{Shakes: uint64(round) * bandCount * (bandCount + 1) / 2, Reports: uint64(round) * bandCount, BandsSeen: bandCount, Worn: bandCount}
		if actual := f.readTotals().Counts; actual != expected {
			t.Fatalf("round %d: counts are %+v, expected %+v", round, actual, expected)
		}
	}
	runRound(func() {})
	restartAll := func() {
		for _, stop := range f.stops {
			stop()
		}
		for index := range 3 {
			f.startAggregator(index)
		}
	}
	runRound(f.stops[0])
	runRound(restartAll)
	runRound(func() {
		f.stops[1]()
		if err := os.RemoveAll(f.NewEnvironment("aggregator/1").Config.DataDirectory); err != nil {
			t.Fatal(err)
		}
		f.startAggregator(1)
	})
	runRound(restartAll)
	for index, gateway := range gateways {
		if status := gateway.GetStatus(); status.Acknowledged != status.Heard {
			t.Errorf("gateway %d has status %+v", index, status)
		}
	}
}

func TestNewLeaderGetsCopiesWithoutWaitingForTheNextFlush(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	gateway := f.newGateway(f.NewEnvironment("gateway/0"), 24*time.Hour)
	gateway.Add(f.encodeRound(10, 1))
	f.startWorker(gateway.Run)
	f.waitUntilDrained(gateway)
}

func TestNothingIsAcknowledgedOrReadWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	gateway := f.startGateway(0)
	gateway.Add(f.encodeRound(50, 1))
	f.waitUntilDrained(gateway)
	f.stops[1]()
	f.stops[2]()
	gateway.Add(f.encodeRound(50, 2))
	gateway.Flush()
	if sums, err := f.client.ReadTotals(t.Context(), 0); !errors.Is(err, totals.ErrUnavailable) {
		t.Errorf("read gave %+v and %v, expected ErrUnavailable", sums, err)
	}
	if status := gateway.GetStatus(); status.Acknowledged != 50 || status.Queued != 50 {
		t.Errorf("status is %+v, expected 50 copies acknowledged and 50 queued", status)
	}
	f.startAggregator(1)
	f.startAggregator(2)
	f.waitUntilDrained(gateway)
	if reports := f.readTotals().Reports; reports != 100 {
		t.Errorf("totals have %d reports, expected 100", reports)
	}
}

func TestHubReadsSectionsLeadersBandsAndRefusals(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, 1), t.Context()
	bindings := totals.Bindings{Version: 3, Sections: []string{"A", "B", "empty"}, Entries: []totals.Binding{{BandID: 1}, {BandID: 2}, {BandID: 3, Section: 1}}}
	if err := f.client.SetBindings(ctx, bindings); err != nil {
		t.Fatal(err)
	}
	if err := f.client.SetBindings(ctx, totals.Bindings{Version: 9, BaseVersion: 8}); !errors.Is(err, totals.ErrStaleBase) {
		t.Errorf("change to a missing version gave %v, expected ErrStaleBase", err)
	}
	forged := f.encodeRound(1, 2)[0]
	forged[12]++
	gateway := f.startGateway(0)
	gateway.Add(append(f.encodeRound(4, 1), forged, []byte("short")))
	f.waitUntilDrained(gateway)
	f.waitUntil("both refusals are counted", func() bool { return f.readTotals().Refused == 2 })

	expectedSections := []totals.SectionTotals{
		{Section: "A", Shakes: 3, Reports: 2}, {Section: "B", Shakes: 3, Reports: 1}, {Section: "empty"}, {Section: totals.UnboundSection, Shakes: 4, Reports: 1},
	}
	if sections := f.readTotals().Sections; !slices.Equal(sections, expectedSections) {
		t.Errorf("sections are %+v, expected %+v", sections, expectedSections)
	}
	if leaders, err := f.client.ReadLeaderboard(ctx, 0, 2); err != nil || len(leaders) != 2 || leaders[0].BandID != 4 || leaders[1].Section != "B" {
		t.Errorf("leaderboard is %+v, %v", leaders, err)
	}
	expectedBand := totals.Band{BandID: 2, Section: "A", Shakes: 2, Reports: 1, BootCount: 1, Sequence: 1, Telemetry: dedup.Telemetry{IsWorn: true, BatteryPercent: 90}}
	if bands, err := f.client.ReadBands(ctx, 0, []uint32{2, 99, 2}); err != nil || !slices.Equal(bands, []totals.Band{expectedBand}) {
		t.Errorf("bands are %+v, %v", bands, err)
	}
	var exported []totals.Band
	err := f.client.ExportBands(ctx, 0, []string{"A"}, func(bands []totals.Band) error { exported = append(exported, bands...); return nil })
	if err != nil || len(exported) != 2 || !slices.Contains(exported, expectedBand) {
		t.Errorf("export of section A is %+v, %v", exported, err)
	}
}

// partialNetwork reaches only one address.
type partialNetwork struct {
	platform.Network
	reachable string
}

func (n partialNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address != n.reachable {
		return nil, errors.New("no route to host")
	}
	return n.Network.Dial(ctx, address)
}

func TestGatewayThatReachesOneAggregatorDeliversThroughIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	env := f.NewEnvironment("gateway/0")
	env.Network = partialNetwork{env.Network, f.Aggregators[1].Address}
	gateway := f.startGatewayIn(env)
	gateway.Add(f.encodeRound(100, 1))
	f.waitUntilDrained(gateway)
	if reports := f.readTotals().Reports; reports != 100 {
		t.Errorf("totals have %d reports, expected 100", reports)
	}
}

func dialIngest(f *fixture, gatewayIndex int) (conn *transport.Conn) {
	endpoint, _ := transporttest.StartEndpoint(f.t, f.NewEnvironment(config.NewName(config.RoleGateway, gatewayIndex)))
	f.waitUntil("the aggregator listens", func() bool {
		var err error
		conn, err = endpoint.Dial(f.t.Context(), f.Aggregators[0], ingest.Service)
		return err == nil
	})
	context.AfterFunc(f.t.Context(), func() { conn.Close() })
	if err := conn.SetReadDeadline(time.Now().Add(waitTimeout)); err != nil {
		f.t.Fatal(err)
	}
	return conn
}

func TestMalformedMessageClosesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	report := f.encodeRound(1, 1)[0]
	for index, message := range []struct {
		kind    byte
		payload []byte
	}{
		{ingest.KindBatch, append(ingest.Batch{}.AppendHeader(nil), report[1:]...)},
		{ingest.KindBatch, append(ingest.Batch{Shard: f.ShardCount}.AppendHeader(nil), report...)},
		{ingest.KindBatch, append(ingest.Batch{}.AppendHeader(nil), make([]byte, (ingest.MaxBatchSize+1)*radio.ReportSize)...)},
		{ingest.KindRoutes, append(ingest.Batch{}.AppendHeader(nil), report...)},
	} {
		conn := dialIngest(f, 1+index)
		err := conn.Send(message.kind, message.payload)
		for kind := byte(ingest.KindRoutes); err == nil && kind == ingest.KindRoutes; {
			kind, _, err = conn.Receive()
		}
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("message %d gave %v, expected a closed connection", index, err)
		}
	}
	gateway := f.startGateway(0)
	gateway.Add(f.encodeRound(1, 2))
	f.waitUntilDrained(gateway)
	if reports := f.readTotals().Reports; reports != 1 {
		t.Errorf("totals have %d reports, expected 1", reports)
	}
}
