package e2e

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

const showWithMedia = `name: Night
min_go_interval: 0
media: {logo: logo.png}
cues:
  - {number: 1, label: Red, effect: solid, params: {color: "#ff0000"}}
  - {number: 2, label: Logo, effect: media, params: {media: logo, fit: stretch}}
  - {number: 3, effect: wave, follow: 0.5}
  - {number: 4, label: Blue, effect: solid, params: {color: "#0000ff"}}
  - {number: 5, effect: winner, params: {color: "#000", background: "#000"}}
`

// writeShowFiles writes showWithMedia and a green logo, and returns the show's path.
func writeShowFiles(t *testing.T) string {
	path := simtest.WriteFile(t, "show.yaml", showWithMedia)
	var logo bytes.Buffer
	if err := png.Encode(&logo, &image.RGBA{Pix: []byte{0, 255, 0, 255}, Stride: 4, Rect: image.Rect(0, 0, 1, 1)}); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(filepath.Dir(path), "logo.png"), logo.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestShowWithMediaSurvivesTheLossOfTheLeader(t *testing.T) {
	cluster, showPath := simtest.StartCluster(t, simtest.SmallScenario), writeShowFiles(t)
	runCommand := newCommandRunner(t, cluster)
	// waitForBands waits until the given number of simulated bands show one colour.
	waitForBands := func(expectedCount int, color ...byte) {
		t.Helper()
		simtest.WaitUntil(t, func(ctx context.Context) error {
			picture, err := crowd.ReadPicture(ctx, cluster.World)
			count := 0
			for pixel := range slices.Chunk(picture, len(color)) {
				if bytes.Equal(pixel, color) {
					count++
				}
			}
			if err != nil || count != expectedCount {
				return fmt.Errorf("%d bands show %x, expected %d; error: %w", count, color, expectedCount, err)
			}
			return nil
		})
	}

	runCommand(2, "no show is loaded", "show go")
	runCommand(2, `media "logo" has not been uploaded`, "show load "+simtest.WriteFile(t, "a.yaml", strings.Replace(showWithMedia, "media: {logo: logo.png}", "", 1)))
	runCommand(2, `section "999" is not in the venue`, "show load "+simtest.WriteFile(t, "b.yaml", "name: B\ncues: [{effect: solid, sections: [999]}]"))
	runCommand(0, "version 1", "show load "+showPath)
	runCommand(2, "uses media", "media delete logo")
	runCommand(0, "1 Red", "show go --key first")
	runCommand(0, "1 Red", "show go --key first")
	waitForBands(500, 255, 0, 0)

	// The leader returns without its disk, so it must fetch the media again.
	injectKill(t, cluster, scenario.Event{Targets: scenario.Targets{"hub/leader"}, Duration: time.Second, Disk: scenario.DiskEmpty})
	runCommand(0, `"current":{"index":1,`, "show go --expect 2 --json")
	runCommand(0, "changed nothing", "show go --expect 2")
	waitForBands(500, 0, 255, 0)
	runCommand(0, "Show", "show go")
	waitForBands(500, 0, 0, 255)
	runCommand(0, "Blackout is on", "show blackout on")
	waitForBands(500, 0, 0, 0)
	runCommand(0, "Master", "show blackout off")
	runCommand(0, "Show", "show go")
	waitForBands(1, 255, 255, 255)
	runCommand(0, "4 Blue", "show back")
	runCommand(0, "changed nothing", "show back --expect 5")
	runCommand(0, "0%", "show master 0")
	waitForBands(500, 0, 0, 0)
	simtest.WaitUntil(t, func(ctx context.Context) error {
		if library, err := cluster.API.ListMedia(ctx); err != nil || len(library.Media) != 1 || len(library.Media[0].LoadedHubs) != 3 {
			return fmt.Errorf("library is %+v with error %w, expected the logo on three hubs", library, err)
		}
		return nil
	})

	edited, err := cluster.API.GetShow(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	edited.Cues[4].Label = "=Winner"
	if playback, err := cluster.API.PutShow(t.Context(), edited); err != nil || playback.Next.Label != "=Winner" {
		t.Errorf("saving an edit gave %+v and error %v", playback, err)
	}
	if _, err := cluster.API.PutShow(t.Context(), edited); !client.IsRefusal(err) {
		t.Errorf("saving a stale edit gave error %v", err)
	}
	runCommand(0, "label: =Winner", "show export")
	if listing := runCommand(0, "", "cue list"); strings.Count(listing, "\n") != 1+6 {
		t.Errorf("expected a header and cues 1, 2, 3, 4, 5 and 4:\n%s", listing)
	}
}

func TestShowPreviewNeedsNoCluster(t *testing.T) {
	output := filepath.Join(t.TempDir(), "show.png")
	if result := simtest.RunCommand(t, simtest.GetBinary(t), "show", "preview", writeShowFiles(t), output, "--from", "2", "--to", "2"); result.ExitCode != 0 {
		t.Fatalf("%+v", result)
	}
	data, err := os.ReadFile(output)
	if err != nil {
		t.Fatal(err)
	}
	picture, err := png.Decode(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	if red, green, _, _ := picture.At(60, 220).RGBA(); green != 0xffff || red > 0x2000 {
		t.Errorf("a seat has red %#x and green %#x, expected the green logo", red, green)
	}
}
