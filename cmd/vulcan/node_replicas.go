package main

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func newNodeSetReplicasCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "set-replicas COUNT",
		Short: "Change the number of metadata replicas to 3 or 5",
		Long: "Change the number of replicas of every metadata group while the cluster keeps serving.\n" +
			"Three replicas survive the loss of one metadata node, and five the loss of two.",
		Example: "  vulcan node set-replicas 5 && vulcan status --wait 1h",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			count, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return fmt.Errorf("replica count is %q, expected 3 or 5", arguments[0])
			}
			ctx, request := command.Context(), &controlpb.SetReplicaCountRequest{ReplicaCount: uint32(count)}
			return options.useControlClient(ctx, func(client *controlclient.Client) error {
				if _, err := controlclient.Call(ctx, client, controlpb.SetReplicaCount, request); err != nil {
					return err
				}
				return options.printMessage(request, func(w io.Writer) {
					fmt.Fprintf(w, "Every metadata group has %d replicas once 'vulcan status' is healthy.\n", count)
				})
			})
		},
	}
}
