package venueclock

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control/controltest"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/radio"
)

type offsetClock struct {
	platform.SystemClock
	offset time.Duration
}

func (c offsetClock) Now() time.Duration { return c.SystemClock.Now() + c.offset }

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	ticker, timeout := time.NewTicker(10*time.Millisecond), time.After(time.Minute)
	defer ticker.Stop()
	for !isDone() {
		select {
		case <-ticker.C:
		case <-timeout:
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// startWorker calls run until the returned function is called or the test ends.
func startWorker(t *testing.T, run func(context.Context) error) func() {
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	worker.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	stop := func() { cancel(); worker.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestGatewayFollowsHubsOverUDP(t *testing.T) {
	t.Parallel()
	cluster := transporttest.NewCluster(t, 3, 1)
	getClockOffset := func(name config.Name) time.Duration { return time.Duration(name.Index()+1) * time.Hour }
	var log controltest.Log
	var services []*Service
	for _, hub := range cluster.Hubs {
		env := cluster.NewEnvironment(hub.Name)
		env.Clock = offsetClock{offset: getClockOffset(hub.Name)}
		endpoint, _ := transporttest.StartEndpoint(t, env)
		service, err := NewService(env, log.NewMachine(env, endpoint))
		if err != nil {
			t.Fatal(err)
		}
		services = append(services, service)
	}
	var stops []func()
	for _, service := range services {
		stops = append(stops, startWorker(t, service.Run))
	}
	client, err := NewClient(cluster.NewEnvironment("gateway/0"), func() []config.Member { return cluster.Hubs })
	if err != nil {
		t.Fatal(err)
	}
	startWorker(t, client.Run)

	checkClient := func() Status {
		var status Status
		var reading Reading
		waitUntil(t, "the gateway is probing in the current epoch", func() bool {
			reading, status = client.Read(), services[0].GetStatus()
			return reading.IsProbing && reading.Epoch == status.Epoch
		})
		truth := radio.VenueTime(reading.Local).Add(getClockOffset(status.Master) + status.Offset)
		if actual := reading.Time.Sub(truth).Abs(); actual > reading.Error+status.Terms[len(status.Terms)-1].TotalShift {
			t.Errorf("gateway is off by %v: %+v, %+v", actual, reading, status)
		}
		return status
	}
	first := checkClient()
	stops[first.Master.Index()]()
	waitUntil(t, "another hub is the master", func() bool { return services[0].GetStatus().Master != first.Master })
	checkClient()

	hubIndex := (first.Master.Index() + 1) % len(services)
	conn, err := net.Dial("udp", cluster.Hubs[hubIndex].Address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for outcome, datagram := range map[probeOutcome][]byte{outcomeMalformed: {requestKind}, outcomeBadMAC: appendProbe(nil, radio.Key{}, probePacket{})} {
		if _, err := conn.Write(datagram); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "the hub counts "+string(outcome), func() bool {
			return testutil.ToFloat64(services[hubIndex].socket.outcomes.WithLabelValues(string(outcome))) == 1
		})
	}
}
