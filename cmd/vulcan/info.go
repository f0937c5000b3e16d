package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
)

func init() {
	registerCommand(groupFiles, newInfoCommand)
}

func newInfoCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "info PATH",
		Short: "Show a file's version, blocks and replicas",
		Long: "Show a file's inode, shard and current version, its blocks, and the storage nodes\n" +
			"that have each block. \"vulcan history\" lists the earlier versions.",
		Example: "  vulcan info /references/GRCh38.fa",
		Args:    cobra.ExactArgs(1),
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			layout, err := cluster.Inspect(ctx, arguments[0])
			if err != nil {
				return err
			}
			return global.printResult(layout, func(output io.Writer) { writeLayout(output, layout) })
		}),
	}
}

func writeLayout(output io.Writer, layout *client.Layout) {
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintf(table, "inode\t%d\n", layout.Inode)
	fmt.Fprintf(table, "shard\t%d, on %s\n", layout.Shard, strings.Join(layout.ShardReplicas, ", "))
	fmt.Fprintf(table, "mode\t%s, uid %d, gid %d, link count %d\n",
		layout.Mode, layout.UID, layout.GID, layout.LinkCount)
	fmt.Fprintf(table, "modified\t%s\n", layout.ModificationTime.Format(time.RFC3339Nano))
	if !layout.Mode.IsRegular() {
		return
	}
	fmt.Fprintf(table, "size\t%d bytes, %d allocated\n", layout.Size, layout.AllocatedBytes)
	fmt.Fprintf(table, "version\t%d\n", layout.Version)
	if len(layout.UnreachableNodes) > 0 {
		fmt.Fprintf(table, "unreachable\t%s\n", strings.Join(layout.UnreachableNodes, ", "))
	}
	fmt.Fprintln(table, "\nOFFSET\tLENGTH\tBLOCK\tREPLICAS")
	for _, extent := range layout.Extents {
		holders := extent.Replicas
		for _, fragment := range extent.Fragments {
			holders = append(holders, fmt.Sprintf("%s#%d", fragment.Node, fragment.Index))
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\n", extent.Offset, extent.Length, extent.Block, strings.Join(holders, ","))
	}
}
