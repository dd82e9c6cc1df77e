// Command serinth runs every node of a Serinth cluster, its simulator and its operator clients.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// exitCodeBadInput is the exit status for invalid flags, arguments and files.
const exitCodeBadInput = 2

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Each command's file calls it from init.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// exitError is an error that sets the process's exit status. Any other error from a command gives 1.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return e.err.Error() }
func (e exitError) Unwrap() error { return e.err }

// printJSON prints value as one line of standard output.
func printJSON(cmd *cobra.Command, value any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(runCommand(ctx))
}

func runCommand(ctx context.Context) int {
	root := &cobra.Command{
		Use:           "serinth",
		Short:         "Control and telemetry hub for LED wristband shows",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	hasStarted := false
	trackStart(root, &hasStarted)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "serinth:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	if !hasStarted {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitCodeBadInput
	}
	return 1
}

// trackStart sets hasStarted when cmd or a descendant runs, which separates usage errors from failures.
// It also makes a command group refuse an unknown subcommand, which cobra would answer with help and status 0.
func trackStart(cmd *cobra.Command, hasStarted *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*hasStarted = true
			return run(cmd, args)
		}
	} else if cmd.HasParent() && !cmd.Runnable() {
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	for _, child := range cmd.Commands() {
		trackStart(child, hasStarted)
	}
}
