package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/show"
)

func init() { registerCommand(newCueCommand) }

func newCueCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cue", Short: "Fire and list cues"}
	cmd.AddCommand(newCueFireCommand(), newCueListCommand())
	return cmd
}

func newCueFireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fire EFFECT [NAME=VALUE...]",
		Short: "Fire a cue and wait until it is durable",
		Example: `  serinth cue fire solid color=#ff0000
  serinth cue fire wave colors=#ff0000,#0000ff speed=0.5 --fade 2s
  serinth cue fire text "text=GOOD NIGHT" --section 101 --section 102`,
		Args: cobra.MinimumNArgs(1),
	}
	key := cmd.Flags().String("key", "", "idempotency key: commands with the same key fire once (default: random)")
	sections := cmd.Flags().StringArray("section", nil, "show the effect only in this section; may be repeated")
	fade := cmd.Flags().Duration("fade", 0, "crossfade time")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
		params, err := parseCueParams(args[1:])
		if err != nil {
			return nil, nil, exitError{exitCodeBadInput, err}
		}
		key := cmp.Or(*key, rand.Text())
		cue, err := api.FireCue(cmd.Context(), key, client.CueRequest{Effect: args[0], Params: params, Sections: *sections, FadeSeconds: fade.Seconds()})
		if err != nil && !client.IsRefusal(err) {
			err = fmt.Errorf("%w\nThe cue may have fired. Repeat the command with --key %q to fire it at most once", err, key)
		}
		return cue, func(w io.Writer) { fmt.Fprintf(w, "Cue %d starts at frame %d.\n", cue.ID, cue.StartFrame) }, err
	})
}

// parseCueParams converts NAME=VALUE arguments, each to the type of its parameter. The hub validates the result.
func parseCueParams(args []string) (map[string]any, error) {
	kinds := map[string]reflect.Kind{}
	for field := range reflect.TypeFor[show.Params]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		kinds[name] = field.Type.Kind()
	}
	params := map[string]any{}
	for _, arg := range args {
		name, text, hasValue := strings.Cut(arg, "=")
		var value any
		switch {
		case !hasValue || name == "":
			return nil, fmt.Errorf("parameter %q is not of the form NAME=VALUE", arg)
		case params[name] != nil:
			return nil, fmt.Errorf("parameter %s is given twice", name)
		case kinds[name] == reflect.Slice:
			value = strings.Split(text, ",")
		case kinds[name] == reflect.String || json.Unmarshal([]byte(text), &value) != nil || value == nil:
			value = text
		}
		params[name] = value
	}
	return params, nil
}

func newCueListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the fired cues in order", Args: cobra.NoArgs}
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		cues, err := api.ListCues(cmd.Context())
		return client.CuePage{Cues: cues}, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tSTART FRAME\tEFFECT\tPARAMS")
			for _, cue := range cues {
				params, _ := json.Marshal(cue.Params) // They were decoded from JSON.
				fmt.Fprintf(w, "%d\t%d\t%s\t%s\n", cue.ID, cue.StartFrame, cmp.Or(cue.Effect, "(layers)"), quoteIfUnprintable(string(params)))
			}
		}, err
	})
}
