package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

func init() { registerCommand(newShowCommand) }

func newShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Load, preview and run a show"}
	cmd.AddCommand(newShowLoadCommand(), newShowListCommand(), newShowExportCommand(), newShowPreviewCommand())
	cmd.AddCommand(newPlaybackCommands()...)
	return cmd
}

// readShowFile returns a valid show and the file's bytes.
func readShowFile(path string) (*show.Show, []byte, error) {
	data, err := readLimitedFile(path, show.MaxShowFileSize)
	if err != nil {
		return nil, nil, exitError{exitCodeBadInput, err}
	}
	parsed, err := show.ParseShow(data)
	if err != nil {
		return nil, nil, exitError{exitCodeBadInput, fmt.Errorf("%s: %w", path, err)}
	}
	return parsed, data, nil
}

func readLimitedFile(path string, maxSize int64) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > maxSize {
		return nil, fmt.Errorf("%s has %d bytes, expected at most %d", path, info.Size(), maxSize)
	}
	return os.ReadFile(path)
}

// convertShowMedia converts the files that the show at showPath lists.
func convertShowMedia(cmd *cobra.Command, s *show.Show, showPath string, seatCount int) (map[string]*media.Clip, error) {
	clips := map[string]*media.Clip{}
	for name, path := range s.MediaFiles {
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(showPath), path)
		}
		var err error
		if clips[name], err = convertMediaFile(cmd, name, path, seatCount); err != nil {
			return nil, err
		}
	}
	return clips, nil
}

func newShowLoadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "load FILE", Short: "Upload a show's media and replace the cluster's show", Args: cobra.ExactArgs(1)}
	return newPlaybackCommand(cmd, func(api *client.Client, args []string) (client.Playback, error) {
		parsed, data, err := readShowFile(args[0])
		if err != nil {
			return client.Playback{}, err
		}
		if len(parsed.MediaFiles) > 0 {
			if err := uploadShowMedia(cmd, api, parsed, args[0]); err != nil {
				return client.Playback{}, err
			}
		}
		return api.PutShowFile(cmd.Context(), data)
	})
}

// uploadShowMedia uploads nothing unless the show fits the cluster's venue and every file converts.
func uploadShowMedia(cmd *cobra.Command, api *client.Client, s *show.Show, showPath string) error {
	encoded, err := api.GetEncodedVenue(cmd.Context())
	if err != nil {
		return err
	}
	v, err := venue.Decode(encoded)
	if err != nil {
		return err
	}
	if err := s.CheckVenue(v); err != nil {
		return exitError{exitCodeBadInput, fmt.Errorf("%s: %w", showPath, err)}
	}
	clips, err := convertShowMedia(cmd, s, showPath, len(v.Seats))
	if err != nil {
		return err
	}
	for name, clip := range clips {
		if _, err := uploadClip(cmd, api, name, clip); err != nil {
			return err
		}
	}
	return nil
}

func newShowListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Print the cue list", Args: cobra.NoArgs}
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		loaded, err := api.GetShow(cmd.Context())
		return loaded, func(w io.Writer) {
			fmt.Fprintln(w, "NUMBER\tLABEL\tEFFECTS\tFADE\tTHEN")
			for _, cue := range loaded.Cues {
				effects := strings.Fields(cue.Effect)
				for _, layer := range cue.Layers {
					effects = append(effects, layer.Effect)
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%g s\t%s\n", quoteIfUnprintable(cue.Number), quoteIfUnprintable(cue.Label),
					strings.Join(effects, ", "), cue.FadeSeconds, describeContinuation(cue))
			}
		}, err
	})
}

func describeContinuation(cue client.ShowCue) string {
	text := "GO"
	if cue.FollowSeconds != nil {
		text = fmt.Sprintf("follow %g s", *cue.FollowSeconds)
	} else if cue.AutoContinueSeconds != nil {
		text = fmt.Sprintf("auto-continue %g s", *cue.AutoContinueSeconds)
	}
	if cue.Next != "" {
		text += " to cue " + quoteIfUnprintable(cue.Next)
	}
	return text
}

func newShowExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export", Short: "Print the cluster's show as YAML", Args: cobra.NoArgs}
	newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		data, err := api.GetShowFile(cmd.Context())
		if err == nil {
			_, err = cmd.OutOrStdout().Write(data)
		}
		return nil, nil, err
	})
	cobra.CheckErr(cmd.Flags().MarkHidden("json"))
	return cmd
}
