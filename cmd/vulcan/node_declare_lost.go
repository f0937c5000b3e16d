package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
)

const partialRenameWarning = "A file that was renamed while a surviving node was down or behind can have no name, " +
	"or two.\n'vulcan status' does not detect that. When it is healthy, restart all clients, and run\n" +
	"'vulcan fsck' before programs write again. docs/nodes.md explains how to recover such files."

func newNodeDeclareLostCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "declare-lost NODE...",
		Short: "Stop waiting for the disks of metadata nodes",
		Long: "Let the metadata groups that wait for the disks of these nodes, given by name or address,\n" +
			"continue without them. Saves that only those disks hold are lost. Never start a node with\n" +
			"one of those disks again.\n\n" + partialRenameWarning,
		Example: "  vulcan node declare-lost meta0\n  vulcan node declare-lost 10.0.0.2:7400 10.0.0.3:7400",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.useControlClient(func(client *controlclient.Client) error {
				groups, err := client.DeclareLost(command.Context(), arguments)
				if err != nil {
					return err
				}
				return options.printResult(map[string][]uint32{"groups": groups}, func(w io.Writer) {
					fmt.Fprintf(w, "Groups %v no longer wait for those disks.\n%s\n", groups, partialRenameWarning)
				})
			})
		},
	}
}
