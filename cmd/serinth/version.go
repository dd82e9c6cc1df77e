package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newVersionCommand) }

// releaseVersion is set by the linker in a release. Other builds use the version that Go records.
var releaseVersion string

type versionInfo struct {
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func readVersionInfo() versionInfo {
	info := versionInfo{Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		info.Version = cmp.Or(info.Version, build.Main.Version)
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				info.Commit = setting.Value
			}
		}
	}
	return info
}

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version of this binary", Args: cobra.NoArgs}
	isJSON := cmd.Flags().Bool("json", false, "print the version and the commit as one line of JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		info := readVersionInfo()
		if *isJSON {
			return printJSON(cmd, info)
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "serinth", info.Version, info.GoVersion, info.Platform)
		return err
	}
	return cmd
}
