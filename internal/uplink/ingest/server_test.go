package ingest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/replica"
	"github.com/serinth-live/serinth/radio"
)

// fixture is a server with one shard, whose proposals the test commits. It never signals a change of status.
type fixture struct {
	replica.Shards // Nil: the server needs only the methods below.

	t         *testing.T
	server    *Server
	cluster   *transporttest.Cluster
	status    *control.Value[consensus.Status]
	proposals chan consensus.Proposal
	state     *dedup.State
	// readable is the state that the server sees.
	readable *control.Value[*dedup.State]
}

func (f *fixture) GetShardCount() int                      { return 1 }
func (f *fixture) GetCurrentEvent() uint32                 { return dedup.FirstEvent }
func (f *fixture) GetStatus(int) consensus.Status          { return f.status.Get() }
func (f *fixture) StatusChanged() <-chan struct{}          { return nil }
func (f *fixture) Propose(proposals ...consensus.Proposal) { f.proposals <- proposals[0] }

func (f *fixture) ReadLocal(_ int, read func(*dedup.State)) error {
	read(f.readable.Get())
	return nil
}

func (f *fixture) setBindings() {
	state := dedup.NewState()
	entry, err := dedup.EncodeCommand(0, dedup.Command{Bindings: &dedup.Bindings{Version: 1}})
	if err == nil {
		_, err = state.Apply(entry)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	f.readable.Set(state)
}

func newFixture(t *testing.T, isLeader bool) *fixture {
	f := &fixture{
		t: t, cluster: transporttest.NewCluster(t, 1, 1), state: dedup.NewState(), readable: control.NewValue(dedup.NewState()),
		status: control.NewValue(consensus.Status{Term: 1, IsLeader: isLeader}), proposals: make(chan consensus.Proposal, 1),
	}
	env := f.cluster.NewEnvironment(f.cluster.Aggregators[0].Name)
	endpoint, _ := transporttest.StartEndpoint(t, env)
	f.server = NewServer(env, endpoint, f)
	go func() { _ = f.server.Run(t.Context()) }() // It always returns nil.
	return f
}

func (f *fixture) commitEntry() {
	proposal := <-f.proposals
	verdicts, err := f.state.Apply(proposal.Data)
	proposal.Done(verdicts, err)
}

type testGateway struct {
	*fixture
	conn   *transport.Conn
	routes Routes
}

func (f *fixture) connectGateway(index int) *testGateway {
	endpoint, _ := transporttest.StartEndpoint(f.t, f.cluster.NewEnvironment(config.NewName(config.RoleGateway, index)))
	conn, err := endpoint.Dial(f.t.Context(), f.cluster.Aggregators[0], Service)
	if err == nil {
		context.AfterFunc(f.t.Context(), func() { conn.Close() })
		err = conn.SetReadDeadline(time.Now().Add(time.Minute))
	}
	if err != nil {
		f.t.Fatal(err)
	}
	g := &testGateway{fixture: f, conn: conn}
	g.receiveMessage()
	return g
}

// sendCopies sends copyCount copies of the first report of bandID.
func (g *testGateway) sendCopies(batchID, bandID uint32, copyCount int) {
	key := radio.DeriveBandKey(radio.Key(g.cluster.Authority.Secrets().BandMasterKey), bandID)
	report := radio.AppendReport(nil, key, &radio.Report{BandID: bandID, Event: dedup.FirstEvent, Sequence: 1, Shakes: 5})
	if err := g.conn.Send(KindBatch, Batch{ID: batchID}.AppendHeader(nil), slices.Repeat(report, copyCount)); err != nil {
		g.t.Fatal(err)
	}
}

// receiveMessage returns no runs for routes.
func (g *testGateway) receiveMessage() (batchID uint32, runs []VerdictRun) {
	kind, payload, err := g.conn.Receive()
	if err == nil && kind == KindRoutes {
		g.routes, err = ParseRoutes(payload)
	} else if err == nil {
		batchID, runs, err = ParseVerdicts(nil, payload)
	}
	if err != nil {
		g.t.Fatal(err)
	}
	return batchID, runs
}

func (g *testGateway) expectAnswer(expectedID uint32, expected dedup.Verdict) {
	g.t.Helper()
	batchID, runs := g.receiveMessage()
	for runs == nil {
		batchID, runs = g.receiveMessage()
	}
	if batchID != expectedID || len(runs) != 1 || runs[0].Verdict != expected {
		g.t.Fatalf("batch %d got %v, expected %v for batch %d", batchID, runs, expected, expectedID)
	}
}

// The failure of lorawan-stack's issue 4095: a gateway loops on one message.
func TestLoopingGatewayStarvesNoOther(t *testing.T) {
	f := newFixture(t, true)
	looping, other := f.connectGateway(0), f.connectGateway(1)
	creditedCount, batchCount := uint32(looping.routes.Credit/MaxBatchSize), uint32(100_000/MaxBatchSize+1)
	for batchID := range batchCount {
		looping.sendCopies(batchID, 1, MaxBatchSize)
	}
	for batchID := creditedCount; batchID < batchCount; batchID++ {
		looping.expectAnswer(batchID, dedup.VerdictRetryLater)
	}
	other.sendCopies(0, 2, 1)
	f.commitEntry()
	if f.state.GetSummary(dedup.FirstEvent).Counts.BandsSeen < 2 { // The first entry was taken before the other gateway's report.
		f.commitEntry()
	}
	other.expectAnswer(0, dedup.VerdictAcknowledged)
	for batchID := range creditedCount {
		looping.expectAnswer(batchID, dedup.VerdictAcknowledged)
	}
	if counts := f.state.GetSummary(dedup.FirstEvent).Counts; counts.Reports != 2 || counts.Shakes != 10 {
		t.Errorf("counts are %+v, expected 2 reports and 10 shakes", counts)
	}
}

func TestLostLeadershipAcknowledgesNoWaitingCopy(t *testing.T) {
	f := newFixture(t, true)
	gateway := f.connectGateway(0)
	gateway.sendCopies(1, 7, 2)
	(<-f.proposals).Done(nil, consensus.ErrLeadershipLost)
	gateway.expectAnswer(1, dedup.VerdictRetryLater)
	gateway.sendCopies(2, 7, 2)
	f.commitEntry()
	gateway.expectAnswer(2, dedup.VerdictAcknowledged)
}

func TestShardHasNoRouteUntilItHasBindings(t *testing.T) {
	f := newFixture(t, true)
	gateway := f.connectGateway(0)
	if len(gateway.routes.LedShards) > 0 {
		t.Errorf("routes are %+v before the bindings", gateway.routes)
	}
	f.setBindings()
	for len(gateway.routes.LedShards) == 0 {
		gateway.receiveMessage()
	}
}

func TestNewLeaderIsAnnouncedEvenWithoutANotification(t *testing.T) {
	f := newFixture(t, false)
	gateway := f.connectGateway(0)
	gateway.sendCopies(1, 7, 1)
	gateway.expectAnswer(1, dedup.VerdictNotLeader)
	f.setBindings()
	f.status.Set(consensus.Status{Term: 2, IsLeader: true})
	for !slices.Equal(gateway.routes.LedShards, []LedShard{{Shard: 0, Term: 2}}) {
		gateway.receiveMessage()
	}
}

func TestDeferredAnswersReachEveryGatewayInGroups(t *testing.T) {
	server := &Server{sessions: map[config.Name]*session{}}
	for index := range 640 {
		server.sessions[config.NewName(config.RoleGateway, index)] = &session{gatewayIndex: index, hasWork: async.NewSignal(), answered: []*request{{}}}
	}
	for turn, groupCount := 0, 1; turn < groupCount; turn++ {
		groupCount = server.flushAnswers(turn)
		wokenCount := 0
		for _, session := range server.sessions {
			wokenCount += len(session.hasWork)
		}
		if expected := (turn + 1) * maxAnswerGroupSize; wokenCount != expected || groupCount != 10 {
			t.Fatalf("%d writers are woken after turn %d of %d, expected %d and 10 turns", wokenCount, turn, groupCount, expected)
		}
	}
}

func TestEveryGroupOfGatewaysGetsItsDeferredAnswers(t *testing.T) {
	f := newFixture(t, true)
	var gateways []*testGateway
	for index := range maxAnswerGroupSize + 2 {
		gateways = append(gateways, f.connectGateway(index))
	}
	for _, gateway := range gateways {
		gateway.sendCopies(1, 7, 1)
	}
	f.commitEntry()
	for _, gateway := range gateways {
		gateway.expectAnswer(1, dedup.VerdictAcknowledged)
	}
}

func TestSessionIsGroupedByTheIndexOfItsGateway(t *testing.T) {
	f := newFixture(t, true)
	f.connectGateway(5)
	f.server.mutex.Lock()
	defer f.server.mutex.Unlock()
	if actual := f.server.sessions[config.NewName(config.RoleGateway, 5)].gatewayIndex; actual != 5 {
		t.Errorf("gatewayIndex of gateway/5 is %d", actual)
	}
}
