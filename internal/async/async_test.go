package async

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cause, start := errors.New("cause"), time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3*time.Second, cause)
		defer cancel()
		if err := Sleep(ctx, 2*time.Second); err != nil || time.Since(start) != 2*time.Second {
			t.Errorf("error %v after %v, expected none after 2s", err, time.Since(start))
		}
		if err := Sleep(ctx, 2*time.Second); !errors.Is(err, cause) || time.Since(start) != 3*time.Second {
			t.Errorf("error %v after %v, expected the cause after 3s", err, time.Since(start))
		}
	})
}

func TestSignalMergesNotifications(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		signal := NewSignal()
		signal.Notify()
		signal.Notify()
		if first, second := signal.Wait(ctx), signal.Wait(ctx); !first || second {
			t.Errorf("two waits gave %t and %t, expected true and false", first, second)
		}
	})
}

func TestWorkerSetFollowsItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := make(chan string, 16)
		set := NewWorkerSet(func(ctx context.Context, key string) {
			events <- "start " + key
			<-ctx.Done()
			events <- "stop " + key
		})
		expectEvents := func(expected ...string) {
			t.Helper()
			var actual []string
			for synctest.Wait(); len(events) > 0; {
				actual = append(actual, <-events)
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Errorf("events = %q, expected %q", actual, expected)
			}
		}
		set.SetKeys(t.Context(), []string{"a", "b"})
		expectEvents("start a", "start b")
		set.SetKeys(t.Context(), []string{"b", "c"})
		expectEvents("start c", "stop a")
		set.SetKeys(t.Context(), []string{"a", "b", "c"})
		expectEvents("start a")
		set.Close()
		expectEvents("stop a", "stop b", "stop c")
	})
}
