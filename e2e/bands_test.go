package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

var (
	blackRGB = []byte{0, 0, 0}
	whiteRGB = []byte{0xff, 0xff, 0xff}
	redRGB   = []byte{0xff, 0, 0}
)

// waitForBandColors waits until the simulated band that started in each seat has been seen in the colour that getExpected gives.
func waitForBandColors(t *testing.T, cluster *simtest.Cluster, getExpected func(seat int) []byte) {
	t.Helper()
	isSeen := make([]bool, cluster.World.Scenario.Venue.BandCount)
	simtest.WaitUntil(t, func(ctx context.Context) error {
		picture, err := crowd.ReadPicture(ctx, cluster.World)
		if err != nil {
			return err
		}
		for seat := range isSeen {
			isSeen[seat] = isSeen[seat] || bytes.Equal(picture[3*seat:3*seat+3], getExpected(seat))
		}
		if seat := slices.Index(isSeen, false); seat >= 0 {
			return fmt.Errorf("band of seat %d shows %x, expected %x", seat, picture[3*seat:3*seat+3], getExpected(seat))
		}
		return nil
	})
}

func TestBandsFollowBindingsAndModes(t *testing.T) {
	cluster := simtest.StartCluster(t, simtest.SmallScenario)
	runCommand := newCommandRunner(t, cluster)
	rows, err := csv.NewReader(strings.NewReader(runCommand(0, "band_id,section,row,seat", "bands export"))).ReadAll()
	if err != nil || len(rows) != 501 {
		t.Fatalf("export has %d rows and error %v, expected a header and 500 bands", len(rows), err)
	}
	first, second := rows[1], rows[2]
	runCommand(0, "", "cue fire solid color=#f00")
	simtest.WaitUntil(t, func(ctx context.Context) error {
		survey, err := cluster.API.GetSurvey(ctx)
		if counts := survey.Total; err != nil || counts.Seen != 500 || counts.Ready+counts.LowBattery != 500 {
			return errors.Join(err, fmt.Errorf("survey counts %+v", counts))
		}
		return nil
	})
	runCommand(0, "(all)", "bands readiness")

	// The band of the second seat takes over the first, whose band is retired and goes dark.
	bindToFirstSeat := fmt.Sprintf("bands bind %s --section %s --row %s --seat %s", second[0], first[1], first[2], first[3])
	runCommand(2, "already has band "+first[0], bindToFirstSeat)
	runCommand(0, `"retired":true`, "bands unbind --json "+second[0])
	runCommand(0, `"pending":true`, "bands swap --json "+first[0]+" "+second[0])
	if data, err := cluster.API.ExportBands(t.Context(), client.CurrentEvent, []string{"(unbound)"}); err != nil || !bytes.Contains(data, []byte("\n"+first[0]+",")) {
		t.Errorf("after the swap was acknowledged, band %s is not among the unbound (error %v):\n%s", first[0], err, data)
	}
	waitUntilConfirmed := func() {
		t.Helper()
		simtest.WaitUntil(t, func(ctx context.Context) error {
			if pending, err := cluster.API.GetPendingBindings(ctx, 5); err != nil || pending.Count > 0 {
				return errors.Join(err, fmt.Errorf("pending bands are %+v", pending))
			}
			return nil
		})
	}
	waitUntilConfirmed()
	waitForBandColors(t, cluster, func(seat int) []byte {
		if seat == 0 {
			return blackRGB
		}
		return redRGB
	})
	if keys := runCommand(0, "band_key", "bands keys "+first[0]+" 7"); strings.Count(keys, ",255,") != 2 {
		t.Errorf("a retired band and a spare should be provisioned without a seat:\n%s", keys)
	}

	original := strings.Join([]string{strings.Join(rows[0], ","), strings.Join(first, ","), strings.Join(second, ",")}, "\n")
	runCommand(0, "Bound 2 bands", "bands import "+simtest.WriteFile(t, "bindings.csv", original))
	waitUntilConfirmed()
	waitForBandColors(t, cluster, func(int) []byte { return redRGB })

	runCommand(0, "sleep", "bands sleep")
	waitForBandColors(t, cluster, func(int) []byte { return blackRGB })
	runCommand(0, "show", "bands wake")
	waitForBandColors(t, cluster, func(int) []byte { return redRGB })
	expectStreamedFrame(t, cluster)
}

func expectStreamedFrame(t *testing.T, cluster *simtest.Cluster) {
	t.Helper()
	simtest.WaitUntil(t, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, cluster.World.Cluster.Hubs[0].APIURL()+"/v1/frame/stream?stride=7", nil)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+cluster.World.APIToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var records [2]struct {
			Frame, VenueVersion, SeatCount uint32
			RGB                            [3 * 72]byte
		}
		err = binary.Read(response.Body, binary.LittleEndian, &records)
		if last := records[1]; err != nil || last.Frame <= records[0].Frame || last.SeatCount != 72 || !bytes.Equal(last.RGB[:], bytes.Repeat(redRGB, 72)) {
			return errors.Join(err, fmt.Errorf("stream has the records %v", records))
		}
		return nil
	})
}

func TestLearnerStartsEvacuationWithoutVoters(t *testing.T) {
	cluster := simtest.StartCluster(t, simtest.SmallScenario+"cluster: {hub_count: 2, voter_count: 1, aggregator_count: 1}\n")
	injectKill(t, cluster, scenario.Event{Targets: scenario.Targets{"hub/0"}, Disk: scenario.DiskKeep})
	runCommand := newCommandRunner(t, cluster)
	runCommand(0, "is ON", "evacuation start")
	waitForBandColors(t, cluster, func(int) []byte { return whiteRGB })
	runCommand(0, "is off", "evacuation release")
	waitForBandColors(t, cluster, func(int) []byte { return blackRGB })
}

func TestEvacuationNeedsOnlyOneHub(t *testing.T) {
	cluster := simtest.StartCluster(t, simtest.SmallScenario)
	runCommand := newCommandRunner(t, cluster)
	killNodes := func(duration time.Duration, targets ...string) {
		t.Helper()
		for _, target := range targets {
			event := scenario.Event{Action: scenario.ActionKill, Targets: scenario.Targets{scenario.Target(target)}, Duration: duration, Disk: scenario.DiskKeep}
			if _, err := cluster.Inject(t.Context(), event); err != nil {
				t.Fatal(err)
			}
		}
	}
	waitForAlert := func(name, node string) {
		t.Helper()
		simtest.WaitUntil(t, func(ctx context.Context) error {
			state, err := cluster.API.GetCluster(ctx)
			if !slices.ContainsFunc(state.Alerts, func(alert client.Alert) bool { return alert.Name == name && alert.Node == node }) {
				return errors.Join(err, fmt.Errorf("alerts %+v lack %s for %q", state.Alerts, name, node))
			}
			return nil
		})
	}
	killNodes(0, "hub/0", "hub/1")
	waitForAlert("hub_down", "hub/1")
	waitForAlert("no_leader", "hub/2")
	runCommand(0, "is ON", "evacuation start")
	waitForBandColors(t, cluster, func(int) []byte { return whiteRGB })
	simtest.WaitUntil(t, func(ctx context.Context) error {
		if state, err := cluster.API.GetEvacuation(ctx); err != nil || !state.IsStored {
			return errors.Join(err, fmt.Errorf("evacuation is %+v", state))
		}
		return nil
	})

	// The last hub restarts, and cannot recover its log without the others.
	killNodes(time.Second, "hub/2")
	simtest.WaitUntil(t, func(ctx context.Context) error {
		if state, err := cluster.API.GetCluster(ctx); err != nil || !strings.Contains(strings.Join(state.Problems, ";"), "hub/2: cannot start until") {
			return errors.Join(err, fmt.Errorf("problems are %q", state.Problems))
		}
		return nil
	})
	waitForAlert("evacuation", "")
	runCommand(0, "is off", "evacuation release")
	waitForBandColors(t, cluster, func(int) []byte { return blackRGB })
}
