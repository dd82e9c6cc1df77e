package refclock

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/sim/world"
)

// TestErrorBoundHolds follows a drifting clock over an asymmetric, noisy path with a 20 s outage.
func TestErrorBoundHolds(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		drift := (2*random.Float64() - 1) * 0.99 * maxDrift
		getRemote := func(local int64) int64 { return local + int64(time.Hour) + int64(float64(local)*drift) }
		drawDelay := func(base time.Duration) int64 { return int64(base) + int64(random.ExpFloat64()*1e6) }
		var e estimator
		var reference world.Reference
		var lastTime int64
		for step := range int64(400) {
			sent := step * int64(hurriedProbeInterval)
			arrival := sent + drawDelay(200*time.Microsecond)
			now := arrival + drawDelay(1500*time.Microsecond)
			if step < 200 || step >= 240 {
				e.addSample(sent, getRemote(arrival), now)
			}
			if step < minInitialSamples {
				reference = e.getFirstReference(now)
				continue
			}
			if now >= reference.SlewEnd {
				reference = e.getNextReference(reference, now)
			}
			got := reference.GetTime(now)
			if trueError := time.Duration(got - getRemote(now)).Abs(); trueError > reference.Error || got <= lastTime {
				t.Fatalf("seed %d, step %d: true error %v, bound %v, time %d after %d", seed, step, trueError, reference.Error, got, lastTime)
			}
			if lastTime = got; step == 199 && reference.Error > 2500*time.Microsecond {
				t.Errorf("seed %d: got a steady bound of %v, expected at most 2.5 ms", seed, reference.Error)
			}
		}
	}
}

func TestFollowerFindsOffsetOverUDP(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	manifest := &world.Manifest{RunID: "run"}
	follower, isSet := world.New(manifest), make(chan struct{})
	tasks.Go(func() {
		if err := Serve(ctx, socket, world.New(manifest)); err != nil {
			t.Error(err)
		}
	})
	tasks.Go(func() { Follow(ctx, socket.LocalAddr().String(), follower, isSet) })
	<-isSet
	if reference := follower.GetState().Reference; reference.Error <= 0 || time.Duration(reference.ToOffset).Abs() > reference.Error {
		t.Errorf("got %+v, expected the true offset 0 within a positive error", reference)
	}
}

func TestFirstReferenceWaitsForACongestedCoordinator(t *testing.T) {
	var e estimator
	for range 200 {
		e.addSample(0, 0, int64(40*time.Millisecond))
	}
	now := int64(50 * time.Millisecond)
	if interval, isDone := e.planInitialProbe(now, 5*time.Second); isDone || interval < probeInterval {
		t.Errorf("with a 20 ms error: done is %v and the interval %v, expected a long wait", isDone, interval)
	}
	if _, isDone := e.planInitialProbe(now, maxInitialTime); !isDone {
		t.Error("the wait did not end at maxInitialTime")
	}
	e.addSample(now, now-int64(20*time.Millisecond), now+int64(2*time.Millisecond))
	if _, isDone := e.planInitialProbe(now+int64(2*time.Millisecond), 6*time.Second); !isDone {
		t.Error("the wait did not end after a fast sample")
	}
}
