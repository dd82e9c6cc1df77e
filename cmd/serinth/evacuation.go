package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
)

func init() { registerCommand(newEvacuationCommand) }

func newEvacuationCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "evacuation", Short: "Start or release the evacuation look; needs one hub and no quorum"}
	addCommand := func(use, short string, call func(*client.Client, context.Context) (client.Evacuation, error)) {
		cmd.AddCommand(newOperatorCommand(&cobra.Command{Use: use, Short: short, Args: cobra.NoArgs},
			func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
				state, err := call(api, cmd.Context())
				return state, func(w io.Writer) {
					fmt.Fprintf(w, "The evacuation look is %s, confirmed by %d of %d gateways.\n",
						map[bool]string{true: "ON", false: "off"}[state.IsOn], state.ConfirmedGatewayCount, state.GatewayCount)
				}, err
			}))
	}
	addCommand("start", "Make every band show steady white until released", (*client.Client).StartEvacuation)
	addCommand("status", "Print whether the evacuation look is on", (*client.Client).GetEvacuation)
	addCommand("release", "Return the bands to the show", func(api *client.Client, ctx context.Context) (client.Evacuation, error) {
		state, err := api.GetEvacuation(ctx)
		if err != nil || !state.IsOn {
			return state, err
		}
		return api.ReleaseEvacuation(ctx, state.ID)
	})
	return cmd
}
