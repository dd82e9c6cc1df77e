package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/internal/downlink/preview"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

var previewWriters = map[string]func(*preview.Preview, io.Writer) error{
	".png": (*preview.Preview).WritePNG,
	".gif": (*preview.Preview).WriteGIF,
}

func newShowPreviewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "preview FILE OUTPUT",
		Short: "Render a show without a cluster: to a PNG with every cue, or to an animated GIF",
		Args:  cobra.ExactArgs(2),
	}
	var options preview.Options
	flags := cmd.Flags()
	seatsPath := flags.String("seats", "", "seat file (default: the built-in arena)")
	files := addVenueFlags(cmd)
	flags.StringVar(&options.FirstCue, "from", "", "number of the first cue (default: the show's first)")
	flags.StringVar(&options.LastCue, "to", "", "number of the last cue (default: the show's last)")
	flags.IntVar(&options.Size, "size", 400, "pixels across the venue")
	hold := flags.Duration("hold", 2*time.Second, "longest time that a cue is shown after its fade")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		write, isKnown := previewWriters[strings.ToLower(filepath.Ext(args[1]))]
		if !isKnown {
			return exitError{exitCodeBadInput, fmt.Errorf("OUTPUT is %q, expected a name that ends in .png or .gif", args[1])}
		}
		options.Hold = show.Seconds(hold.Seconds())
		p, err := newPreview(cmd, args[0], *seatsPath, files, options)
		var output bytes.Buffer
		if err == nil {
			err = write(p, &output)
		}
		if err != nil {
			return exitError{exitCodeBadInput, err}
		}
		return os.WriteFile(args[1], output.Bytes(), 0o644)
	}
	return cmd
}

func newPreview(cmd *cobra.Command, showPath, seatsPath string, files *venueFlags, options preview.Options) (*preview.Preview, error) {
	parsed, _, err := readShowFile(showPath)
	if err != nil {
		return nil, err
	}
	var v *venue.Venue
	if seatsPath == "" {
		v, err = venue.Generate(venue.ArenaLayout)
	} else {
		v, err = files.loadVenue(seatsPath)
	}
	if err != nil {
		return nil, err
	}
	clips, err := convertShowMedia(cmd, parsed, showPath, len(v.Seats))
	if err != nil {
		return nil, err
	}
	return preview.New(v, parsed, clips, options)
}
