package main

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

const parentPollInterval = 200 * time.Millisecond

// endWithGoRun returns a context that also ends when the parent process does, if that is the go command.
// "go run" passes no SIGTERM or SIGKILL on, so killing it would leave a whole cluster running.
// Any other parent may exit first on purpose, as a shell does after starting a background job.
func endWithGoRun(ctx context.Context) context.Context {
	parentID := os.Getppid()
	parent, err := procfs.NewProc(parentID)
	if err != nil {
		return ctx
	}
	if name, err := parent.Comm(); err != nil || name != "go" {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for os.Getppid() == parentID && ctx.Err() == nil {
			time.Sleep(parentPollInterval)
		}
	}()
	return ctx
}
