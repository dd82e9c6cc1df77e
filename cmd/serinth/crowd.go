package main

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/world"
)

func init() { registerCommand(newCrowdCommand) }

func newCrowdCommand() *cobra.Command {
	var configPath, manifestPath string
	cmd := &cobra.Command{
		Use:   "crowd --config DIR --sim FILE",
		Short: "Simulate the bands and the radio medium of one region (started by sim and demo)",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if configPath == "" || manifestPath == "" {
				return exitError{exitCodeBadInput, errors.New("--config and --sim are required")}
			}
			node, err := config.Load(configPath)
			if err != nil {
				return exitError{exitCodeBadInput, err}
			}
			ctx, w, err := world.Join(cmd.Context(), manifestPath, string(node.Name))
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)).With("node", node.Name)
			return crowd.Run(ctx, crowd.Options{World: w, Node: node, Logger: logger})
		},
	}
	cmd.Flags().StringVar(&configPath, "config", "", "the node's directory, or its node.yaml")
	cmd.Flags().StringVar(&manifestPath, "sim", "", "the manifest that the run's supervisor wrote")
	return cmd
}
