package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/venue"
)

func init() { registerCommand(newVenueCommand) }

func newVenueCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "venue", Short: "Check, import and generate seat maps"}
	cmd.AddCommand(newVenueCheckCommand(), newVenueImportCommand(), newVenueGenerateCommand())
	return cmd
}

// venueFlags says how to read a venue's files.
type venueFlags struct {
	gatewaysPath string
	options      venue.ImportOptions
	stage        []float64
	radio        venue.RadioModel
}

func addVenueFlags(cmd *cobra.Command) *venueFlags {
	f := &venueFlags{radio: venue.DefaultRadioModel}
	flags := cmd.Flags()
	flags.StringVar(&f.gatewaysPath, "gateways", "", "gateway file")
	flags.StringVar(&f.options.Encoding, "encoding", "", "character encoding of a file without a byte-order mark (default utf-8)")
	flags.StringVar(&f.options.DecimalMark, "decimal-mark", "", `"." or "," (default: inferred from the values)`)
	flags.StringVar(&f.options.Unit, "unit", "", "m, cm, mm, ft or in (default: the unit in the header, else m)")
	flags.BoolVar(&f.options.FlipX, "flip-x", false, "negate x, before the rotation")
	flags.BoolVar(&f.options.FlipY, "flip-y", false, "negate y, before the rotation")
	flags.Float64Var(&f.options.RotationDegrees, "rotate", 0, "counterclockwise rotation about the origin, in degrees")
	flags.Float64SliceVar(&f.stage, "stage", nil, "X,Y of the stage in the seat file's coordinates (default: the centre)")
	flags.Float64Var(&f.radio.RangeM, "range", f.radio.RangeM, "radio range in metres")
	return f
}

func (f *venueFlags) loadVenue(seatsPath string) (*venue.Venue, error) {
	if len(f.stage) == 2 {
		f.options.Stage = (*[2]float64)(f.stage)
	} else if f.stage != nil {
		return nil, exitError{exitCodeBadInput, fmt.Errorf("--stage has %d values, expected X,Y", len(f.stage))}
	}
	if err := errors.Join(f.options.Validate(), f.radio.Validate()); err != nil {
		return nil, exitError{exitCodeBadInput, err}
	}
	v, err := venue.LoadFiles(seatsPath, f.gatewaysPath, f.options)
	if err != nil {
		return nil, exitError{exitCodeBadInput, err}
	}
	return v, nil
}

func newVenueCheckCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check SEATS_CSV", Short: "Validate a venue and predict its coverage", Args: cobra.ExactArgs(1)}
	files := addVenueFlags(cmd)
	isJSON := cmd.Flags().Bool("json", false, "print the result as one line of JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		v, err := files.loadVenue(args[0])
		if err != nil {
			return err
		}
		report := venue.NewReport(v, files.radio)
		if *isJSON {
			return printJSON(cmd, report)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		printVenueReport(table, report)
		return table.Flush()
	}
	return cmd
}

func printVenueReport(w io.Writer, report venue.Report) {
	bounds := report.BoundsM
	fmt.Fprintf(w, "Seats\t%d\nSections\t%d\nBounds\tx %g to %g m, y %g to %g m\nSeats without a band\t%d\n",
		report.SeatCount, report.SectionCount, bounds[0], bounds[2], bounds[1], bounds[3], report.UnboundCount)
	printFinding(w, "Duplicate positions", report.DuplicatePositions)
	if coverage := report.Coverage; coverage != nil {
		fmt.Fprintf(w, "Gateways\t%d, each the nearest to %d to %d seats\nGateways for each seat\tat least %d, mean %.1f\n",
			coverage.GatewayCount, slices.Min(coverage.NearestSeatCounts), slices.Max(coverage.NearestSeatCounts),
			coverage.MinGatewaysPerSeat, coverage.MeanGatewaysPerSeat)
		printFinding(w, "Seats with no gateway", coverage.Uncovered)
		printFinding(w, "Seats with one gateway", coverage.SingleGateway)
	}
}

func printFinding(w io.Writer, title string, finding venue.Finding) {
	fmt.Fprintf(w, "%s\t%d\n", title, finding.SeatCount)
	for _, seat := range finding.Examples {
		fmt.Fprintf(w, "\tsection %q, row %q, seat %q\n", seat.Section, seat.Row, seat.Seat)
	}
	if omittedCount := finding.SeatCount - len(finding.Examples); omittedCount > 0 {
		fmt.Fprintf(w, "\tand %d more\n", omittedCount)
	}
}

func newVenueImportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "import SEATS_CSV --gateways CSV", Short: "Replace the cluster's venue", Args: cobra.ExactArgs(1)}
	files := addVenueFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("gateways"))
	cmd.Flags().Float64Var(&files.radio.Loss, "loss", files.radio.Loss, "share of the packets lost on a good link")
	cmd.Flags().IntVar(&files.radio.DownlinkKbps, "downlink-kbps", files.radio.DownlinkKbps, "bit rate of a gateway's transmitters together")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		v, err := files.loadVenue(args[0])
		if err != nil {
			return nil, nil, err
		}
		// At a million seats the report takes a second, which the upload hides.
		getReport := sync.OnceValue(func() venue.Report { return venue.NewReport(v, files.radio) })
		go getReport()
		result, err := api.PutVenue(cmd.Context(), client.VenueRequest{Encoded: v.Encode(), Radio: client.RadioModel(files.radio)})
		return result, func(w io.Writer) {
			fmt.Fprintf(w, "Version\t%d\n", result.Version)
			printVenueReport(w, getReport())
		}, err
	})
}

func newVenueGenerateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "generate DIRECTORY", Short: "Write a built-in layout as seats.csv and gateways.csv", Args: cobra.ExactArgs(1)}
	layout := venue.ArenaLayout
	flags := cmd.Flags()
	flags.StringVar((*string)(&layout.Shape), "layout", string(layout.Shape), "bowl, horseshoe, field or irregular")
	flags.Float64Var(&layout.DiameterM, "diameter", layout.DiameterM, "diameter in metres")
	flags.IntVar(&layout.SeatCount, "seat-count", layout.SeatCount, "number of seats")
	flags.IntVar(&layout.GatewayCount, "gateway-count", layout.GatewayCount, "number of gateways")
	flags.Uint64Var(&layout.Seed, "seed", layout.Seed, "selects the band serials")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		v, err := venue.Generate(layout)
		if err != nil {
			return exitError{exitCodeBadInput, err}
		}
		if err := os.MkdirAll(args[0], 0o755); err != nil {
			return err
		}
		if err := writeNewFile(filepath.Join(args[0], "seats.csv"), v.WriteSeats); err != nil {
			return err
		}
		return writeNewFile(filepath.Join(args[0], "gateways.csv"), v.WriteGateways)
	}
	return cmd
}

// writeNewFile refuses to overwrite a file.
func writeNewFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
