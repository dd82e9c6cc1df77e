package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/membership"
	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/simtest"
	"github.com/serinth-live/serinth/internal/sim/supervisor"
	"github.com/serinth-live/serinth/internal/venue"
)

// markupName is a section name that a page must not parse and a spreadsheet must not evaluate.
const markupName = "=<img src=x>"

// consoleSession is an operator at the console that hub/0 served.
type consoleSession struct {
	*browserPage
	cluster *simtest.Cluster
	venue   *venue.Venue
}

func TestConsoleRunsAShowFromImportToExport(t *testing.T) {
	findChromium(t)
	cluster := simtest.StartCluster(t, simtest.SmallScenario)
	v, _, err := cluster.World.LoadVenue()
	if err != nil {
		t.Fatal(err)
	}
	s := &consoleSession{openPage(t, cluster.World.Cluster.Hubs[0].APIURL()), cluster, v}
	s.signIn()
	s.importVenue()
	s.buildShow()
	s.checkViewsFitWindow()
	s.runShowThroughHubCrash()
	s.overrideShow()
	s.replaceShowWithSingleCue()
	s.swapBand()
	s.unbindBand()
	s.connectInput()
	s.exportResults()
	s.downloadBackup()
}

func (s *consoleSession) openView(name string) { s.click(`#tabs a[href="#` + name + `"]`) }

// checkViewsFitWindow checks that nothing is wider than its panel, in the narrowest supported window.
func (s *consoleSession) checkViewsFitWindow() {
	for view, content := range map[string]string{"live": "#leaderboard tr", "show": "#draft-list button", "venue": "#sections tr", "health": "#gateways tr"} {
		s.openView(view)
		s.waitUntil(`(content) => document.querySelector(content)?.checkVisibility() ?? false`, content)
		overflowing, err := evaluate[[]string](s.browserPage, `() => [...document.querySelectorAll("main:not([hidden]) .panel")]
			.filter((panel) => panel.scrollWidth > panel.clientWidth).map((panel) => panel.innerText.slice(0, 30))`)
		if err != nil || len(overflowing) > 0 {
			s.t.Errorf("in the view %s, the panels %q overflow (error %v)", view, overflowing, err)
		}
	}
}

// waitForColor waits until the simulated bands and the console's picture show rgb.
func (s *consoleSession) waitForColor(rgb []byte) {
	s.t.Helper()
	waitForBandColors(s.t, s.cluster, func(int) []byte { return rgb })
	s.waitForPicture(rgb)
}

func (s *consoleSession) signIn() {
	s.fill("#token", "wrong")
	s.click("#sign-in button")
	s.waitForText("#sign-in", "refused")
	s.fill("#token", s.cluster.World.APIToken)
	s.click("#sign-in button")
	s.waitForText("#picture-title", "Intended output")
	s.waitForText("#picture-caption", "500 seats")
}

// importVenue imports the simulated venue under a new section name, as a European spreadsheet would save it.
func (s *consoleSession) importVenue() {
	formatPoint := func(x, y, z int32) string {
		return strings.ReplaceAll(fmt.Sprintf("%.1f;%.1f;%.1f", float64(x)/10, float64(y)/10, float64(z)/10), ".", ",")
	}
	seats, gateways := "\ufeffSection;Row;Seat;X;Y;Z;Band_ID\r\n", "gateway_id;x;y;z\r\n"
	for _, seat := range s.venue.Seats {
		seats += fmt.Sprintf("%s;%s-%s;%s;%s;%d\r\n", markupName, s.venue.Sections[seat.Section], seat.Row, seat.Seat, formatPoint(seat.X, seat.Y, seat.Z), seat.BandID)
	}
	for _, gateway := range s.venue.Gateways {
		gateways += gateway.ID + ";" + formatPoint(gateway.X, gateway.Y, gateway.Z) + "\r\n"
	}
	s.openView("venue")
	s.click("#venue-form summary")
	s.fill("#venue-form [name=unit]", "cm")
	s.chooseFile("#gateways-file", "gateways.csv", gateways)
	s.chooseFile("#seats-file", "seats.csv", seats+"A;1;1;left;0;0;7\r\n")
	s.click("#import-venue", "#confirm")
	s.waitForText(".notice.critical", "502") // The line of the bad row.
	s.chooseFile("#seats-file", "seats.csv", seats)
	s.click("#check-venue")
	s.waitForText("#venue-findings", "reach all 500 seats")
	s.click("#import-venue", "#confirm")
	s.waitForText("#sections", markupName)
	s.waitForText("#ready-count", "of 500")
}

func (s *consoleSession) buildShow() {
	var picture bytes.Buffer
	if err := png.Encode(&picture, image.NewPaletted(image.Rect(0, 0, 4, 4), color.Palette{color.RGBA{0, 0xff, 0, 0xff}})); err != nil {
		s.t.Fatal(err)
	}
	s.openView("show")
	s.chooseFile("#media-file", "green.png", picture.String())
	s.waitForText("#media-list", "3 of 3 hubs")
	s.chooseFile("#show-file", "show.yaml", `name: Tour
cues:
  - {label: Red, effect: solid, params: {color: "#ff0000"}}
  - {label: Blue, effect: solid, params: {color: "#0000ff"}}
`)
	s.click(`#draft-list [value="1"]`, "#list-operations [value=add]")
	s.fill("#cue-form [name=label]", "<b>Logo</b>")
	s.fill("#cue-form [name=effect]", "media")
	s.fill("#cue-form [name=media]", "green.png")
	s.fill("#cue-form [name=fit]", "stretch")
	s.fill("#cue-form [name=sections]", "Nowhere")
	s.click("#save-show")
	s.waitForText(".notice.critical", "Nowhere")
	s.fill("#cue-form [name=sections]", markupName)
	s.click("#save-show")
	s.waitForText("#draft-state", "Version 2")
	if file := s.download("#export-show", "show.yaml"); !strings.Contains(file, "green.png") || !strings.Contains(file, "Blue") {
		s.t.Errorf("the exported show lacks the imported or the added cue:\n%s", file)
	}
}

func (s *consoleSession) runShowThroughHubCrash() {
	s.openView("live")
	s.waitForText("#cue-list", "<b>Logo</b>")
	s.waitForText("#next-label", "Red")
	checkShakes := s.recordShakes()
	s.recordWarnings()
	s.run(chromedp.KeyEvent(" "))
	s.waitForText("#current-label", "Red")
	s.waitForColor(redRGB)
	s.waitForMinGoInterval()
	s.expectWarnings()

	// On a loaded machine the console may have moved already, so this stops whichever hub it uses.
	hub, err := evaluate[string](s.browserPage, `() => document.getElementById("hub").textContent`)
	if err != nil || !strings.HasPrefix(hub, "hub/") {
		hub = "hub/0"
	}
	pauseNodes(s.t, s.cluster, hub)                                                                         // A killed hub would be left before the GO, which then needs no failover of its own.
	s.waitUntil(`() => { const go = document.getElementById("go"); go.click(); go.click(); return true; }`) // A double press.
	s.waitForText("#current-label", "Blue")
	killNode(s.t, s.cluster, hub)
	s.waitForColor([]byte{0, 0, 0xff})
	checkShakes()
	if cues, err := s.cluster.API.ListCues(s.t.Context()); err != nil || len(cues) != 2 {
		s.t.Errorf("the log has the cues %+v, error %v; expected one for each of the two GOs", cues, err)
	}
	s.waitForText("#live-alerts", hub)

	s.click(`#cue-list [value="3"]`, "#go-to")
	s.waitForColor([]byte{0, 0xff, 0})
	s.waitForText("#current-label", "Logo")
	s.pressTwiceWithoutUpdate("back")
	s.expectWarnings("GO was pressed twice", "BACK had already taken effect")
	s.waitForColor([]byte{0, 0, 0xff})
	s.waitForText("#current-label", "Blue")
	s.pressTwiceWithoutUpdate("go")
	s.expectWarnings("GO was pressed twice", "BACK had already taken effect", "GO had already taken effect")
	s.waitForText("#current-label", "Logo")
	s.click("#back")
	s.waitForText("#current-label", "Blue")
	s.openView("health")
	s.waitForText("#hubs", "down")
	s.waitForText("#gateways", "gateway/2")
}

// waitForMinGoInterval waits until the hubs no longer take a GO for a double press of the previous one. A failover can be shorter than that.
func (s *consoleSession) waitForMinGoInterval() {
	simtest.WaitUntil(s.t, func(ctx context.Context) error {
		playback, err := s.cluster.API.GetPlayback(ctx)
		if endFrame := playback.StartFrame + show.DefaultMinGoInterval.GetFrameCount(); err == nil && playback.Frame < endFrame {
			return fmt.Errorf("frame %d is playing, expected at least %d", playback.Frame, endFrame)
		}
		return err
	})
}

func (s *consoleSession) overrideShow() {
	s.openView("live")
	s.fill("#master", "50")
	s.waitForText("#master-level", "50%")
	s.waitForPicture([]byte{0, 0, 0x80})
	s.click("#blackout")
	s.waitForText("#blackout-badge", "blackout")
	s.waitForColor(blackRGB)
	s.click("#evacuate", "#confirm")
	s.waitForText("#banners", "EVACUATION")
	s.waitForColor(whiteRGB)
	s.click("#evacuate", "#confirm")
	s.waitForColor(blackRGB)
	s.click("#blackout", "#picture-sources [value=worn]")
	s.waitForPicture([]byte{0x1f, 0x6f, 0x78}) // The colour of a healthy seat.
}

func (s *consoleSession) replaceShowWithSingleCue() {
	s.openView("venue")
	s.click("#chase")
	s.waitForText("#banners", "A single cue has replaced cue")
	s.click("#back")
	s.waitUntil(`() => !document.getElementById("banners").textContent.includes("A single cue")`)
}

func (s *consoleSession) swapBand() {
	s.openView("venue")
	s.fill("[name=old_band_id]", strconv.FormatUint(uint64(s.venue.Seats[0].BandID), 10))
	s.fill("[name=new_band_id]", strconv.Itoa(crowd.FirstSpareBandID))
	s.click("#swap")
	simtest.WaitUntil(s.t, func(ctx context.Context) error {
		if binding, err := s.cluster.API.GetBinding(ctx, crowd.FirstSpareBandID); err != nil || binding.IsPending {
			return errors.Join(err, fmt.Errorf("the spare band's binding is %+v", binding))
		}
		return nil
	})
	if file := s.download("#export-bindings", "bindings.csv"); !strings.Contains(file, strconv.Itoa(crowd.FirstSpareBandID)) {
		s.t.Error("the exported bindings lack the spare band")
	}
}

func (s *consoleSession) unbindBand() {
	bandID := s.venue.Seats[1].BandID
	s.fill("#unbind-form [name=band_id]", fmt.Sprint(bandID))
	s.click("#unbind")
	s.waitForText("#notices", fmt.Sprintf("Band %d is no longer at", bandID))
	simtest.WaitUntil(s.t, func(ctx context.Context) error {
		if binding, err := s.cluster.API.GetBinding(ctx, bandID); err != nil || !binding.IsRetired {
			return errors.Join(err, fmt.Errorf("the binding of band %d is %+v, expected a retired one", bandID, binding))
		}
		return nil
	})
}

// connectInput opens an OSC port on a live hub, and sees its source and that source's error.
func (s *consoleSession) connectInput() {
	const port = 9000
	desk := newLoopbackDesk(s.t)
	status, err := s.cluster.API.GetCluster(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	s.openView("inputs")
	s.click("#add-input")
	s.fill("#input-settings [name=hubs]", status.Hub)
	s.fill("#input-settings [name=protocol]", "osc")
	s.fill("#input-settings [name=listen]", fmt.Sprint(desk.host, ":", port))
	s.fill("#input-settings [name=sources]", "127.0.0.1")
	s.click("#save-inputs")
	s.waitForText("#input-ports .badge", "open")
	desk.send(port, []byte("not OSC"))
	s.waitUntil(`() => {
		const cells = document.querySelector("#input-sources tr")?.cells;
		return Boolean(cells?.[0].textContent.includes("127.0.0.1") && cells[6].textContent === "1");
	}`)
}

func (s *consoleSession) exportResults() {
	s.openView("results")
	s.fill("#contest-form [name=name]", "Encore")
	s.click("#open-contest")
	s.waitForText("#contest-seats", markupName)
	s.click("#close-contest")
	s.waitForText("#contest-summary", "final")
	if file := s.download("#export-contest-sections", "contest-1-sections.csv"); !strings.Contains(file, "'"+markupName) {
		s.t.Errorf("the contest's sections lack %q as text:\n%s", markupName, file)
	}

	s.fill("#event-form [name=name]", "Night 1")
	s.click("#start-event", "#confirm")
	s.waitForText("#event", "Night 1")
	s.click(`#event-list [value="1"]`)
	// The venue's 500 bands, the spare and the header.
	if lineCount := strings.Count(s.download("#export-bands", "event-1-bands.csv"), "\n"); lineCount != 502 {
		s.t.Errorf("the export of the earlier event has %d lines, expected 502", lineCount)
	}
}

func (s *consoleSession) downloadBackup() {
	s.click("#download-backup")
	simtest.WaitUntil(s.t, func(context.Context) error {
		archive, err := os.ReadFile(filepath.Join(s.downloadDirectory, "event-2-backup.zip"))
		if err != nil {
			return err
		}
		backup, err := membership.ParseBackup(archive)
		if err == nil && backup.Event != 2 {
			return fmt.Errorf("the backup is of event %d, expected 2", backup.Event)
		}
		return err
	})
}

func TestLeaderboardScreenOutlivesItsHub(t *testing.T) {
	findChromium(t)
	cluster := simtest.StartCluster(t, simtest.SmallScenario)
	page := openPage(t, cluster.World.Cluster.Hubs[1].APIURL()+"/screen.html#token="+cluster.World.APIToken)
	checkShakes := page.recordShakes()
	page.waitForText("#seats", "seat")
	page.waitUntil(`() => location.hash === "" && performance.getEntriesByType("resource").some((entry) => entry.name.endsWith("/v1/cluster") && entry.responseStatus === 200)`)
	killNode(t, cluster, "hub/1")
	totals, err := cluster.API.GetTotals(t.Context(), client.CurrentEvent)
	if err != nil {
		t.Fatal(err)
	}
	page.waitUntil(`(shakes) => window.shownShakes.at(-1) > shakes && document.getElementById("connection").hidden`, totals.Shakes)
	checkShakes()

	page.run(chromedp.Navigate(cluster.World.Cluster.Hubs[0].APIURL() + "/screen.html?contest#token=" + cluster.World.APIToken))
	page.waitForText("#title", "starts soon")
	if _, err := cluster.API.OpenContest(t.Context(), "", client.ContestRequest{Name: "Encore"}); err != nil {
		t.Fatal(err)
	}
	page.waitForText("#title", "Encore")
	page.waitForText("#seats", "seat")
}

func TestDemoConsoleShowsBandsAndCausesFailures(t *testing.T) {
	findChromium(t)
	d := startDemo(t, simtest.SmallScenario+`cues: [{at: 0s, effect: solid, params: {color: "#ff0000"}}]`)
	page := openPage(t, d.url+"/#token="+d.token)
	page.waitForText("#picture-title", "Simulated bands")
	page.waitForPicture(redRGB)
	checkShakes := page.recordShakes()
	nodes := d.readNodes(t)
	page.click("#faults [value=aggregator_crash]")
	waitForExit(t, nodes[slices.IndexFunc(nodes, func(node supervisor.ClusterNode) bool { return node.Name == "aggregator/0" })])
	checkShakes()
	page.waitForPicture(redRGB)
}
