package main

import (
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
)

func init() { registerCommand(newBandsCommand) }

func newBandsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bands", Short: "Bind bands to seats, provision them, and put them to sleep"}
	cmd.AddCommand(
		newBindCommand(), newBindingImportCommand(), newPendingCommand(), newKeysCommand(), newReadinessCommand(),
		newBindingCommand("show BAND", "Print a band's seat", 1, func(cmd *cobra.Command, api *client.Client, bandIDs []uint32) (client.Binding, error) {
			return api.GetBinding(cmd.Context(), bandIDs[0])
		}),
		newBindingCommand("unbind BAND", "Retire a band", 1, func(cmd *cobra.Command, api *client.Client, bandIDs []uint32) (client.Binding, error) {
			return api.UnbindBand(cmd.Context(), bandIDs[0])
		}),
		newBindingCommand("swap OLD_BAND NEW_BAND", "Give a new band an old one's seat, and retire the old one", 2,
			func(cmd *cobra.Command, api *client.Client, bandIDs []uint32) (client.Binding, error) {
				return api.SwapBand(cmd.Context(), bandIDs[0], bandIDs[1])
			}),
		newCSVCommand(&cobra.Command{Use: "export", Short: "Print every seated band as CSV", Args: cobra.NoArgs},
			func(cmd *cobra.Command, api *client.Client, _ []string) ([]byte, error) {
				return api.ExportBindings(cmd.Context())
			}),
		newOperatorCommand(&cobra.Command{Use: "resend", Short: "Broadcast every seated band's address", Args: cobra.NoArgs},
			func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
				return struct{}{}, func(w io.Writer) { fmt.Fprintln(w, "Every seated band is pending.") }, api.ResendAddresses(cmd.Context())
			}),
		newModeCommand("sleep", "Make all bands go dark and report rarely", client.ModeSleep),
		newModeCommand("wake", "Make all bands play the show", client.ModeShow),
		newModeCommand("end", "End the show: all bands go dark and send their final reports", client.ModeEnded),
	)
	return cmd
}

func parseBandIDs(args []string) ([]uint32, error) {
	bandIDs := make([]uint32, len(args))
	for index, arg := range args {
		bandID, err := strconv.ParseUint(arg, 10, 32)
		if err != nil || bandID == 0 {
			return nil, exitError{exitCodeBadInput, fmt.Errorf("band ID is %q, expected 1 to 4294967295", arg)}
		}
		bandIDs[index] = uint32(bandID)
	}
	return bandIDs, nil
}

func printBindings(w io.Writer, bindings ...client.Binding) {
	fmt.Fprintln(w, "BAND\tSECTION\tROW\tSEAT\tRETIRED\tPENDING")
	for _, b := range bindings {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%t\t%t\n", b.BandID, quoteIfUnprintable(b.Section), quoteIfUnprintable(b.Row), quoteIfUnprintable(b.Seat), b.IsRetired, b.IsPending)
	}
}

// newBindingCommand returns a command whose arguments are bandCount band IDs.
func newBindingCommand(use, short string, bandCount int, call func(*cobra.Command, *client.Client, []uint32) (client.Binding, error)) *cobra.Command {
	return newOperatorCommand(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(bandCount)},
		func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
			bandIDs, err := parseBandIDs(args)
			if err != nil {
				return nil, nil, err
			}
			binding, err := call(cmd, api, bandIDs)
			return binding, func(w io.Writer) { printBindings(w, binding) }, err
		})
}

func newBindCommand() *cobra.Command {
	var request client.BindRequest
	cmd := newBindingCommand("bind BAND --section NAME [--row ROW --seat SEAT]", "Put a band in a seat or a standing zone", 1,
		func(cmd *cobra.Command, api *client.Client, bandIDs []uint32) (client.Binding, error) {
			return api.BindBand(cmd.Context(), bandIDs[0], request)
		})
	cmd.Flags().StringVar(&request.Section, "section", "", "section, or the standing zone")
	cmd.Flags().StringVar(&request.Row, "row", "", "row")
	cmd.Flags().StringVar(&request.Seat, "seat", "", "seat")
	cmd.Flags().BoolVar(&request.IsReplacing, "replace", false, "retire the seat's band, if it has one")
	cobra.CheckErr(cmd.MarkFlagRequired("section"))
	return cmd
}

func newBindingImportCommand() *cobra.Command {
	var request client.BindingImport
	cmd := &cobra.Command{Use: "import FILE", Short: "Bind the bands of a CSV file with the columns band_id, section, row and seat", Args: cobra.ExactArgs(1)}
	cmd.Flags().BoolVar(&request.IsExclusive, "replace-all", false, "also retire every band that the file omits")
	cmd.Flags().StringVar(&request.Encoding, "encoding", "", "character encoding of a file without a byte-order mark (default utf-8)")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		var err error
		if request.CSV, err = os.ReadFile(args[0]); err != nil {
			return nil, nil, exitError{exitCodeBadInput, err}
		}
		result, err := api.ImportBindings(cmd.Context(), request)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", args[0], err)
		}
		return result, func(w io.Writer) { fmt.Fprintf(w, "Bound %d bands.\n", result.BoundCount) }, nil
	})
}

func newPendingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "pending", Short: "List the bands that have not reported their newest address", Args: cobra.NoArgs}
	limit := cmd.Flags().Int("limit", 100, "number of bands to list")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		pending, err := api.GetPendingBindings(cmd.Context(), *limit)
		return pending, func(w io.Writer) {
			if fmt.Fprintf(w, "%d bands are pending.\n", pending.Count); len(pending.Bindings) > 0 {
				printBindings(w, pending.Bindings...)
			}
		}, err
	})
}

func newReadinessCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "readiness", Short: "Count the seated bands that are ready, and list the sections with any that are not", Args: cobra.NoArgs}
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		survey, err := api.GetSurvey(cmd.Context())
		return survey, func(w io.Writer) {
			printRow := func(name string, c client.SurveyCounts) {
				fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d%%\n", name, c.Seats, c.Bound, c.Ready, c.Bound-c.Seen, c.Silent, c.LowBattery, c.Pending, c.PlayedPercent)
			}
			fmt.Fprintln(w, "SECTION\tSEATS\tBOUND\tREADY\tNEVER SEEN\tSILENT\tLOW BATTERY\tOLD ADDRESS\tPLAYED")
			for _, section := range survey.Sections {
				if section.Ready < section.Bound {
					printRow(quoteIfUnprintable(section.Section), section.SurveyCounts)
				}
			}
			printRow("(all)", survey.Total)
		}, err
	})
}

func newKeysCommand() *cobra.Command {
	return newCSVCommand(&cobra.Command{Use: "keys [BAND...]", Short: "Print the secret keys and addresses of the named bands, or of all seated ones, as CSV"},
		func(cmd *cobra.Command, api *client.Client, args []string) ([]byte, error) {
			bandIDs, err := parseBandIDs(args)
			if err != nil {
				return nil, err
			}
			return api.ExportBandKeys(cmd.Context(), bandIDs)
		})
}

func newModeCommand(use, short string, mode client.Mode) *cobra.Command {
	return newOperatorCommand(&cobra.Command{Use: use, Short: short, Args: cobra.NoArgs},
		func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
			return client.ModeSetting{Mode: mode}, func(w io.Writer) { fmt.Fprintf(w, "The mode is %s.\n", mode) }, api.SetMode(cmd.Context(), mode)
		})
}
