package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol/protocoltest"
	"github.com/serinth-live/serinth/internal/downlink/transmit"
	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/simtest"
	"github.com/serinth-live/serinth/internal/sim/supervisor"
	"github.com/serinth-live/serinth/radio"
)

const (
	arenaSeatCount = 62000
	sourcePeriod   = time.Second / 44
	sourcePort     = 5568
)

// numberedSource sends synchronised sACN noise, in which the first pixel of each universe is the frame's number.
type numberedSource struct {
	desk loopbackDesk
	// sentAt holds the time, in Unix nanoseconds, at which each frame's last packet went to the primary.
	sentAt      [1 << 16]atomic.Int64
	packetCount uint64
}

func (s *numberedSource) run(ctx context.Context) {
	pixels, random, ticker := make([]byte, 3*arenaSeatCount), rand.NewChaCha8([32]byte{}), time.NewTicker(sourcePeriod)
	defer ticker.Stop()
	for number := uint16(1); ctx.Err() == nil; number++ {
		_, _ = random.Read(pixels)
		for offset := 0; offset < len(pixels); offset += 510 {
			pixels[offset], pixels[offset+1], pixels[offset+2] = radio.Color(number).RGB()
		}
		datagrams := protocoltest.EncodeSACNFrame(protocol.SACN{Sequence: uint8(number), SyncAddress: 1}, pixels)
		<-ticker.C
		for _, datagram := range datagrams {
			s.sentAt[number].Store(time.Now().UnixNano())
			s.desk.send(sourcePort, datagram)
			s.desk.send(sourcePort+1, datagram)
		}
		s.packetCount += uint64(len(datagrams))
	}
}

func (s *numberedSource) getSendTime(number radio.Color) time.Time {
	return time.Unix(0, s.sentAt[number].Load())
}

// listFrameNumbers returns the number in each universe of picture, sorted.
func listFrameNumbers(picture []byte) (numbers []radio.Color) {
	for universe := range slices.Chunk(picture, 510) {
		numbers = append(numbers, radio.NewColor(universe[0], universe[1], universe[2]))
	}
	slices.Sort(numbers)
	return numbers
}

// BenchmarkLiveInput sends 365 universes at 44 Hz to the arena for 15 s, during which one input hub suffers a
// fault. Latency runs from the sending of a source frame to the play time of the first frame in which hub 2
// renders it or a later one. The simulated crowd's picture lags by up to a frame, so it shows only whether bands follow: its
// longest still is accurate to about a frame. Use -benchtime 1x.
func BenchmarkLiveInput(b *testing.B) {
	for _, event := range []scenario.Event{
		{Action: "none"},
		{Action: scenario.ActionKill, Targets: scenario.Targets{"hub/0"}, Duration: 4 * time.Second},
		{Action: scenario.ActionPause, Targets: scenario.Targets{"hub/0"}, Duration: 4 * time.Second},
		{Action: scenario.ActionKill, Targets: scenario.Targets{"hub/1"}, Duration: 4 * time.Second},
	} {
		b.Run(fmt.Sprint(event.Action, event.Targets), func(b *testing.B) { measureLiveInput(b, event) })
	}
}

func measureLiveInput(b *testing.B, event scenario.Event) {
	source := &numberedSource{desk: newLoopbackDesk(b)}
	cluster := simtest.StartCluster(b, fmt.Sprintf(`{name: live, inputs: [{protocol: sacn, listen: "%v:%d", sources: [127.0.0.1]}]}`, source.desk.host, sourcePort))
	if _, err := cluster.API.FireCue(b.Context(), "", client.CueRequest{Effect: "live"}); err != nil {
		b.Fatal(err)
	}
	ctx, stopSource := context.WithCancel(b.Context())
	var worker sync.WaitGroup
	worker.Go(func() { source.run(ctx) })
	time.Sleep(2 * time.Second)
	missingBefore := readMissingPacketCounts(b, cluster)
	if event.Targets != nil {
		time.AfterFunc(4*time.Second, func() {
			if _, err := cluster.Inject(ctx, event); err != nil {
				b.Error(err)
			}
		})
	}
	const duration = 15 * time.Second
	worker.Go(func() { b.ReportMetric(findLongestStill(ctx, cluster).Seconds()*1000, "longest-still-ms") })
	latencies := watchOutput(b, cluster, source, duration)
	var maxMissingCount uint64
	for gateway, count := range readMissingPacketCounts(b, cluster) {
		maxMissingCount = max(maxMissingCount, count-missingBefore[gateway])
	}
	b.ReportMetric(float64(maxMissingCount), "worst-gateway-missing-packets") // A frame has about 50.
	stopSource()
	worker.Wait()
	time.Sleep(time.Second) // The hubs' status is up to 250 ms old.
	report, err := cluster.API.GetInputReport(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	receivedCount := max(report.Hubs[0].Inputs[0].Packets["accepted"], report.Hubs[1].Inputs[0].Packets["accepted"])
	b.ReportMetric(float64(source.packetCount-receivedCount), "lost-packets")
	b.ReportMetric(float64(source.packetCount), "sent-packets")
	slices.Sort(latencies)
	for _, percentile := range []int{0, 50, 99, 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}

// readMissingPacketCounts returns, for each gateway, the tile packets that its feeds have not delivered in time.
func readMissingPacketCounts(b *testing.B, cluster *simtest.Cluster) map[string]uint64 {
	status, err := cluster.API.GetCluster(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	counts := map[string]uint64{}
	for _, node := range status.Nodes {
		var counters transmit.Counters
		if json.Unmarshal(node.Details, &counters) == nil && counters.SentTilePackets > 0 {
			counts[node.Name] = counters.MissingTilePackets
		}
	}
	if len(counts) == 0 {
		b.Fatal("no gateway reports sent_tile_packets")
	}
	return counts
}

// findLongestStill returns the longest time for which most bands showed one source frame, until ctx ends.
func findLongestStill(ctx context.Context, cluster *simtest.Cluster) (longest time.Duration) {
	var shown radio.Color
	for shownAt := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if picture, err := crowd.ReadPicture(ctx, cluster.World); err == nil {
			if numbers := listFrameNumbers(picture); numbers[len(numbers)/2] > shown {
				shown, shownAt = numbers[len(numbers)/2], time.Now()
			}
		}
		longest = max(longest, time.Since(shownAt))
	}
	return longest
}

// watchOutput returns the latency of each source frame, and reports the frames of hub 2 that mix or repeat them.
// A repeat is correct if the source sent nothing for a frame interval, and is then reported as a source gap.
func watchOutput(b *testing.B, cluster *simtest.Cluster, source *numberedSource, duration time.Duration) (latencies []time.Duration) {
	origin, readFrame := findVenueOrigin(b, cluster), newFrameReader(b, cluster, "hub/2")
	var lastFrame uint32
	var lastNumber radio.Color
	var repeatedNumbers []radio.Color
	var frameCount, mixedCount float64
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(8 * time.Millisecond) {
		frame, picture := readFrame()
		if frame <= lastFrame {
			continue
		}
		numbers := listFrameNumbers(picture)
		if numbers[0] != numbers[len(numbers)-1] {
			mixedCount++
		} else if numbers[0] == lastNumber {
			repeatedNumbers = append(repeatedNumbers, lastNumber)
		}
		// After a frame that this observer missed, it cannot tell which frame first showed a source frame.
		for number := lastNumber + 1; frame == lastFrame+1 && number <= numbers[0]; number++ {
			latencies = append(latencies, origin.Add(time.Duration(radio.GetPlayTime(frame))).Sub(source.getSendTime(number)))
		}
		lastFrame, lastNumber = frame, numbers[0]
		frameCount++
	}
	var gapCount float64
	for _, number := range repeatedNumbers {
		gap := source.getSendTime(number + 1).Sub(source.getSendTime(number))
		if b.Logf("source frame %d was repeated; the next was sent %v after it", number, gap); gap >= radio.FrameInterval {
			gapCount++
		}
	}
	b.ReportMetric(frameCount, "frames-seen")
	b.ReportMetric(float64(len(repeatedNumbers)), "repeated-frames")
	b.ReportMetric(gapCount, "repeats-in-source-gaps")
	b.ReportMetric(mixedCount, "mixed-frames")
	return latencies
}

// newFrameReader returns a function that reads one hub's current frame with its number, or number 0 if the hub has none.
func newFrameReader(b *testing.B, cluster *simtest.Cluster, hub string) func() (uint32, []byte) {
	file := cluster.GetClusterFile()
	node := file.Nodes[slices.IndexFunc(file.Nodes, func(node supervisor.ClusterNode) bool { return string(node.Name) == hub })]
	token, tokenErr := os.ReadFile(file.OperatorTokenFile)
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, node.APIURL+"/v1/frame", nil)
	if tokenErr != nil || err != nil {
		b.Fatal(tokenErr, err)
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	return func() (uint32, []byte) {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			b.Fatal(err)
		}
		defer response.Body.Close()
		picture, err := io.ReadAll(response.Body)
		if err != nil {
			b.Fatal(err)
		}
		frame, _ := strconv.ParseUint(response.Header.Get("Serinth-Frame"), 10, 32)
		return uint32(frame), picture
	}
}

// findVenueOrigin returns the instant of venue time 0, too late by at most the fastest of several responses.
func findVenueOrigin(b *testing.B, cluster *simtest.Cluster) time.Time {
	var origins []time.Time
	for range 20 {
		clock, err := cluster.API.GetClock(b.Context())
		if err != nil {
			b.Fatal(err)
		}
		origins = append(origins, time.Now().Add(-time.Duration(clock.TimeNS)))
	}
	return slices.MinFunc(origins, time.Time.Compare)
}
