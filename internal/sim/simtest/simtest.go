// Package simtest starts real clusters of child processes for end-to-end tests.
//
// A test package that uses it calls [Main] from TestMain. The serinth binary is built once for the
// package, without the race detector, whose overhead would keep the cluster from running in real time.
package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/supervisor"
)

// SmallScenario is a cluster of three hubs, three aggregators and three gateways with 500 bands.
// A test may append top-level keys to it.
const SmallScenario = `name: test
venue: {diameter_m: 50, band_count: 500, gateway_count: 3}
bands: {report_interval: 500ms}
`

// Timeout limits every wait. It is generous, because the machine may be loaded.
const Timeout = 90 * time.Second

var binaryDirectory string

// Main runs a package's tests and then removes the binary.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "serinth-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	if err := os.RemoveAll(binaryDirectory); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(code)
}

var buildDefaultBinary = sync.OnceValues(func() (string, error) {
	if binaryDirectory == "" {
		return "", errors.New("TestMain must call simtest.Main")
	}
	return buildBinary(binaryDirectory)
})

func buildBinary(directory string, flags ...string) (string, error) {
	path := filepath.Join(directory, "serinth")
	arguments := append(append([]string{"build", "-buildvcs=false", "-o", path}, flags...), "github.com/serinth-live/serinth/cmd/serinth")
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// GetBinary returns the path of the serinth binary. With build flags, such as -overlay, it builds one for t alone.
func GetBinary(t testing.TB, buildFlags ...string) string {
	t.Helper()
	build := buildDefaultBinary
	if len(buildFlags) > 0 {
		build = func() (string, error) { return buildBinary(t.TempDir(), buildFlags...) }
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// WriteFile writes content to a temporary file with the given name and returns its path.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// Cluster is a running cluster with simulated bands, without a checker or an end.
// Use API to call it, World to read its addresses and token, and Inject to cause a fault.
type Cluster struct {
	*supervisor.Machine
	// Directory is the value of the operator commands' --dir.
	Directory string
}

// StartCluster starts the cluster of a scenario's text, and returns when its bands are synchronised.
// It fires the scenario's events but not its cues. The cluster stops with the test, which fails if a node crashed.
func StartCluster(t testing.TB, scenarioText string) *Cluster {
	t.Helper()
	s, built, err := scenario.Parse("scenario.yaml", []byte(scenarioText))
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	t.Cleanup(func() { printLogsIfFailed(t, directory) })
	machine, err := supervisor.Start(t.Context(), supervisor.Options{
		Scenario: s, Venue: built, Directory: directory, IsDemo: true, Executable: GetBinary(t),
		SetupTimeout: Timeout, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(machine.Close(), machine.GetCrashes()); err != nil {
			t.Error(err)
		}
	})
	return &Cluster{machine, directory}
}

func printLogsIfFailed(t testing.TB, directory string) {
	const maxSize = 2000
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log")) // The pattern is valid.
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil {
			t.Logf("end of %s:\n%s", filepath.Base(path), data[max(0, len(data)-maxSize):])
		}
	}
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a command that is killed when the test or the test binary ends.
func NewCommand(t testing.TB, binary string, arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), binary, arguments...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// RunCommand runs binary to its end. It may be called from any goroutine.
func RunCommand(t testing.TB, binary string, arguments ...string) Result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd := NewCommand(t, binary, arguments...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Errorf("start %s: %v", binary, err)
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after [Timeout].
func WaitUntil(t testing.TB, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	for err := check(ctx); err != nil; err = check(ctx) {
		if async.Sleep(ctx, 50*time.Millisecond) != nil {
			t.Fatalf("after %v: %v", Timeout, err)
		}
	}
}
