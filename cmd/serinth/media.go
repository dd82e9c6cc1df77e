package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/show"
)

const (
	uploadTimeout      = 5 * time.Minute
	uploadPollInterval = 250 * time.Millisecond
)

func init() { registerCommand(newMediaCommand) }

func newMediaCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "media", Short: "Upload, list and delete images, video and sequences"}
	cmd.AddCommand(newMediaUploadCommand(), newMediaListCommand(), newMediaDeleteCommand())
	return cmd
}

func newMediaUploadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "upload FILE", Short: "Convert a file here, and replicate it to the hubs", Args: cobra.ExactArgs(1)}
	name := cmd.Flags().String("name", "", "name for cues to use (default: the file's name without its extension)")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		v, err := api.GetVenue(cmd.Context())
		if err != nil {
			return nil, nil, err
		}
		name := cmp.Or(*name, strings.TrimSuffix(filepath.Base(args[0]), filepath.Ext(args[0])))
		clip, err := convertMediaFile(cmd, name, args[0], v.SeatCount)
		if err != nil {
			return nil, nil, err
		}
		item, err := uploadClip(cmd, api, name, clip)
		return item, func(w io.Writer) { fmt.Fprintf(w, "%s\t%s\n", item.Name, describeMedia(item)) }, err
	})
}

func convertMediaFile(cmd *cobra.Command, name, path string, seatCount int) (*media.Clip, error) {
	if err := show.ValidateMediaName(name); err != nil {
		return nil, exitError{exitCodeBadInput, err}
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, exitError{exitCodeBadInput, err}
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() > media.MaxFileSize {
		return nil, exitError{exitCodeBadInput, fmt.Errorf("%s has %d bytes, expected at most %d", path, info.Size(), media.MaxFileSize)}
	}
	bar := newProgressBar(cmd.ErrOrStderr())
	defer bar.clear()
	clip, err := media.Convert(cmd.Context(), file, media.Options{SeatCount: seatCount, ReportProgress: func(share float64) {
		bar.draw(name+": converting", share)
	}})
	if err != nil {
		return nil, exitError{exitCodeBadInput, fmt.Errorf("%s: %w", path, err)}
	}
	return clip, nil
}

// uploadClip skips a clip that the library already has under name.
func uploadClip(cmd *cobra.Command, api *client.Client, name string, clip *media.Clip) (client.Media, error) {
	library, err := api.ListMedia(cmd.Context())
	if err != nil {
		return client.Media{}, err
	}
	hash := control.Hash(sha256.Sum256(clip.GetBytes())).String()
	if index := slices.IndexFunc(library.Media, func(item client.Media) bool { return item.Name == name && item.Hash == hash }); index >= 0 {
		return library.Media[index], nil
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithTimeout(cmd.Context(), uploadTimeout)
	defer cancel()
	watcher.Go(func() { showUploadProgress(ctx, api, name, newProgressBar(cmd.ErrOrStderr())) })
	return api.PutMedia(ctx, name, clip.GetBytes())
}

func showUploadProgress(ctx context.Context, api *client.Client, name string, bar *progressBar) {
	defer bar.clear()
	bar.draw(name+": uploading", 0)
	for async.Sleep(ctx, uploadPollInterval) == nil {
		library, _ := api.ListMedia(ctx) // The upload itself reports any failure.
		for _, upload := range library.Uploads {
			if upload.Name == name {
				bar.draw(name+": "+strings.Replace(upload.Stage, "converting", "verifying", 1), upload.Progress)
			}
		}
	}
}

func describeMedia(item client.Media) string {
	return fmt.Sprintf("%s\t%dx%d\t%.1f s\t%.1f MiB", item.Kind, item.Width, item.Height, item.DurationSeconds, float64(item.Size)/(1<<20))
}

func newMediaListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the media library", Args: cobra.NoArgs}
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		library, err := api.ListMedia(cmd.Context())
		return library, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tKIND\tPIXELS\tDURATION\tSIZE\tLOADED ON")
			for _, item := range library.Media {
				fmt.Fprintf(w, "%s\t%s\t%d of %d hubs\n", item.Name, describeMedia(item), len(item.LoadedHubs), library.HubCount)
			}
			for _, upload := range library.Uploads {
				fmt.Fprintf(w, "%s\t%s, %.0f%%\n", upload.Name, upload.Stage, 100*upload.Progress)
			}
		}, err
	})
}

func newMediaDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete media that the show does not use", Args: cobra.ExactArgs(1)}
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		item, err := api.DeleteMedia(cmd.Context(), args[0])
		return item, func(w io.Writer) { fmt.Fprintf(w, "Deleted %s.\n", item.Name) }, err
	})
}
