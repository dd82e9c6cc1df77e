package world

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/platform"
)

// statusMessage is one line from a follower to a [Server]. The server's lines are [State] values.
type statusMessage struct {
	RunID  string
	Name   string
	Status Status
}

// statusSlot holds the newest status that this process has not necessarily sent yet.
type statusSlot struct {
	mutex   sync.Mutex
	status  Status
	changed async.Signal
}

// ReportStatus tells the supervisor of this process's progress. It never blocks.
func (w *World) ReportStatus(status Status) {
	w.status.mutex.Lock()
	defer w.status.mutex.Unlock()
	if status == w.status.status {
		return
	}
	w.status.status = status
	w.status.changed.Notify()
}

func (s *statusSlot) getStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// Join reads the manifest at path and follows the machine's supervisor as the process called name.
// It returns once it has the first state. The returned context ends with ctx or with the supervisor.
func Join(ctx context.Context, path, name string) (context.Context, *World, error) {
	manifest, err := ReadManifest(path)
	if err != nil {
		return nil, nil, err
	}
	w := New(manifest)
	_, hasState := w.WatchState()
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		cancel(w.Follow(ctx, manifest.SupervisorAddress, name, func(received *State) {
			w.Update(func(state *State) { *state = *received })
		}))
	}()
	select {
	case <-ctx.Done():
		return nil, nil, context.Cause(ctx)
	case <-hasState:
		return ctx, w, nil
	}
}

// Follow connects to the [Server] at address, passes each of its states to handle, and sends it
// the status given to [World.ReportStatus]. It returns when the connection or ctx ends.
func (w *World) Follow(ctx context.Context, address, name string, handle func(*State)) error {
	conn, err := platform.SystemNetwork{}.Dial(ctx, address)
	if err != nil {
		return fmt.Errorf("connect to the simulator's supervisor: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	sender.Go(func() {
		defer cancel()
		for encoder := json.NewEncoder(conn); encoder.Encode(statusMessage{w.RunID, name, w.status.getStatus()}) == nil; {
			select {
			case <-ctx.Done():
				return
			case <-w.status.changed:
			}
		}
	})
	for decoder := json.NewDecoder(conn); ; {
		var state State
		if err := decoder.Decode(&state); err != nil {
			return fmt.Errorf("supervisor at %s has ended or belongs to another run: %w", address, err)
		}
		handle(&state)
	}
}
