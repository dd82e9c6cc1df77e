package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
)

// On a view stream the hub sends a view at first and after each change,
// and the node sends its metrics and its status once in each StatusInterval.
const (
	viewService = "control.view"

	kindView    = 1 // JSON of View
	kindMetrics = 2 // Length-delimited Prometheus metric families
	kindStatus  = 3 // JSON of Status

	// StatusInterval is how often a node sends its status.
	StatusInterval = time.Second
)

// Status is what a node says about itself.
type Status struct {
	// Problems says why the node is not ready. It is empty for a ready node.
	Problems []string `json:"problems,omitempty"`
	// LedShards lists the shards that an aggregator leads.
	LedShards []int `json:"led_shards,omitempty"`
	// Details is shown as JSON in the cluster's status.
	Details any `json:"details,omitempty"`
}

// statusMessage is an encoded status, shared by the streams to all hubs.
type statusMessage struct{ status, metrics []byte }

// Follower keeps a node's [View] current and sends the node's status to every voting hub.
type Follower struct {
	env      *platform.Environment
	endpoint *transport.Endpoint
	status   *Value[*statusMessage]

	viewMutex sync.Mutex // Serialises the writers of view.
	view      *Value[*View]
}

// NewFollower returns a follower whose view is that of the node's configuration.
func NewFollower(env *platform.Environment, endpoint *transport.Endpoint) *Follower {
	return &Follower{env: env, endpoint: endpoint, status: NewValue[*statusMessage](nil), view: NewValue(NewInitialView(env.Config.Cluster))}
}

// GetView returns the newest view that any hub has sent.
func (f *Follower) GetView() *View { return f.view.Get() }

// Changed returns a channel that is closed at the next change of the view. Call it before GetView.
func (f *Follower) Changed() <-chan struct{} { return f.view.Changed() }

// Run follows the voting hubs until ctx ends, and then returns nil. It calls getStatus once in each [StatusInterval].
func (f *Follower) Run(ctx context.Context, getStatus func() Status) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ticker := time.NewTicker(StatusInterval)
	defer ticker.Stop()
	streams := map[config.Member]context.CancelFunc{}
	for {
		view, changed := f.view.Watch()
		voters := view.GetVoters()
		for hub, cancel := range streams {
			if !slices.Contains(voters, hub) {
				cancel()
				delete(streams, hub)
			}
		}
		for _, hub := range voters {
			if streams[hub] == nil {
				streamCtx, cancel := context.WithCancel(ctx)
				streams[hub] = cancel
				workers.Go(func() { f.endpoint.Maintain(streamCtx, hub, viewService, f.runStream) })
			}
		}
		if err := f.publishStatus(getStatus()); err != nil {
			f.env.Logger.Error("cannot encode node status", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-ticker.C:
		}
	}
}

func (f *Follower) publishStatus(status Status) error {
	encodedStatus, err := json.Marshal(status)
	if err != nil {
		return err
	}
	metrics, err := encodeMetrics(f.env.Metrics)
	f.status.Set(&statusMessage{encodedStatus, metrics})
	return err
}

func (f *Follower) runStream(ctx context.Context, conn *transport.Conn) error {
	return runDuplex(ctx, conn, f.sendStatuses, f.receiveViews)
}

func (f *Follower) sendStatuses(ctx context.Context, conn *transport.Conn) error {
	for {
		message, changed := f.status.Watch()
		if message != nil {
			conn.Write(kindMetrics, message.metrics)
			if err := conn.Send(kindStatus, message.status); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

func (f *Follower) receiveViews(conn *transport.Conn) error {
	for {
		kind, payload, err := conn.Receive()
		if err != nil {
			return err
		} else if kind != kindView {
			return fmt.Errorf("view stream has a message of unknown kind %d", kind)
		}
		view := &View{}
		if err := json.Unmarshal(payload, view); err != nil {
			return fmt.Errorf("decode view: %w", err)
		}
		f.viewMutex.Lock()
		if view.Version > f.view.Get().Version {
			f.view.Set(view)
		}
		f.viewMutex.Unlock()
	}
}

// runDuplex runs both directions of conn until either ends.
func runDuplex(ctx context.Context, conn *transport.Conn, send func(context.Context, *transport.Conn) error, receive func(*transport.Conn) error) error {
	ctx, cancel := context.WithCancel(ctx)
	sendResult := make(chan error)
	go func() {
		err := send(ctx, conn)
		conn.Close()
		sendResult <- err
	}()
	err := receive(conn)
	cancel()
	conn.Close()
	return errors.Join(err, <-sendResult)
}
