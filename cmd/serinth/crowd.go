package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/world"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newNodeCommand(config.RoleCrowd, "Simulate the bands and the radio medium of one region (started by sim and demo)", runCrowd)
	})
}

func runCrowd(ctx context.Context, env *platform.Environment, w *world.World) error {
	if w == nil {
		return exitError{exitCodeBadInput, errors.New("a crowd exists only in a simulated run, and requires --sim")}
	}
	return crowd.Run(ctx, crowd.Options{World: w, Node: env.Config, Logger: env.Logger})
}
