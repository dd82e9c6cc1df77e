package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
)

func init() { registerCommand(newContestCommand) }

func newContestCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "contest", Short: "Run shake contests", Long: "Run shake contests. Without an ID, a command acts on the current event's last contest."}
	cmd.AddCommand(newContestOpenCommand(), newContestCloseCommand(), newContestListCommand(), newContestShowCommand(), newContestExportCommand())
	return cmd
}

func parseContestID(args []string) (uint32, error) {
	if len(args) == 0 {
		return client.LatestContest, nil
	}
	id, err := strconv.ParseUint(args[0], 10, 32)
	if err != nil || id == 0 {
		return 0, exitError{exitCodeBadInput, fmt.Errorf("contest ID is %q, expected a positive number", args[0])}
	}
	return uint32(id), nil
}

func newContestOpenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "open [NAME]", Short: "Open a contest", Example: `  serinth contest open "Encore" --duration 30s`, Args: cobra.MaximumNArgs(1)}
	key := cmd.Flags().String("key", "", "idempotency key: commands with the same key open one contest (default: random)")
	duration := cmd.Flags().Duration("duration", 0, "length of the window (default: until it is closed)")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		contest, err := api.OpenContest(cmd.Context(), *key, client.ContestRequest{Name: getOptionalArgument(args), DurationSeconds: duration.Seconds()})
		return contest, func(w io.Writer) { fmt.Fprintf(w, "Contest %d opens at frame %d.\n", contest.ID, contest.StartFrame) }, err
	})
}

func newContestCloseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "close [ID]", Short: "Close a contest's window", Args: cobra.MaximumNArgs(1)}
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		id, err := parseContestID(args)
		if err != nil {
			return nil, nil, err
		}
		contest, err := api.CloseContest(cmd.Context(), id)
		return contest, func(w io.Writer) { fmt.Fprintf(w, "Contest %d is closed.\n", contest.ID) }, err
	})
}

func newContestListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Print an event's contests", Args: cobra.NoArgs}
	event := addEventFlag(cmd)
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		list, err := api.ListContests(cmd.Context(), *event)
		return list, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tSTATE\tNAME")
			for _, contest := range list.Contests {
				fmt.Fprintf(w, "%d\t%s\t%s\n", contest.ID, contest.State, quoteIfUnprintable(contest.Name))
			}
		}, err
	})
}

func newContestShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show [ID]", Short: "Print a contest's best seats and sections", Args: cobra.MaximumNArgs(1)}
	limit := cmd.Flags().Int("limit", 10, "number of seats and of sections")
	isPerHead := cmd.Flags().Bool("per-head", false, "rank sections by shakes for each participant")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		id, err := parseContestID(args)
		if err != nil {
			return nil, nil, err
		}
		standing, err := api.GetContest(cmd.Context(), id, *limit)
		if *isPerHead {
			slices.SortStableFunc(standing.Sections, func(a, b client.ContestSection) int { return cmp.Compare(b.ShakesPerHead, a.ShakesPerHead) })
		}
		return standing, func(w io.Writer) { printStanding(w, standing, *limit) }, err
	})
}

func printStanding(w io.Writer, standing client.ContestStanding, limit int) {
	fmt.Fprintf(w, "Contest\t%d %s\nState\t%s\nShakes\t%d\nExcluded shakes\t%d\nParticipants\t%d\n\n",
		standing.ID, quoteIfUnprintable(standing.Name), standing.State, standing.Shakes, standing.ExcludedShakes, standing.Participants)
	printLeaders(w, standing.Entries)
	fmt.Fprintln(w, "\nRANK\tSHAKES\tPER HEAD\tSECTION")
	for index, section := range standing.Sections[:min(limit, len(standing.Sections))] {
		fmt.Fprintf(w, "%d\t%d\t%.2f\t%s\n", index+1, section.Shakes, section.ShakesPerHead, quoteIfUnprintable(section.Section))
	}
}

func newContestExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export [ID]", Short: "Print every seat that has scored as CSV", Args: cobra.MaximumNArgs(1)}
	exportsSections := cmd.Flags().Bool("sections", false, "print the sections instead")
	return newCSVCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) ([]byte, error) {
		id, err := parseContestID(args)
		if err != nil {
			return nil, err
		} else if *exportsSections {
			return api.ExportContestSections(cmd.Context(), id)
		}
		return api.ExportContestSeats(cmd.Context(), id)
	})
}
