package crowd

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/radio"
)

// stepInterval is the period of the simulation. It does not affect when bands play, and sets how
// reports are batched on their way to a gateway.
const stepInterval = radio.FrameInterval

// Options configures [Run].
type Options struct {
	World *world.World
	// Node names the crowd and holds its keys.
	Node   *config.Node
	Logger *slog.Logger
}

// process is the I/O shell of one crowd.
type process struct {
	Options
	placement  world.Crowd
	server     *radiolink.Server
	simulation *simulation
	// region is nil in a demo.
	region *check.Region
}

// Run simulates a crowd until the run's finish phase, writes its results and returns nil.
// If ctx ends first, it returns nil without results.
func Run(ctx context.Context, options Options) error {
	p, err := newProcess(options)
	if err != nil {
		return fmt.Errorf("start %s: %w", options.Node.Name, err)
	}
	listener, err := net.Listen("tcp", cmp.Or(options.Node.ListenAddress, p.placement.Address))
	if err != nil {
		return fmt.Errorf("listen for gateways: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.server.Serve(ctx, listener.(*net.TCPListener)) })
	group.Go(func() error {
		p.World.WatchFaults(ctx, func(_ int, fault world.Fault) { p.simulation.addFault(fault) })
		return nil
	})
	if config.IsLoopback(p.placement.APIAddress) {
		group.Go(func() error { return p.servePicture(ctx) })
	}
	if p.region != nil {
		group.Go(func() error {
			p.region.Run(ctx)
			return nil
		})
	}
	group.Go(func() error {
		defer cancel()
		return p.runSteps(ctx)
	})
	return group.Wait()
}

func newProcess(options Options) (*process, error) {
	w, name := options.World, options.Node.Name
	if name.Role() != config.RoleCrowd || name.Index() >= len(w.Crowds) {
		return nil, fmt.Errorf("name is %s, expected one of the run's %d crowds", name, len(w.Crowds))
	}
	v, tiling, err := w.LoadVenue()
	if err != nil {
		return nil, err
	}
	p := &process{Options: options, placement: w.Crowds[name.Index()]}
	bands, err := newPopulation(populationOptions{
		scenario: w.Scenario, secrets: options.Node.Secrets, venue: v, tiling: tiling,
		firstTile: p.placement.FirstTile, endTile: p.placement.EndTile, hasSpares: w.IsDemo, now: w.Now(),
	})
	if err != nil {
		return nil, err
	}
	p.server = radiolink.NewServer(radiolink.ServerOptions{
		GatewayCount: len(v.Gateways), Key: radio.Key(options.Node.Secrets.BroadcastKey), Now: w.Now, Logger: options.Logger,
	})
	if w.IsDemo {
		p.simulation = newSimulation(bands, p.server, discardRecorder{})
	} else {
		p.region = check.NewRegion(w, bands.seats)
		p.simulation = newSimulation(bands, p.server, p.region)
	}
	return p, nil
}

func (p *process) runSteps(ctx context.Context) error {
	ticker := time.NewTicker(stepInterval)
	defer ticker.Stop()
	for isReady := false; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		schedule := p.World.GetState().Schedule
		p.simulation.step(schedule)
		phase := schedule.GetPhase(p.simulation.population.now)
		if phase >= world.PhaseFinish && p.region != nil {
			return p.finish(ctx)
		}
		if schedule.ShowStart == world.Never {
			isReady = p.areGatewaysConnected() && p.simulation.population.countUnsynchronized() == 0
		}
		isSilent := phase >= world.PhaseDrain
		p.World.ReportStatus(world.Status{IsReady: isReady, IsSilent: isSilent, IsDrained: isSilent && p.region != nil && p.region.IsDrained()})
	}
}

func (p *process) areGatewaysConnected() bool {
	for _, gateway := range p.placement.Gateways {
		if !p.server.IsConnected(gateway) {
			return false
		}
	}
	return true
}

func (p *process) finish(ctx context.Context) error {
	bands := p.simulation.population
	stats := check.CrowdStats{ScheduledReports: bands.counters.scheduledReports, SentReports: bands.counters.sentReports}
	var radios radiolink.Status
	for _, gateway := range p.placement.Gateways {
		radios.Merge(p.server.GetStatus(gateway))
	}
	stats.MaxAirtimeShare = radios.MaxAirtimeShare
	invalidDatagrams, lostDatagrams := p.server.GetDiscardCounts()
	p.Logger.Info("crowd finished",
		"band_count", len(bands.seats),
		"scheduled_reports", stats.ScheduledReports,
		"sent_reports", stats.SentReports,
		"packets", bands.counters.packets,
		"invalid_packets", bands.counters.invalidPackets,
		"invalid_datagrams", invalidDatagrams,
		"lost_datagrams", lostDatagrams,
		"late_packets", bands.counters.latePackets,
		"max_packet_delay", time.Duration(bands.counters.maxPacketDelay),
		"max_hop_error", time.Duration(bands.counters.maxHopError),
		"receiver_collisions", bands.medium.GetCollisionCount(),
		"radios_in_range", radios)
	return p.region.Finish(ctx, stats, p.World.GetResultDirectory(p.Node.Name))
}
