package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func init() { registerCommand(groupAdmin, newNodeCommand) }

func newNodeCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("node", "List, drain and remove storage and metadata nodes",
		newNodeListCommand(options), newNodeDrainCommand(options), newNodeResumeCommand(options),
		newNodeRemoveCommand(options), newNodeDeclareLostCommand(options), newNodeSetReplicasCommand(options))
}

func newNodeListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the nodes with their state and load",
		Example: "  vulcan node list --json | jq -r '.[] | select(.up | not) | .name'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				status, err := client.GetStatus(command.Context())
				if err != nil {
					return err
				}
				rows := append(newNodeRows("meta", status.MetadataNodes),
					newNodeRows("storage", status.StorageNodes)...)
				return options.printResult(rows, func(w io.Writer) { writeNodeRows(w, rows) })
			})
		},
	}
}

type nodeRow struct {
	Name           string `json:"name"`
	Role           string `json:"role"`
	Address        string `json:"address"`
	FailureDomain  string `json:"failure_domain"`
	State          string `json:"state"`
	IsUp           bool   `json:"up"`
	BlockCount     uint64 `json:"blocks"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	ReplicaCount   uint32 `json:"replicas"`
	LeaderCount    uint32 `json:"leaders"`
}

func formatNodeState(state controlpb.NodeState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "NODE_STATE_"))
}

func newNodeRows(role string, nodes []*controlpb.NodeStatus) []nodeRow {
	rows := make([]nodeRow, len(nodes))
	for index, node := range nodes {
		rows[index] = nodeRow{
			Name: node.Name, Role: role, Address: node.Address, FailureDomain: node.FailureDomain,
			State: formatNodeState(node.State), IsUp: node.IsUp,
			BlockCount: node.Report.GetBlockCount(), UsedBytes: node.Report.GetUsedBytes(),
			AvailableBytes: node.Report.GetAvailableBytes(),
			ReplicaCount:   node.ReplicaCount, LeaderCount: node.LeaderCount,
		}
		if node.IsDrained && node.State == controlpb.NodeState_NODE_STATE_DRAINING {
			rows[index].State = "drained"
		}
	}
	return rows
}

func writeNodeRows(w io.Writer, rows []nodeRow) {
	table := newTableWriter(w)
	defer table.Flush()
	fmt.Fprintln(table, "NAME\tROLE\tADDRESS\tDOMAIN\tSTATE\tUP\tLOAD")
	for _, row := range rows {
		load := fmt.Sprintf("%d replicas, %d leaders", row.ReplicaCount, row.LeaderCount)
		if row.Role == "storage" {
			load = fmt.Sprintf("%d blocks, %s used, %s available",
				row.BlockCount, humanize.IBytes(row.UsedBytes), humanize.IBytes(row.AvailableBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%t\t%s\n",
			row.Name, row.Role, row.Address, row.FailureDomain, row.State, row.IsUp, load)
	}
}

func newNodeDrainCommand(options *globalOptions) *cobra.Command {
	var shouldWait bool
	command := &cobra.Command{
		Use:     "drain NAME",
		Short:   "Move a node's data to other nodes while it keeps serving",
		Example: "  vulcan node drain storage4 --wait && vulcan node remove storage4",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return changeNodeState(command.Context(), options, &controlpb.SetNodeStateRequest{
				Name: arguments[0], State: controlpb.NodeState_NODE_STATE_DRAINING,
			}, shouldWait)
		},
	}
	command.Flags().BoolVar(&shouldWait, "wait", false, "return when the node is drained")
	return command
}

func newNodeResumeCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "resume NAME",
		Short:   "Cancel the drain of a node, or the removal of a storage node",
		Example: "  vulcan node resume storage4",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return changeNodeState(command.Context(), options, &controlpb.SetNodeStateRequest{
				Name: arguments[0], State: controlpb.NodeState_NODE_STATE_ACTIVE,
			}, false)
		},
	}
}

func newNodeRemoveCommand(options *globalOptions) *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a drained node from the cluster",
		Long: "Remove a node whose data other nodes hold. With --force, its data is abandoned and\n" +
			"rebuilt from the other copies, if there are any: keep its disk until 'vulcan fsck' passes.",
		Example: "  vulcan node remove storage4\n  vulcan node remove meta2 --force",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return changeNodeState(command.Context(), options, &controlpb.SetNodeStateRequest{
				Name: arguments[0], State: controlpb.NodeState_NODE_STATE_REMOVED, Force: force,
			}, false)
		},
	}
	command.Flags().BoolVar(&force, "force", false, "remove the node although it is not drained")
	return command
}

func changeNodeState(
	ctx context.Context, options *globalOptions, request *controlpb.SetNodeStateRequest, waitUntilDrained bool,
) error {
	return options.useControlClient(ctx, func(client *controlclient.Client) error {
		if _, err := controlclient.Call(ctx, client, controlpb.SetNodeState, request); err != nil {
			return err
		}
		state := formatNodeState(request.State)
		if waitUntilDrained {
			if err := client.WaitUntilDrained(ctx, request.Name); err != nil {
				return err
			}
			state = "drained"
		}
		return options.printResult(map[string]string{"name": request.Name, "state": state}, func(w io.Writer) {
			fmt.Fprintf(w, "%s is %s.\n", request.Name, state)
		})
	})
}
