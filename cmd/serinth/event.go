package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
)

func init() { registerCommand(newEventCommand) }

func newEventCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "event", Short: "Start and list events, such as a rehearsal or one night"}
	cmd.AddCommand(newEventStartCommand(), newEventListCommand(), newEventExportCommand())
	return cmd
}

// getOptionalArgument returns the only argument, or "" if there is none.
func getOptionalArgument(args []string) string { return cmp.Or(args...) }

func newEventStartCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "start [NAME]", Short: "Start counting from zero; earlier events keep their results", Args: cobra.MaximumNArgs(1)}
	key := cmd.Flags().String("key", "", "idempotency key: commands with the same key start one event (default: random)")
	expected := cmd.Flags().Uint32("after", 0, "refuse unless this event is the current one")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		event, err := api.StartEvent(cmd.Context(), *key, client.EventRequest{Name: getOptionalArgument(args), ExpectedCurrent: *expected})
		return event, func(w io.Writer) { fmt.Fprintf(w, "Event %d is counting.\n", event.Number) }, err
	})
}

func newEventListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Print the events", Args: cobra.NoArgs}
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		list, err := api.ListEvents(cmd.Context())
		return list, func(w io.Writer) {
			fmt.Fprintln(w, "EVENT\tSTATE\tNAME")
			for _, event := range list.Events {
				state := "ended"
				if event == list.Current {
					state = "counting"
				}
				fmt.Fprintf(w, "%d\t%s\t%s\n", event.Number, state, quoteIfUnprintable(event.Name))
			}
		}, err
	})
}

func newEventExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export", Short: "Print an event's section totals as CSV", Args: cobra.NoArgs}
	event := addEventFlag(cmd)
	return newCSVCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) ([]byte, error) {
		return api.ExportSections(cmd.Context(), *event)
	})
}
