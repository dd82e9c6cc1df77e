package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

// guardInterval is long enough for two presses on a loaded machine, and shorter than a command's timeout.
const guardInterval = 3 * time.Second

// startShowAtCue5 runs a show in which a follow is always pending, but never due within a test.
func startShowAtCue5(t *testing.T, minGoInterval time.Duration) *simtest.Cluster {
	cluster := simtest.StartCluster(t, simtest.SmallScenario)
	text := "name: Guarded\nmin_go_interval: " + minGoInterval.String() + "\ncues:\n" + strings.Repeat("  - {effect: wave, auto_continue: 600}\n", 9)
	runCommand := newCommandRunner(t, cluster)
	runCommand(0, "version 1", "show load "+simtest.WriteFile(t, "show.yaml", text))
	runCommand(0, "Show", "show goto 5")
	return cluster
}

// openConsoleAtCue5 also starts to record the console's warnings.
func openConsoleAtCue5(t *testing.T, minGoInterval time.Duration) (*simtest.Cluster, *browserPage) {
	findChromium(t)
	cluster := startShowAtCue5(t, minGoInterval)
	page := openPage(t, cluster.World.Cluster.Hubs[0].APIURL()+"/#token="+cluster.World.APIToken)
	page.waitForText("#current-number", "5")
	page.recordWarnings()
	return cluster, page
}

func expectCurrentCue(t *testing.T, cluster *simtest.Cluster, expected string) {
	t.Helper()
	if playback, err := cluster.API.GetPlayback(t.Context()); err != nil || playback.Current.Number != expected {
		t.Fatalf("the current cue is %+v with error %v, expected number %s", playback.Current, err, expected)
	}
}

func TestDoublePressFiresOnceIfTheSecondWaitsForALeader(t *testing.T) {
	cluster := startShowAtCue5(t, guardInterval)
	state, err := cluster.API.GetCluster(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	hubs := []string{"hub/0", "hub/1", "hub/2"}
	followerIndex := slices.IndexFunc(hubs, func(name string) bool { return name != state.Leader })
	pressGo := func() (playback client.Playback) {
		request := client.Request{Method: http.MethodPost, Path: "/v1/playback/go", Body: struct{}{}}
		if err := cluster.API.ForHub(followerIndex).Do(t.Context(), request, &playback); err != nil {
			t.Fatal(err)
		}
		return playback
	}
	pressGo()
	time.AfterFunc(guardInterval, pauseNodes(t, cluster, slices.Delete(hubs, followerIndex, followerIndex+1)...))
	if playback := pressGo(); !playback.IsRepeat {
		t.Errorf("the second GO gave %+v, expected a repeat", playback)
	}
	expectCurrentCue(t, cluster, "6")
}

func TestDoublePressFiresOnceIfTheSecondIsHedged(t *testing.T) {
	cluster := startShowAtCue5(t, guardInterval)
	hubs := cluster.World.Cluster.Hubs
	api, err := client.New(client.Options{URLs: []string{hubs[0].APIURL(), hubs[1].APIURL()}, Token: cluster.World.APIToken, HedgeDelay: guardInterval, Timeout: simtest.Timeout})
	if err == nil {
		_, err = api.Go(t.Context(), "", "")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer pauseNodes(t, cluster, "hub/0")()
	if playback, err := api.Go(t.Context(), "", ""); err != nil || !playback.IsRepeat {
		t.Errorf("the second GO gave %+v with error %v, expected a repeat", playback, err)
	}
	expectCurrentCue(t, cluster, "6")
}

func TestConsoleDoublePressFiresOnceIfNoHubGetsTheSecondInTime(t *testing.T) {
	cluster, page := openConsoleAtCue5(t, guardInterval)
	page.click("#back")
	page.waitForText("#current-number", "4")
	resume := pauseNodes(t, cluster, "hub/0", "hub/1", "hub/2")
	time.Sleep(500 * time.Millisecond) // Beyond the default interval, and within the show's.
	page.click("#back")
	page.expectWarnings("BACK was pressed twice")
	resume()
	expectCurrentCue(t, cluster, "4")
}

func TestSecondOperatorFiresNothingIfTheConsoleMustRetry(t *testing.T) {
	cluster, page := openConsoleAtCue5(t, guardInterval)
	page.waitForText("#hub", "hub/")
	// Every attempt hangs until delayMs after the first, and then fails, so only a retry beyond the guard interval reaches a hub.
	page.waitUntil(`(delayMs) => {
		const send = window.fetch;
		let resumesAt = 0;
		window.fetch = (url, init) => {
			if (init.method !== "POST") return send(url, init);
			resumesAt ||= performance.now() + delayMs;
			if (performance.now() >= resumesAt) return send(url, init);
			return new Promise((_, reject) => setTimeout(reject, resumesAt - performance.now() + 1, new TypeError("Failed to fetch")));
		};
		return true;
	}`, guardInterval.Milliseconds())
	if _, err := cluster.API.Go(t.Context(), "", ""); err != nil {
		t.Fatal(err)
	}
	page.waitForText("#current-number", "6")
	page.click("#go")
	page.expectWarnings("GO had already taken effect")
	expectCurrentCue(t, cluster, "6")
}

// pressTwiceWithoutUpdate blocks the page between two presses, so that the second is that of an operator whose screen is behind.
func (p *browserPage) pressTwiceWithoutUpdate(id string) {
	p.waitUntil(`(id) => {
		const button = document.getElementById(id);
		button.click();
		for (const end = performance.now() + 500; performance.now() < end; );
		button.click();
		return true;
	}`, id)
}

func TestConsoleThatIsBehindGoesBackOnceWhileAFollowIsPending(t *testing.T) {
	cluster, page := openConsoleAtCue5(t, 0)
	page.pressTwiceWithoutUpdate("back")
	page.expectWarnings("BACK had already taken effect")
	expectCurrentCue(t, cluster, "4")
}

func TestRequestAgeBeyondTheVenueTimeIsIgnored(t *testing.T) {
	const interval = 100 * time.Millisecond
	cluster := startShowAtCue5(t, interval)
	for range 2 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.World.Cluster.Hubs[0].APIURL()+"/v1/playback/go", nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header = http.Header{"Authorization": {"Bearer " + cluster.World.APIToken}, "Request-Age-Ms": {"4294967295"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		time.Sleep(2 * interval)
	}
	expectCurrentCue(t, cluster, "7")
}

func TestConsoleThatIsBehindResumesWithoutFiringACue(t *testing.T) {
	cluster, page := openConsoleAtCue5(t, 0)
	page.click("#stop")
	page.waitForText("#cue-timing", "Stopped")
	page.pressTwiceWithoutUpdate("go")
	page.expectWarnings("GO had already taken effect")
	newCommandRunner(t, cluster)(0, "changed nothing", "show resume")
	expectCurrentCue(t, cluster, "5")
}
