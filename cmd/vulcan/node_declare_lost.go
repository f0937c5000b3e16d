package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
)

const recoveryInstructions = "The cluster undoes the changes that have survived only in part.\n" +
	"When 'vulcan status' is healthy, restart all clients and run 'vulcan fsck'.\n" +
	"Then restore a backup, or run 'vulcan gc resume': until then, GC may delete no blocks."

func newNodeDeclareLostCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "declare-lost NODE...",
		Short: "Stop waiting for the disks of metadata nodes",
		Long: "Let the metadata groups that wait for the disks of these nodes, given by name or address,\n" +
			"continue without them. Saves that only those disks hold are lost. Never start a node with\n" +
			"one of those disks again.\n\n" + recoveryInstructions,
		Example: "  vulcan node declare-lost meta0\n  vulcan node declare-lost 10.0.0.2:7400 10.0.0.3:7400",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				groups, err := client.DeclareLost(command.Context(), arguments)
				if err != nil {
					return err
				}
				return options.printResult(map[string][]uint32{"groups": groups}, func(w io.Writer) {
					fmt.Fprintf(w, "Groups %v no longer wait for those disks.\n%s\n", groups, recoveryInstructions)
				})
			})
		},
	}
}
