package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/internal/sim/matrix"
)

func newSimMatrixCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "matrix --dir DIR", Short: "Write a scenario for every action on every kind of target", Args: cobra.NoArgs}
	directory := cmd.Flags().String("dir", "", "output directory")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := os.MkdirAll(*directory, 0o755); err != nil {
			return exitError{exitCodeBadInput, err}
		}
		scenarios, err := matrix.ListScenarios()
		if err != nil {
			return err
		}
		for _, s := range scenarios {
			text, err := s.Encode()
			if err != nil {
				return err
			}
			if err := os.WriteFile(filepath.Join(*directory, s.Name+".yaml"), text, 0o644); err != nil {
				return err
			}
		}
		cmd.PrintErrf("Wrote %d scenarios to %s.\n", len(scenarios), *directory)
		return nil
	}
	return cmd
}

func newSimTableCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "table DIR...",
		Short: "Tabulate the runs under DIR against the limits for a single fault",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			summaries, err := matrix.ReadSummaries(args)
			if err != nil {
				return exitError{exitCodeBadInput, err}
			}
			missCount, err := matrix.WriteTable(cmd.OutOrStdout(), summaries)
			if err == nil && missCount > 0 {
				err = fmt.Errorf("%d of %d runs missed a limit", missCount, len(summaries))
			}
			return err
		},
	}
}
