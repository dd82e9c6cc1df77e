package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input"
)

func init() { registerCommand(newInputCommand) }

func newInputCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "input", Short: "Let lighting desks and media servers drive the crowd"}
	patch := newOperatorCommand(&cobra.Command{Use: "patch", Short: "Print each seat's universe and channel as CSV", Args: cobra.NoArgs}, exportPatch)
	cobra.CheckErr(patch.Flags().MarkHidden("json"))
	cmd.AddCommand(
		newOperatorCommand(&cobra.Command{Use: "set FILE", Short: "Replace the input settings with those of a YAML file", Args: cobra.ExactArgs(1)}, setInputs),
		newOperatorCommand(&cobra.Command{Use: "get", Short: "Print the input settings as YAML", Args: cobra.NoArgs}, getInputs),
		newOperatorCommand(&cobra.Command{Use: "status", Short: "Print each source with its rate and errors", Args: cobra.NoArgs}, getInputReport),
		patch,
	)
	return cmd
}

func setInputs(cmd *cobra.Command, api *client.Client, args []string) (any, func(io.Writer), error) {
	data, err := os.ReadFile(args[0])
	if err != nil {
		return nil, nil, exitError{exitCodeBadInput, err}
	}
	settings, err := input.ParseSettings(data)
	if err != nil {
		return nil, nil, exitError{exitCodeBadInput, fmt.Errorf("%s: %w", args[0], err)}
	}
	if settings, err = api.SetInputs(cmd.Context(), settings); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", args[0], err)
	}
	return settings, func(w io.Writer) {
		fmt.Fprintf(w, "Inputs\t%d\nInput hubs\t%s\n", len(settings.Inputs), strings.Join(settings.Hubs, ", "))
	}, nil
}

func getInputs(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
	settings, err := api.GetInputs(cmd.Context())
	if err != nil {
		return nil, nil, err
	}
	text, err := yaml.Marshal(settings)
	return settings, func(w io.Writer) { fmt.Fprintf(w, "%s", text) }, err
}

func exportPatch(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
	data, err := api.ExportPatch(cmd.Context())
	if err == nil {
		_, err = cmd.OutOrStdout().Write(data)
	}
	return nil, nil, err
}

func getInputReport(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
	report, err := api.GetInputReport(cmd.Context())
	return report, func(w io.Writer) {
		if len(report.Hubs) == 0 {
			fmt.Fprintln(w, "No input is configured.")
		}
		for _, hub := range report.Hubs {
			printInputHub(w, hub)
		}
	}, err
}

func printInputHub(w io.Writer, hub client.InputHubStatus) {
	printNote := func(label, text string) {
		if text != "" {
			fmt.Fprintf(w, "    %s: %s\n", label, quoteIfUnprintable(text))
		}
	}
	fmt.Fprintf(w, "%s (%s)\n", hub.Hub, hub.Role)
	printNote("error", hub.Error)
	printNote("last failed command", hub.LastCommandError)
	for _, status := range hub.Inputs {
		fmt.Fprintf(w, "  %s on %s\n", status.Protocol, status.Listen)
		printNote("error", status.Error)
		printNote("refused unlisted source", status.LastUnlistedSource)
		printNote("timecode", strings.TrimSpace(status.Timecode+" "+status.TimecodeState))
		if count := status.Packets["unpatched"]; count > 0 {
			printNote("packets outside the patch", fmt.Sprint(count))
		}
		if len(status.Sources) > 0 {
			fmt.Fprintln(w, "    SOURCE\tNAME\tACTIVE\tPACKETS/S\tLOST\tERRORS\tLAST ERROR")
		}
		for _, source := range status.Sources {
			fmt.Fprintf(w, "    %s\t%s\t%t\t%.0f\t%d\t%d\t%s\n", source.Address, quoteIfUnprintable(cmp.Or(source.Name, "-")), source.IsActive,
				source.PacketsPerSecond, source.LostPacketCount, source.ErrorCount, quoteIfUnprintable(source.LastError))
		}
	}
}
