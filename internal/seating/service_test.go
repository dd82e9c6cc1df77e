package seating

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/control/controltest"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venue"
)

const testSeats = "section,row,seat,x,y,band_id\nA,1,1,0,0,11\nA,1,2,1,0,\nFloor,,,2,0,\nFloor,,,3,0,\n"

var (
	takenSeat = venue.Location{Section: "A", Row: "1", Seat: "1"}
	freeSeat  = venue.Location{Section: "A", Row: "1", Seat: "2"}
	zone      = venue.Location{Section: "Floor"}
)

func startWorker(t *testing.T, run func(context.Context) error) {
	var worker sync.WaitGroup
	t.Cleanup(worker.Wait)
	worker.Go(func() { _ = run(t.Context()) })
}

// newServices returns three replicas with the test venue. The last one does not replay until the test runs it.
func newServices(t *testing.T) []*Service {
	cluster, log := transporttest.NewCluster(t, 3, 1), &controltest.Log{}
	var services []*Service
	for _, hub := range cluster.Hubs {
		env := cluster.NewEnvironment(hub.Name)
		endpoint, _ := transporttest.StartEndpoint(t, env)
		service := NewService(log.NewMachine(env, endpoint), slog.New(slog.DiscardHandler))
		controltest.Start(t, service.machine)
		services = append(services, service)
	}
	startWorker(t, services[0].Run)
	startWorker(t, services[1].Run)
	startWorker(t, func(ctx context.Context) error { services[0].RunAsLeader(ctx); return nil })
	setVenue(t, services[0], testSeats)
	return services
}

func setVenue(t *testing.T, s *Service, seats string) {
	t.Helper()
	v, err := venue.ParseSeats("seats", strings.NewReader(seats), venue.ImportOptions{})
	if err == nil {
		v.Gateways = []venue.Gateway{{ID: "g"}}
		_, err = s.machine.SetVenue(t.Context(), "", v, venue.DefaultRadioModel)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func expectSeats(t *testing.T, s *Service, expected ...uint32) (bindings map[uint32]Binding) {
	t.Helper()
	if err := s.WaitForTable(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.ReadTable(func(table *Table) {
		if bindings = getBindings(table); !slices.Equal(table.bandBySeat, expected) {
			t.Errorf("seats have the bands %v, expected %v", table.bandBySeat, expected)
		}
	})
	return bindings
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); <-time.After(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout before %s", description)
		}
	}
}

func TestOneOfTwoGatesGetsSeat(t *testing.T) {
	services := newServices(t)
	var gates sync.WaitGroup
	results := make([]error, 2)
	for index := range results {
		gates.Go(func() { results[index] = services[index].Bind(t.Context(), "", uint32(20+index), freeSeat, false) })
	}
	gates.Wait()
	winner := slices.Index(results, nil)
	if winner < 0 || !errors.Is(results[1-winner], control.ErrConflict) {
		t.Fatalf("results are %v, expected one success and one conflict", results)
	}
	for _, s := range services[:2] {
		expectSeats(t, s, 11, uint32(20+winner), 0, 0)
	}
}

func TestRefusalsChangeNothing(t *testing.T) {
	s, ctx := newServices(t)[1], t.Context()
	importFile := func(rows string) error {
		_, _, err := s.Import(ctx, "", strings.NewReader("band_id,section,row,seat\n"+rows), venue.ImportOptions{}, true)
		return err
	}
	if err := errors.Join(s.Bind(ctx, "", 21, zone, false), s.Bind(ctx, "", 21, zone, false), s.Bind(ctx, "", 22, zone, false)); err != nil {
		t.Fatal(err)
	}
	for expected, err := range map[string]error{
		"already has band 11":          s.Bind(ctx, "", 30, takenSeat, false),
		`zone "Floor" is full`:         s.Bind(ctx, "", 30, zone, true),
		`zone "A" is not in`:           s.Bind(ctx, "", 30, venue.Location{Section: "A"}, false),
		"new band 21 is already":       s.Swap(ctx, "", 11, 21),
		"new band 11 is already":       s.Swap(ctx, "", 11, 11),
		"old band 31 has no seat":      s.Swap(ctx, "", 31, 30),
		"band 32 has no seat":          s.Unbind(ctx, "", 32),
		`line 3: section "A", row "9"`: importFile("30,A,1,2\n31,A,9,1\n"),
		"also given to band 30":        importFile("30,A,1,2\n31,A,1,2\n"),
		"duplicate band_id":            importFile("30,A,1,2\n30,A,1,1\n"),
		"1 bands have no position":     importFile("30,Floor,,\n31,Floor,,\n32,Floor,,\n"),
		"no row has a band_id":         importFile(",A,1,1\n"),
	} {
		if _, isRejection := errors.AsType[*control.RejectionError](err); !isRejection || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected a rejection with %q", err, expected)
		}
	}
	expectSeats(t, s, 11, 0, 21, 22)
}

func TestScansSurviveNewVenueAndCheckpoint(t *testing.T) {
	services, ctx := newServices(t), t.Context()
	s := services[1]
	if err := errors.Join(s.Bind(ctx, "", 12, freeSeat, false), s.Swap(ctx, "key", 11, 13), s.Swap(ctx, "key", 11, 13)); err != nil {
		t.Fatal(err)
	}
	if rowCount, overriddenCount, err := s.Import(ctx, "", strings.NewReader("Seat;Row;Section;Band\n;;Floor;21\n"), venue.ImportOptions{}, false); err != nil || rowCount != 1 || overriddenCount != 0 {
		t.Fatalf("import gave %d rows, %d overridden and error %v", rowCount, overriddenCount, err)
	}
	// The new file adds a seat, reverses two, and names a band for a position that had none.
	setVenue(t, s, "section,row,seat,x,y,band_id\nB,1,1,9,0,14\nA,1,2,1,0,\nA,1,1,0,0,11\nFloor,,,2,0,\nFloor,,,3,0,22\n")
	expectSeats(t, s, 14, 12, 13, 21, 22)
	waitUntil(t, "a checkpoint replaces the changes", func() bool { return len(s.state.Get().Changes) == 0 })
	if err := s.Unbind(ctx, "", 12); err != nil {
		t.Fatal(err)
	}
	startWorker(t, services[2].Run)
	if replayed, restored := expectSeats(t, s, 14, 0, 13, 21, 22), expectSeats(t, services[2], 14, 0, 13, 21, 22); !maps.Equal(replayed, restored) {
		t.Errorf("replay gave %v, but the checkpoint gave %v", replayed, restored)
	}
}

func TestBandIsPendingUntilItReportsItsVersion(t *testing.T) {
	s := newServices(t)[0]
	var reported atomic.Pointer[map[uint32]uint8]
	reported.Store(&map[uint32]uint8{11: 0})
	tracker := NewTracker(s, func(context.Context, []uint32) (map[uint32]uint8, error) { return *reported.Load(), nil })
	startWorker(t, tracker.Run)
	waitForPending := func(expected ...uint32) {
		t.Helper()
		waitUntil(t, "the pending bands are as expected", func() bool {
			pending, err := tracker.WaitForPending(t.Context())
			return err == nil && slices.EqualFunc(pending, expected, func(binding Binding, bandID uint32) bool { return binding.BandID == bandID })
		})
	}
	if err := s.Swap(t.Context(), "", 11, 12); err != nil {
		t.Fatal(err)
	}
	bindings := expectSeats(t, s, 12, 0, 0, 0)
	if !tracker.IsPending(bindings[12]) {
		t.Error("the new band is not pending")
	}
	waitForPending(11, 12)
	reported.Store(&map[uint32]uint8{}) // A new event.
	waitForPending(12)
	reported.Store(&map[uint32]uint8{11: 0, 12: uint8(bindings[12].Address.Version)})
	waitForPending(11)
	if tracker.IsPending(bindings[12]) {
		t.Error("the new band is pending after reporting its version")
	}
}
