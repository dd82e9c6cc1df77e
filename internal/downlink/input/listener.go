package input

import (
	"context"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

const (
	// pollInterval bounds how long a command waits in a socket. Every fourth poll is at a sample time.
	pollInterval   = radio.FrameInterval/4 + time.Microsecond
	statusInterval = 250 * time.Millisecond
)

// listener is the state of the goroutine that polls an input hub's ports.
type listener struct {
	service *Service
	// layout is nil unless this is an input hub.
	layout   *layout
	ports    []*port
	canvases []*canvas

	sampler      sampler
	limiter      *render.StreamLimiter
	sampledFrame uint32
	reportedAt   time.Time
}

func (s *Service) runListener(ctx context.Context) {
	l := &listener{service: s}
	defer l.closePorts()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		current, changed := s.layout.Watch()
		timer.Stop()
		if rank := current.getRank(s.env.Config.Name); rank < 0 {
			l.closePorts()
		} else {
			l.setLayout(current)
			timer.Reset(l.poll(rank))
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-timer.C:
		}
	}
}

func (l *listener) closePorts() {
	for _, p := range l.ports {
		p.close()
	}
	*l = listener{service: l.service}
	l.service.status.Set([]client.InputStatus{})
}

func (l *listener) setLayout(current *layout) {
	if current == l.layout {
		return
	}
	if name := l.service.env.Config.Name; !current.hasSamePorts(l.layout) {
		l.closePorts()
		for _, resolved := range current.patches {
			p := &port{receiver: newReceiver(resolved), name: "Serinth " + string(name)}
			if current.Settings.PortPerHub {
				p.portOffset = name.Index()
			}
			l.ports, l.canvases = append(l.ports, p), append(l.canvases, &p.canvas)
		}
	}
	if l.layout == nil || l.layout.renderer != current.renderer {
		l.limiter, l.sampler = current.renderer.NewStreamLimiter(), sampler{}
	}
	l.layout = current
}

// readClocks returns a venue time and a wall time of the same instant. A pause between the two would
// misdate the waiting datagrams by its length, and a press would then fire again instead of pairing with its copy.
func (s *Service) readClocks() (venueclock.Reading, time.Time) {
	const maxSkew = time.Millisecond
	for {
		before := time.Now()
		if reading, now := s.clock.Read(), time.Now(); now.Sub(before) <= maxSkew {
			return reading, now
		}
	}
}

// poll handles what has arrived, takes a sample if one is due, and returns the time until the next poll.
// It cuts off at the exact sample time, so both input hubs see the same datagrams however late their timers are.
func (l *listener) poll(rank int) time.Duration {
	reading, now := l.service.readClocks()
	frame, cutoff := getSampleFrame(reading.Time), reading.Time
	isSampleDue := reading.IsSynchronized && frame > l.sampledFrame
	if isSampleDue {
		cutoff = getSampleTime(frame)
	}
	for _, p := range l.ports {
		p.poll(reading, now, cutoff)
	}
	if isSampleDue {
		l.sampleFrame(rank, reading.Epoch, frame)
	}
	if reading.IsSynchronized {
		l.dispatchCommands(reading)
	}
	if now.Sub(l.reportedAt) >= statusInterval {
		l.reportedAt = now
		statuses := []client.InputStatus{}
		for _, p := range l.ports {
			statuses = append(statuses, p.getStatus(reading.Time))
		}
		l.service.status.Set(statuses)
	}
	untilSample := getSampleTime(frame + 1).Sub(reading.Time)
	return min(untilSample, max(untilSample%pollInterval, pollInterval/2)) - time.Since(now)
}

func (l *listener) sampleFrame(rank int, epoch, frame uint32) {
	l.sampledFrame = frame
	isLimiterOff := l.service.desk.Playback.GetTimeline().GetEntry(frame).IsLimiterOff
	p := l.sampler.samplePicture(frame, l.canvases, l.layout.seatMaps, func(frame uint32, rgb []byte) bool { return l.limiter.Admit(frame, rgb) || isLimiterOff })
	if p != nil {
		p.epoch, p.portVersion = epoch, l.layout.PortVersion
		l.service.sampled.Set(p)
		l.service.live.addPicture(rank, p)
	}
}

func (l *listener) dispatchCommands(reading venueclock.Reading) {
	for _, p := range l.ports {
		if c, isDue := p.chaser.findDueCue(reading.Time, l.service.desk.Playback.Get().Show); isDue {
			p.commands.add(reading.Time, c)
		}
		for _, c := range p.commands.takeDue(reading.Time) {
			select {
			case l.service.commands <- c:
			default:
				p.commands.droppedCount++
			}
		}
		if p.commands.droppedCount > 0 {
			l.service.commandCounts.WithLabelValues("dropped").Add(float64(p.commands.droppedCount))
			p.commands.droppedCount = 0
		}
	}
}
