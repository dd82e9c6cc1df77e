package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
)

func init() {
	registerCommand(newTotalsCommand)
	registerCommand(newLeaderboardCommand)
}

func addEventFlag(cmd *cobra.Command) *uint32 {
	return cmd.Flags().Uint32("event", client.CurrentEvent, "event number (default: the current event)")
}

func newTotalsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "totals", Short: "Print an event's totals", Args: cobra.NoArgs}
	event := addEventFlag(cmd)
	showsSections := cmd.Flags().Bool("sections", false, "also print each section's totals")
	cmd.AddCommand(newExportCommand())
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		totals, err := api.GetTotals(cmd.Context(), *event)
		return totals, func(w io.Writer) {
			fmt.Fprintf(w, "Event\t%d\nShakes\t%d\nReports\t%d\nDropped copies\t%d\nRefused copies\t%d\nBands seen\t%d\nWorn\t%d\nLow battery\t%d\n",
				totals.Event, totals.Shakes, totals.Reports, totals.Dropped, totals.Refused, totals.BandsSeen, totals.Worn, totals.LowBattery)
			if *showsSections {
				fmt.Fprintln(w, "\nSECTION\tSHAKES\tREPORTS")
				for _, section := range totals.Sections {
					fmt.Fprintf(w, "%s\t%d\t%d\n", quoteIfUnprintable(section.Section), section.Shakes, section.Reports)
				}
			}
		}, err
	})
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export", Short: "Print every band's totals as CSV", Args: cobra.NoArgs}
	event := addEventFlag(cmd)
	sections := cmd.Flags().StringArray("section", nil, "export only this section; may be repeated")
	return newCSVCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) ([]byte, error) {
		return api.ExportBands(cmd.Context(), *event, *sections)
	})
}

func newLeaderboardCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "leaderboard", Short: "Print the bands with the most shakes", Args: cobra.NoArgs}
	event := addEventFlag(cmd)
	limit := cmd.Flags().Int("limit", 10, "number of bands")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		leaderboard, err := api.GetLeaderboard(cmd.Context(), *event, *limit)
		return leaderboard, func(w io.Writer) { printLeaders(w, leaderboard.Entries) }, err
	})
}

func printLeaders(w io.Writer, entries []client.LeaderboardEntry) {
	fmt.Fprintln(w, "RANK\tSHAKES\tBAND\tSECTION\tROW\tSEAT")
	for index, entry := range entries {
		fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%s\t%s\n", index+1, entry.Shakes, entry.BandID,
			quoteIfUnprintable(entry.Section), quoteIfUnprintable(entry.Row), quoteIfUnprintable(entry.Seat))
	}
}
