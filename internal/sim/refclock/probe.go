package refclock

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/serinth-live/serinth/internal/sim/world"
)

// A probe and its reply have the same size, so the server amplifies nothing:
//
//	| run ID | sender's monotonic time (8) | coordinator's monotonic time (8), zero in a probe |
const timestampsSize = 16

const (
	// Probes go in bursts, each as soon as the one before is answered: the first wakes every idle
	// processor on the path, and the others find it awake. A poor error bound doubles their rate.
	burstSize            = 4
	probeInterval        = updateInterval
	hurriedProbeInterval = probeInterval / 2
	initialProbeInterval = 100 * time.Millisecond
	// The first reference waits for minInitialSamples, and for up to maxInitialTime while its error
	// exceeds errorGoal, because later corrections are slow.
	minInitialSamples = 16
	maxInitialTime    = 45 * time.Second
	errorGoal         = 2 * time.Millisecond
	// backoffFactor times the error is the interval between initial bursts. A large error means a
	// queue at the coordinator, which a thousand machines that probe harder would only lengthen.
	backoffFactor = 100
)

// getTimestamps returns the last part of a packet of this run, or nil for any other packet.
func getTimestamps(packet []byte, runID string) []byte {
	if timestamps, isOurs := bytes.CutPrefix(packet, []byte(runID)); isOurs && len(timestamps) == timestampsSize {
		return timestamps
	}
	return nil
}

// Serve answers the probes of w's run until ctx ends, and closes socket.
func Serve(ctx context.Context, socket net.PacketConn, w *world.World) error {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	for buffer := make([]byte, 256); ; {
		size, source, err := socket.ReadFrom(buffer)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if timestamps := getTimestamps(buffer[:size], w.RunID); timestamps != nil {
			binary.LittleEndian.PutUint64(timestamps[8:], uint64(world.ReadMonotonic()))
			_, _ = socket.WriteTo(buffer[:size], source) // The prober tolerates loss.
		}
	}
}

// Follow keeps w's reference clock on that of the coordinator at address until ctx ends.
// It closes isSet once the clock is usable.
func Follow(ctx context.Context, address string, w *world.World, isSet chan<- struct{}) {
	client := prober{address: address, runID: w.RunID}
	defer client.disconnect()
	for ctx.Err() == nil && client.estimator.sampleCount == 0 {
		client.probe(ctx, hurriedProbeInterval)
	}
	for startedAt := time.Now(); ctx.Err() == nil; {
		interval, isDone := client.estimator.planInitialProbe(world.ReadMonotonic(), time.Since(startedAt))
		if isDone {
			break
		}
		client.probe(ctx, interval)
	}
	if ctx.Err() != nil {
		return
	}
	w.Update(func(state *world.State) { state.Reference = client.estimator.getFirstReference(world.ReadMonotonic()) })
	close(isSet)
	for ctx.Err() == nil {
		interval := probeInterval
		if w.GetState().Reference.Error > errorGoal {
			interval = hurriedProbeInterval
		}
		client.probe(ctx, interval)
		if now := world.ReadMonotonic(); now >= w.GetState().Reference.SlewEnd {
			w.Update(func(state *world.State) {
				state.Reference = client.estimator.getNextReference(state.Reference, now)
				if state.GetPhase(state.Reference.GetTime(now)+int64(updateInterval)) == world.PhaseShow {
					state.MaxClockError = max(state.MaxClockError, state.Reference.Error)
				}
			})
		}
	}
}

type prober struct {
	address, runID string
	socket         net.Conn
	estimator      estimator
}

// planInitialProbe returns the length of the next burst's interval, or true if the first reference can be set.
func (e *estimator) planInitialProbe(now int64, elapsed time.Duration) (interval time.Duration, isDone bool) {
	bound := e.getFirstReference(now).Error
	isDone = elapsed >= maxInitialTime || e.sampleCount >= minInitialSamples && bound <= errorGoal
	return min(max(backoffFactor*bound, initialProbeInterval), 2*probeInterval), isDone
}

func (p *prober) disconnect() {
	if p.socket != nil {
		p.socket.Close()
		p.socket = nil
	}
}

// probe sends one burst and collects replies, including late ones, for interval.
// A failure only costs a sample: the coordinator may not have started yet, or be cut off.
func (p *prober) probe(ctx context.Context, interval time.Duration) {
	deadline := time.Now().Add(interval)
	defer func() { time.Sleep(time.Until(deadline)) }()
	if p.socket == nil {
		socket, err := new(net.Dialer).DialContext(ctx, "udp", p.address)
		if err != nil {
			return
		}
		p.socket = socket
	}
	if p.socket.SetReadDeadline(deadline) != nil {
		p.disconnect()
		return
	}
	buffer := make([]byte, 256)
	for sentCount := 0; ; sentCount++ {
		if sentCount < burstSize && p.sendProbe() != nil {
			p.disconnect()
			return
		}
		size, err := p.socket.Read(buffer)
		received := world.ReadMonotonic()
		if err != nil {
			return
		}
		if timestamps := getTimestamps(buffer[:size], p.runID); timestamps != nil {
			p.estimator.addSample(int64(binary.LittleEndian.Uint64(timestamps)), int64(binary.LittleEndian.Uint64(timestamps[8:])), received)
		}
	}
}

func (p *prober) sendProbe() error {
	packet := append([]byte(p.runID), make([]byte, timestampsSize)...)
	binary.LittleEndian.PutUint64(packet[len(p.runID):], uint64(world.ReadMonotonic()))
	_, err := p.socket.Write(packet)
	return err
}
