package control_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/control/controltest"
	"github.com/serinth-live/serinth/radio"
)

// counter is a section whose command adds a number and returns the sum.
type counter struct {
	machine *control.Machine
	sum     *control.Section[int]
	add     *control.Command[int, int]
}

// Arguments of counter.add that are not simply added.
const (
	conflictingNumber = -1
	clockedNumber     = -2
	issueTimeNumber   = -3
)

func newCounter(machine *control.Machine) *counter {
	c := &counter{machine: machine, sum: control.NewSection(machine, "counter", 0)}
	c.add = control.NewCommand(c.sum, "add", func(sum, number int, meta control.Meta) (int, int, error) {
		switch {
		case number == conflictingNumber && sum == 0:
			return 99, 0, fmt.Errorf("sum is 0: %w", control.ErrConflict)
		case number == clockedNumber && meta.Epoch == 0:
			return 99, 0, fmt.Errorf("no clock: %w", control.ErrTryAgain)
		case number == clockedNumber:
			number = int(meta.ReceivedAt)
		case number == issueTimeNumber:
			number = int(meta.IssuedAt)
		}
		return sum + number, sum + number, nil
	})
	return c
}

func (c *counter) expectResult(t *testing.T, key string, number, expected int) {
	t.Helper()
	if sum, err := c.add.Submit(t.Context(), key, number); err != nil || sum != expected {
		t.Fatalf("adding %d with key %q gave %d and error %v, expected %d", number, key, sum, err, expected)
	}
}

// copyBySnapshot returns a new machine that is restored from c.
func (c *counter) copyBySnapshot(t *testing.T) *counter {
	t.Helper()
	data, err := c.machine.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	restored := newCounter(controltest.NewMachine(t))
	if err := restored.machine.Restore(data); err != nil {
		t.Fatal(err)
	}
	return restored
}

func TestRepeatedKeyReturnsFirstResult(t *testing.T) {
	c := newCounter(controltest.NewMachine(t))
	c.expectResult(t, "a", 1, 1)
	c.expectResult(t, "b", 10, 11)
	c.expectResult(t, "", 100, 111)
	c.expectResult(t, "", 100, 211)
	for _, c := range []*counter{c, c.copyBySnapshot(t)} {
		c.expectResult(t, "a", 1, 1)
		if _, err := c.add.Submit(t.Context(), "a", 2); err == nil || err.Error() != control.ErrKeyReused.Error() {
			t.Errorf("key with another argument gave error %v, expected ErrKeyReused", err)
		}
		if sum := c.sum.Get(); sum != 211 {
			t.Errorf("sum is %d, expected 211", sum)
		}
	}
}

func TestConcurrentCopiesApplyOnce(t *testing.T) {
	c := newCounter(controltest.NewMachine(t))
	var callers sync.WaitGroup
	results := make([]int, 200)
	for index := range results {
		callers.Go(func() {
			var err error
			if results[index], err = c.add.Submit(t.Context(), fmt.Sprint(index/4), 1); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if distinct := slices.Compact(results); len(distinct) != 50 || c.sum.Get() != 50 {
		t.Errorf("50 keys gave sum %d and results %v", c.sum.Get(), distinct)
	}
}

// A client that was told of a rejection must not find that a delayed copy succeeded.
func TestRejectionIsFinal(t *testing.T) {
	c := newCounter(controltest.NewMachine(t))
	if _, err := c.add.Submit(t.Context(), "a", conflictingNumber); !errors.Is(err, control.ErrConflict) {
		t.Fatalf("got error %v, expected ErrConflict", err)
	}
	c.expectResult(t, "b", 5, 5)
	for _, c := range []*counter{c, c.copyBySnapshot(t)} {
		if _, err := c.add.Submit(t.Context(), "a", conflictingNumber); !errors.Is(err, control.ErrConflict) || c.sum.Get() != 5 {
			t.Errorf("repeated command gave error %v and sum %d, expected ErrConflict and 5", err, c.sum.Get())
		}
	}
}

func TestDeferredCommandIsProposedAgain(t *testing.T) {
	c := newCounter(controltest.NewMachine(t))
	var readCount atomic.Uint32
	c.machine.SetClock(func() (radio.VenueTime, uint32) { return 42, readCount.Add(1) / 3 }) // The second read stamps the first proposal.
	c.expectResult(t, "a", clockedNumber, 42)
}

func TestTimeoutNamesItsCause(t *testing.T) {
	c := newCounter(controltest.NewMachine(t))
	c.machine.SetLeader("")
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := c.add.Submit(ctx, "a", 1); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "no known leader") {
		t.Errorf("got error %v, expected a timeout for lack of a leader", err)
	}
}

func TestInternalCommandsDoNotEvictOperatorKeys(t *testing.T) {
	machine := controltest.NewMachine(t)
	c := newCounter(machine)
	c.expectResult(t, "a", 1, 1)
	for index := range control.MaxIdempotencyKeyCount + 1 {
		machine.Apply(uint64(index+2), fmt.Appendf(nil, `{"format_version":1,"kind":"counter/add","key":"%d","is_internal":true,"argument":1}`, index))
	}
	c.expectResult(t, "a", 1, 1)
	if sum := c.sum.Get(); sum != control.MaxIdempotencyKeyCount+2 {
		t.Errorf("sum is %d, expected %d", sum, control.MaxIdempotencyKeyCount+2)
	}
}

func TestUnreadableEntryStopsMachine(t *testing.T) {
	for data, expected := range map[string]string{
		`{"format_version":3,"kind":"counter/add","argument":1}`: "format_version is 3",
		`{"kind":"counter/add","argument":1}`:                    "format_version is 0",
		`{"format_version":1,"kind":"counter/subtract"}`:         `"counter/subtract" is unknown`,
		`{`: "unexpected end",
	} {
		c := newCounter(controltest.NewMachine(t))
		c.machine.Apply(1, []byte(data))
		c.machine.Apply(2, []byte(`{"format_version":1,"kind":"counter/add","argument":1}`))
		_, snapshotErr := c.machine.Snapshot()
		for _, err := range []error{c.machine.Run(t.Context()), snapshotErr, c.machine.ReadBarrier(t.Context())} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("entry %s gave error %v, expected %q", data, err, expected)
			}
		}
		if c.sum.Get() != 0 || c.machine.IsCaughtUp() {
			t.Errorf("machine continued after entry %s", data)
		}
	}
}

func TestRunWhileLeaderFollowsLeadership(t *testing.T) {
	machine := controltest.NewMachine(t)
	events := make(chan string)
	go machine.RunWhileLeader(t.Context(), func(ctx context.Context) {
		events <- "started"
		<-ctx.Done()
		events <- "stopped"
	})
	for range 2 {
		machine.SetLeader("hub/0")
		started := <-events
		machine.SetLeader("hub/1")
		if stopped := <-events; started != "started" || stopped != "stopped" {
			t.Fatalf("got events %s and %s", started, stopped)
		}
	}
}

func FuzzRestore(f *testing.F) {
	c := newCounter(controltest.NewMachine(f))
	if _, err := c.add.Submit(f.Context(), "a", 7); err != nil {
		f.Fatal(err)
	}
	valid, err := c.machine.Snapshot()
	if err != nil {
		f.Fatal(err)
	}
	for _, seed := range []string{string(valid), string(valid[:len(valid)/2]), `{"format_version":3}`, `{"format_version":1,"outcomes":[null]}`,
		`{"format_version":1,"sections":{"other":1}}`, `{"format_version":1,"sections":{"counter":3,"event":"x"}}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := c.machine.Restore(valid); err != nil {
			t.Fatal(err)
		}
		restoreErr := c.machine.Restore(data)
		after, err := c.machine.Snapshot()
		if err != nil || c.machine.Restore(after) != nil {
			t.Fatalf("state after Restore does not survive a snapshot: %v", err)
		}
		if restoreErr != nil && string(after) != string(valid) {
			t.Fatalf("failed Restore changed the state to %s", after)
		}
	})
}

func TestLargeResultsKeepStateBounded(t *testing.T) {
	machine := controltest.NewMachine(t)
	echo := control.NewCommand(control.NewSection(machine, "echo", 0), "echo", func(count, size int, _ control.Meta) (int, string, error) {
		return count + 1, strings.Repeat("x", size), nil
	})
	for index := range 24 {
		if _, err := echo.Submit(t.Context(), fmt.Sprint(index), 1<<20); err != nil {
			t.Fatal(err)
		}
	}
	if data, err := machine.Snapshot(); err != nil || len(data) < 15<<20 || len(data) > 17<<20 {
		t.Errorf("snapshot has %d bytes and error %v after 24 MiB of results, expected about 16 MiB", len(data), err)
	}
}
