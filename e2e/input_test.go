package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol/protocoltest"
	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/simtest"
	"github.com/serinth-live/serinth/radio"
)

const (
	inputSeatCount = 500
	inputShow      = `name: Input
cues:
  - {number: live, effect: live}
  - {number: fallback, effect: solid, params: {color: "#0000ff"}}
  - {number: intro, effect: wave, timecode: "01:00:00:00"}
  - {number: chorus, effect: solid, params: {color: "#00ff00"}, timecode: "01:00:11:00"}
`
)

// newPattern returns a different colour for every seat.
func newPattern(seed uint64) []byte {
	pixels := make([]byte, 3*inputSeatCount)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(pixels)
	return pixels
}

func newSolidPattern(color ...byte) []byte { return slices.Repeat(color, inputSeatCount) }

// checkPixels returns an error unless every simulated band shows its pixel.
func checkPixels(ctx context.Context, cluster *simtest.Cluster, pixels []byte) error {
	picture, err := crowd.ReadPicture(ctx, cluster.World)
	expected := radio.AppendColors(nil, pixels)
	for seat, color := range radio.AppendColors(nil, picture) {
		if color != expected[seat] {
			return fmt.Errorf("seat %d shows %#04x, expected %#04x", seat, color, expected[seat])
		}
	}
	return err
}

func waitForPixels(t *testing.T, cluster *simtest.Cluster, pixels []byte) {
	t.Helper()
	simtest.WaitUntil(t, func(ctx context.Context) error { return checkPixels(ctx, cluster, pixels) })
}

func runInputCommand(t *testing.T, cluster *simtest.Cluster, exitCode int, expected string, arguments ...string) {
	t.Helper()
	result := simtest.RunCommand(t, simtest.GetBinary(t), append(arguments, "--dir", cluster.Directory, "--timeout", simtest.Timeout.String())...)
	if result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, expected) {
		t.Fatalf("%v: got %+v, expected exit status %d and %q", arguments, result, exitCode, expected)
	}
}

// loopbackDesk sends to hubs that listen on one loopback address, each on its own port.
type loopbackDesk struct {
	conn *net.UDPConn
	host netip.Addr
}

func newLoopbackDesk(t testing.TB) loopbackDesk {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return loopbackDesk{conn, netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), 1})}
}

func (d loopbackDesk) send(port uint16, datagrams ...[]byte) {
	for _, datagram := range datagrams {
		_, _ = d.conn.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(d.host, port)) // A hub may be down.
	}
}

// startStream sends getDatagrams(step) to both input hubs 25 times a second, until the returned function is called.
func (d loopbackDesk) startStream(t *testing.T, port uint16, getDatagrams func(step int) [][]byte) func() {
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	worker.Go(func() {
		const period = time.Second / 25
		startedAt, ticker := time.Now(), time.NewTicker(period)
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			datagrams := getDatagrams(int(time.Since(startedAt) / period))
			d.send(port, datagrams...)
			d.send(port+1, datagrams...)
		}
	})
	stop := func() { cancel(); worker.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestDesksDriveTheCrowdThroughAHubFailure(t *testing.T) {
	const sacnPort, artNetPort, ddpPort, oscPort = 5568, 6454, 4048, 9000
	desk := newLoopbackDesk(t)
	host := desk.host
	cluster := simtest.StartCluster(t, simtest.SmallScenario+fmt.Sprintf(`inputs: [{protocol: sacn, listen: "%v:%d", sources: [127.0.0.1]}]`, host, sacnPort))
	runInputCommand(t, cluster, 0, "version 1", "show", "load", simtest.WriteFile(t, "show.yaml", inputShow))
	runInputCommand(t, cluster, 0, "live", "show", "go")

	startSACN := func(seed uint64) func() {
		return desk.startStream(t, sacnPort, func(step int) [][]byte {
			return protocoltest.EncodeSACNFrame(protocol.SACN{Name: []byte("Main desk"), Sequence: uint8(step), SyncAddress: 99}, newPattern(seed))
		})
	}
	stop := startSACN(1)
	waitForPixels(t, cluster, newPattern(1))
	runInputCommand(t, cluster, 0, "0,sacn,2,1,rgb,170,", "input", "patch")
	stop()

	settings := fmt.Sprintf(`port_per_hub: true
inputs:
  - {protocol: ddp, listen: "%[1]v:%[2]d", sources: [127.0.0.1]}
  - {protocol: artnet, listen: "%[1]v:%[3]d", sources: [127.0.0.0/8], patch: none, control_universe: 7, timecode: true}
  - {protocol: osc, listen: "%[1]v:%[4]d", sources: [127.0.0.1], feedback: "%[5]v"}
`, host, ddpPort, artNetPort, oscPort, desk.conn.LocalAddr())
	runInputCommand(t, cluster, 2, "no such cue", "input", "set", simtest.WriteFile(t, "bad.yaml", settings+"fallback_cue: missing"))
	runInputCommand(t, cluster, 0, "hub/0, hub/1", "input", "set", simtest.WriteFile(t, "inputs.yaml", settings))
	runInputCommand(t, cluster, 0, "control_universe: 7", "input", "get")
	checkOSCFiresOnce(t, cluster, desk, oscPort)
	checkOSCFeedback(t, desk.conn)

	stop = desk.startStream(t, artNetPort, func(step int) [][]byte {
		label := protocol.Timecode{Hours: 1, Minutes: uint8((250 + step) / 1500), Seconds: uint8((250 + step) / 25 % 60), Frames: uint8(step % 25), Rate: protocol.Rate25}
		return [][]byte{protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpTimecode, Timecode: label})}
	})
	waitForPixels(t, cluster, newSolidPattern(0, 255, 0))
	stop()

	// From here on the standby is the only input hub.
	if _, err := cluster.Inject(t.Context(), scenario.Event{Action: scenario.ActionKill, Targets: scenario.Targets{"hub/0"}}); err != nil {
		t.Fatal(err)
	}
	waitForInputReport(t, cluster, func(report client.InputReport) bool { return report.Hubs[0].Error != "" && report.Hubs[1].Error == "" })
	stop = desk.startStream(t, artNetPort, func(step int) [][]byte {
		// The two levels of blue are the same in RGB565. Alternating repeats the command in case it is lost.
		return [][]byte{protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpDMX, Universe: 7, Slots: []byte{255, 255, 0, byte(step / 25 % 2), 10, 0, 0, 0}})}
	})
	waitForPixels(t, cluster, newSolidPattern(255, 0, 0))
	stop()

	runInputCommand(t, cluster, 0, "Inputs", "input", "set", simtest.WriteFile(t, "ddp.yaml", fmt.Sprintf(
		`{port_per_hub: true, hold: 0, fallback_cue: fallback, inputs: [{protocol: ddp, listen: "%v:%d", sources: [127.0.0.1]}]}`, host, ddpPort)))
	pixels := newPattern(2)
	stop = desk.startStream(t, ddpPort, func(int) [][]byte {
		return [][]byte{{0x40}, protocoltest.EncodeDDP(protocol.DDP{Offset: 1440, Data: pixels[1440:]}), protocoltest.EncodeDDP(protocol.DDP{Data: pixels[:1440], IsPush: true})}
	})
	waitForInputReport(t, cluster, func(report client.InputReport) bool {
		return len(report.Hubs[1].Inputs) == 1 && report.Hubs[1].Inputs[0].Packets["malformed"] > 0
	})
	simtest.WaitUntil(t, func(ctx context.Context) error {
		// On a stalled machine the source counts as lost, and the fallback replaces the live cue.
		if playback, err := cluster.API.GetPlayback(ctx); err == nil && playback.Current.Number != "live" {
			runInputCommand(t, cluster, 0, "live", "show", "goto", "live")
		}
		return checkPixels(ctx, cluster, pixels)
	})
	runInputCommand(t, cluster, 0, "hub/1 (standby)", "input", "status")
	stop()
	waitForPixels(t, cluster, newSolidPattern(0, 0, 255))
}

func waitForInputReport(t *testing.T, cluster *simtest.Cluster, isExpected func(client.InputReport) bool) {
	t.Helper()
	simtest.WaitUntil(t, func(ctx context.Context) error {
		report, err := cluster.API.GetInputReport(ctx)
		if err == nil && !isExpected(report) {
			err = fmt.Errorf("input report is %+v", report)
		}
		return err
	})
}

// checkOSCFiresOnce sends a button's press and release to both hubs, and expects one cue.
func checkOSCFiresOnce(t *testing.T, cluster *simtest.Cluster, desk loopbackDesk, port uint16) {
	t.Helper()
	// A hub runs commands in order, so once it has set the master it is done with all earlier ones.
	flushHubs := func() {
		for hub, level := range []float32{0.5, 1} {
			simtest.WaitUntil(t, func(ctx context.Context) error {
				desk.send(port+uint16(hub), protocol.EncodeOSC("/serinth/master", level))
				playback, err := cluster.API.GetPlayback(ctx)
				if err == nil && playback.Master != float64(level) {
					err = fmt.Errorf("master is %v, expected %v from hub %d", playback.Master, level, hub)
				}
				return err
			})
		}
	}
	simtest.WaitUntil(t, func(ctx context.Context) error {
		flushHubs()
		before, beforeErr := cluster.API.ListCues(ctx)
		startedAt := time.Now()
		for _, value := range []float32{1, 0} {
			desk.send(port, protocol.EncodeOSC("/serinth/cue/intro", value))
			desk.send(port+1, protocol.EncodeOSC("/serinth/cue/intro", value))
		}
		isSimultaneous := time.Since(startedAt) < 100*time.Millisecond
		flushHubs()
		after, afterErr := cluster.API.ListCues(ctx)
		// On a stalled machine the copies are separate presses, or expire. Neither tests the pairing.
		if err := errors.Join(beforeErr, afterErr); err != nil || !isSimultaneous || len(after) == len(before) {
			return errors.Join(err, errors.New("the press was not delivered in time"))
		} else if len(after) != len(before)+1 {
			t.Errorf("one press fired %d cues", len(after)-len(before))
		}
		return nil
	})
}

func checkOSCFeedback(t *testing.T, conn *net.UDPConn) {
	t.Helper()
	if err := conn.SetReadDeadline(time.Now().Add(simtest.Timeout)); err != nil {
		t.Fatal(err)
	}
	for buffer := make([]byte, 1500); ; {
		size, err := conn.Read(buffer)
		messages, parseErr := protocol.ParseOSC(buffer[:size])
		if err != nil || parseErr != nil {
			t.Fatalf("no leader with shakes in the OSC feedback: %v, %v", err, parseErr)
		}
		if message := messages[0]; message.Address == "/serinth/out/leader" && message.Arguments[3] != "" && message.Arguments[4].(int32) > 0 {
			return
		}
	}
}
