package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/radio"
)

func newPlaybackCommands() []*cobra.Command {
	status := &cobra.Command{Use: "status", Short: "Print the current and the next cue", Args: cobra.NoArgs}
	goCommand := &cobra.Command{Use: "go", Short: "Fire the next cue, or resume after stop", Args: cobra.NoArgs}
	expectedNext := goCommand.Flags().String("expect", "", "fire only if the next cue has this number")
	back := &cobra.Command{Use: "back", Short: "Restore the cue before the current one", Args: cobra.NoArgs}
	expectedCurrent := back.Flags().String("expect", "", "go back only from the cue with this number")
	stop := &cobra.Command{Use: "stop", Short: "Freeze fades and the wait for the next cue", Args: cobra.NoArgs}
	resume := &cobra.Command{Use: "resume", Short: "Resume after stop, but fire no cue", Args: cobra.NoArgs}
	return []*cobra.Command{
		newPlaybackCommand(status, func(api *client.Client, _ []string) (client.Playback, error) {
			return api.GetPlayback(status.Context())
		}),
		newButtonCommand(goCommand, func(api *client.Client, ctx context.Context, key string) (client.Playback, error) {
			return api.Go(ctx, key, *expectedNext)
		}),
		newButtonCommand(back, func(api *client.Client, ctx context.Context, key string) (client.Playback, error) {
			return api.Back(ctx, key, *expectedCurrent)
		}),
		newButtonCommand(stop, (*client.Client).Stop),
		newButtonCommand(resume, (*client.Client).Resume),
		newGoToCommand(),
		newMasterCommand(),
		newSwitchCommand("blackout", "Switch blackout; cues keep running beneath it", (*client.Client).SetBlackout),
		newSwitchCommand("flash-limiter", "Switch the flash limiter", (*client.Client).SetFlashLimiter),
	}
}

// newPlaybackCommand makes cmd run action and print the resulting playback.
func newPlaybackCommand(cmd *cobra.Command, action func(api *client.Client, args []string) (client.Playback, error)) *cobra.Command {
	return newOperatorCommand(cmd, func(_ *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		playback, err := action(api, args)
		return playback, func(w io.Writer) { printPlayback(w, playback) }, err
	})
}

// newButtonCommand is newPlaybackCommand for a command that must not take effect twice.
func newButtonCommand(cmd *cobra.Command, press func(*client.Client, context.Context, string) (client.Playback, error)) *cobra.Command {
	key := cmd.Flags().String("key", "", "idempotency key: commands with the same key take effect once (default: random)")
	return newPlaybackCommand(cmd, func(api *client.Client, _ []string) (client.Playback, error) {
		key := cmp.Or(*key, rand.Text())
		playback, err := press(api, cmd.Context(), key)
		if err != nil && !client.IsRefusal(err) {
			err = fmt.Errorf("%w\nThe command may have taken effect. Repeat it with --key %q to apply it at most once", err, key)
		}
		return playback, err
	})
}

func newGoToCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "goto NUMBER", Short: "Restore a cue's complete look", Args: cobra.ExactArgs(1)}
	fade := cmd.Flags().Duration("fade", 0, "crossfade time (default: the cue's own)")
	return newPlaybackCommand(cmd, func(api *client.Client, args []string) (client.Playback, error) {
		var fadeSeconds *float64
		if cmd.Flags().Changed("fade") {
			fadeSeconds = new(fade.Seconds())
		}
		return api.GoToCue(cmd.Context(), "", args[0], fadeSeconds)
	})
}

func newMasterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "master PERCENT", Short: "Move the grand master", Args: cobra.ExactArgs(1)}
	fade := cmd.Flags().Duration("fade", 0, "fade time")
	return newPlaybackCommand(cmd, func(api *client.Client, args []string) (client.Playback, error) {
		percent, err := strconv.ParseUint(strings.TrimSuffix(args[0], "%"), 10, 8)
		if err != nil || percent > 100 {
			return client.Playback{}, exitError{exitCodeBadInput, fmt.Errorf("PERCENT is %q, expected an integer from 0 to 100", args[0])}
		}
		return api.SetMaster(cmd.Context(), float64(percent)/100, fade.Seconds())
	})
}

func newSwitchCommand(name, summary string, set func(*client.Client, context.Context, bool) (client.Playback, error)) *cobra.Command {
	cmd := &cobra.Command{Use: name + " on|off", Short: summary, ValidArgs: []string{"on", "off"}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs)}
	return newPlaybackCommand(cmd, func(api *client.Client, args []string) (client.Playback, error) {
		return set(api, cmd.Context(), args[0] == "on")
	})
}

func printPlayback(w io.Writer, playback client.Playback) {
	describeCue := func(cue *client.CueReference) string {
		if cue == nil {
			return "none"
		}
		return quoteIfUnprintable(strings.TrimSpace(cue.Number + " " + cue.Label))
	}
	if playback.ShowVersion > 0 {
		fmt.Fprintf(w, "Show\t%s, version %d\nCurrent\t%s\nNext\t%s\n",
			quoteIfUnprintable(playback.ShowName), playback.ShowVersion, describeCue(playback.Current), describeCue(playback.Next))
	}
	if playback.Frame > 0 && playback.FollowFrame > playback.Frame {
		fmt.Fprintf(w, "Follows in\t%.1f s\n", float64(playback.FollowFrame-playback.Frame)/radio.FrameRate)
	}
	fmt.Fprintf(w, "Master\t%.0f%%\n", 100*playback.Master)
	for _, notice := range []struct {
		isActive bool
		text     string
	}{
		{playback.IsRepeat, "This repeated an earlier press, and changed nothing."},
		{playback.IsOverridden, "A single cue has replaced the current cue's look."},
		{playback.IsStopped, "Stopped; GO resumes."},
		{playback.IsBlackout, "Blackout is on."},
		{playback.IsLimiting, "The flash limiter is holding the picture."},
		{!playback.IsLimiterOn, "The flash limiter is off."},
	} {
		if notice.isActive {
			fmt.Fprintln(w, notice.text)
		}
	}
}
