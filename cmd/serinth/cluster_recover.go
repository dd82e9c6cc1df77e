package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
)

func init() { registerClusterCommand(newClusterRecoverCommand) }

func newClusterRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover [--confirm PLAN]",
		Short: "Continue without voters that are gone",
		Long: `Continue without voters that are gone.

Without --confirm it changes nothing, and prints a plan that says what may be lost.
Start every node that still works first, and make sure that the others are switched off.`,
		Args: cobra.NoArgs,
	}
	planID := cmd.Flags().String("confirm", "", "carry out the plan with this ID")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		if *planID != "" {
			plan, err := api.Recover(cmd.Context(), *planID)
			return plan, func(w io.Writer) {
				printRecoverySteps(w, plan)
				fmt.Fprintln(w, "\nRecovery has started. Remove or replace the nodes that are gone, or the next restart will wait for them again.")
			}, err
		}
		plan, err := api.PlanRecovery(cmd.Context())
		return plan, func(w io.Writer) {
			if len(plan.Steps) == 0 {
				fmt.Fprintln(w, "Nothing to recover: every group works, or will by itself.")
				return
			}
			printRecoverySteps(w, plan)
			fmt.Fprintf(w, "\nNothing has changed. If the unreachable nodes are switched off, run: serinth cluster recover --confirm %s\n", plan.ID)
		}, err
	})
}

func printRecoverySteps(w io.Writer, plan client.RecoveryPlan) {
	if len(plan.Unreachable) > 0 {
		fmt.Fprintf(w, "Unreachable: %s\n\n", strings.Join(plan.Unreachable, ", "))
	}
	fmt.Fprintln(w, "GROUP\tACTION\tON\tWHAT MAY BE LOST")
	for _, step := range plan.Steps {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", step.Group, step.Action, strings.Join(step.Nodes, ", "), step.Risk)
	}
}
