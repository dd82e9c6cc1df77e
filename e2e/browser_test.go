package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/serinth-live/serinth/internal/sim/simtest"
)

// browserPage is a page in a Chromium of its own. An uncaught exception or a blocked resource fails the test.
type browserPage struct {
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
}

// findChromium returns the browser's path. Without one it skips the test, or fails it in CI.
func findChromium(t *testing.T) string {
	t.Helper()
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatal("chromium is not on PATH")
	}
	t.Skip("chromium is not on PATH")
	return ""
}

func openPage(t *testing.T, url string) *browserPage {
	t.Helper()
	p := &browserPage{t: t, downloadDirectory: t.TempDir()}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)), chromedp.WindowSize(1024, 640),
		chromedp.WSURLReadTimeout(simtest.Timeout), chromedp.DisableGPU, chromedp.Flag("disable-component-update", true))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	p.ctx, _ = chromedp.NewContext(allocator) // It ends with the browser.
	messages := chromedp.Console(p.ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("%s:%d: %s", message.URL, message.Line+1, message.Text)
			}
		}
	})
	t.Cleanup(func() {
		if t.Failed() {
			text, _ := evaluate[string](p, `() => document.body.innerText`)
			t.Logf("text of the page:\n%s", text)
		}
		stopBrowser()
		reader.Wait()
	})
	p.run(chromedp.Navigate(url))
	if _, err := chromedp.CallBrowser(p.ctx, browser.SetDownloadBehavior,
		browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: p.downloadDirectory}); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *browserPage) run(action chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, simtest.Timeout)
	defer cancel()
	if err := chromedp.Do(ctx, action); err != nil {
		p.t.Fatal(err)
	}
}

// evaluate calls a JavaScript function in the page.
func evaluate[T any](p *browserPage, function string, arguments ...any) (result T, err error) {
	encoded, err := json.Marshal(append([]any{}, arguments...))
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(p.ctx, simtest.Timeout)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[T](fmt.Sprintf("(%s)(...%s)", function, encoded)))
}

// waitUntil calls a JavaScript function in the page until it returns true.
func (p *browserPage) waitUntil(function string, arguments ...any) {
	p.t.Helper()
	simtest.WaitUntil(p.t, func(context.Context) error {
		if isDone, err := evaluate[bool](p, function, arguments...); err != nil || isDone {
			return err
		}
		return fmt.Errorf("%s is false for %q", function, arguments)
	})
}

// waitForText waits until a visible element that matches selector contains text.
func (p *browserPage) waitForText(selector, text string) {
	p.t.Helper()
	p.waitUntil(`(selector, text) => [...document.querySelectorAll(selector)].some((e) => e.checkVisibility() && e.textContent.includes(text))`, selector, text)
}

// click clicks each element in turn, once it is visible and ready. It does not use coordinates, which a banner could shift.
func (p *browserPage) click(selectors ...string) {
	p.t.Helper()
	for _, selector := range selectors {
		p.waitUntil(`(selector) => {
			const element = document.querySelector(selector);
			const isReady = Boolean(element?.checkVisibility() && !element.disabled && !element.closest("[aria-busy]"));
			if (isReady) element.click();
			return isReady;
		}`, selector)
	}
}

// fill sets the value of a field, once it is visible and can hold value.
func (p *browserPage) fill(selector, value string) {
	p.t.Helper()
	p.waitUntil(`(selector, value) => {
		const field = document.querySelector(selector);
		if (!field?.checkVisibility()) return false;
		field.value = value;
		if (field.value !== value) return false;
		for (const type of ["input", "change"]) field.dispatchEvent(new Event(type, { bubbles: true }));
		return true;
	}`, selector, value)
}

func (p *browserPage) chooseFile(selector, name, content string) {
	p.t.Helper()
	p.run(chromedp.SetUploadFiles(chromedp.CSS(selector), []string{simtest.WriteFile(p.t, name, content)}))
}

// download clicks an element and returns the content of the file that the browser saves.
func (p *browserPage) download(selector, name string) (content string) {
	p.t.Helper()
	p.click(selector)
	simtest.WaitUntil(p.t, func(context.Context) error {
		data, err := os.ReadFile(filepath.Join(p.downloadDirectory, name))
		if content = string(data); err == nil && !strings.HasSuffix(content, "\n") {
			return fmt.Errorf("%s has %d bytes and no complete line", name, len(data))
		}
		return err
	})
	return content
}

// waitForPicture waits until most of the console's seats have the given colour. An unlit channel is drawn as nearly 0.
func (p *browserPage) waitForPicture(rgb []byte) {
	p.t.Helper()
	p.waitUntil(`(expected) => {
		const canvas = document.getElementById("picture");
		const pixels = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data;
		let [drawnCount, matchCount] = [0, 0];
		for (let index = 0; index < pixels.length; index += 4 * 13) { // A sample is enough.
			if (pixels[index + 3] === 0) continue;
			drawnCount++;
			if (expected.every((channel, offset) => Math.abs(pixels[index + offset] - channel) < 40)) matchCount++;
		}
		return matchCount > 0.9 * drawnCount;
	}`, []int{int(rgb[0]), int(rgb[1]), int(rgb[2])})
}

// recordShakes starts to record every total that the page shows. The returned function waits for a rise and checks that none fell.
func (p *browserPage) recordShakes() (check func()) {
	p.t.Helper()
	p.waitUntil(`() => {
		const element = document.getElementById("shakes");
		const read = () => Number(element.textContent.replace(/\D/g, ""));
		if (read() === 0) return false;
		window.shownShakes = [read()];
		new MutationObserver(() => window.shownShakes.push(read())).observe(element, { childList: true });
		return true;
	}`)
	return func() {
		p.t.Helper()
		before, err := evaluate[int](p, `() => window.shownShakes.at(-1)`)
		if err != nil {
			p.t.Fatal(err)
		}
		p.waitUntil(`(before) => window.shownShakes.at(-1) > before`, before)
		if shown, err := evaluate[[]int](p, `() => window.shownShakes`); err != nil || !slices.IsSorted(shown) {
			p.t.Errorf("the page showed the totals %v, error %v; expected none to fall", shown, err)
		}
	}
}

// recordWarnings starts to record the notices of severity warning, which the page removes after a few seconds.
func (p *browserPage) recordWarnings() {
	p.t.Helper()
	p.waitUntil(`() => {
		window.shownWarnings = [];
		new MutationObserver((changes) => {
			const added = changes.flatMap((change) => [...change.addedNodes]);
			window.shownWarnings.push(...added.filter((notice) => notice.matches(".warning")).map((notice) => notice.textContent));
		}).observe(document.getElementById("notices"), { childList: true });
		return true;
	}`)
}

// expectWarnings waits until the recorded warnings are exactly those that start with prefixes.
func (p *browserPage) expectWarnings(prefixes ...string) {
	p.t.Helper()
	simtest.WaitUntil(p.t, func(context.Context) error {
		shown, err := evaluate[[]string](p, `() => window.shownWarnings`)
		if err == nil && !slices.EqualFunc(shown, prefixes, strings.HasPrefix) {
			return fmt.Errorf("the page showed the warnings %q, expected %q", shown, prefixes)
		}
		return err
	})
}
