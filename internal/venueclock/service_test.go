package venueclock

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/serinth-live/serinth/internal/async/asynctest"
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

const waitTimeout = time.Minute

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
		stops = append(stops, asynctest.StartWorker(t, service.Run))
	}
	client, err := NewClient(cluster.NewEnvironment("gateway/0"), func() []config.Member { return cluster.Hubs })
	if err != nil {
		t.Fatal(err)
	}
	asynctest.StartWorker(t, client.Run)

	checkClient := func() Status {
		var status Status
		var reading Reading
		asynctest.WaitUntil(t, waitTimeout, "the gateway is probing in the current epoch", func() bool {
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
	asynctest.WaitUntil(t, waitTimeout, "another hub is the master", func() bool { return services[0].GetStatus().Master != first.Master })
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
		asynctest.WaitUntil(t, waitTimeout, "the hub counts "+string(outcome), func() bool {
			return testutil.ToFloat64(services[hubIndex].socket.outcomes.WithLabelValues(string(outcome))) == 1
		})
	}
}
