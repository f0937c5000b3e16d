package main

import (
	"context"
	"fmt"
	"io"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/tools/treedigest"
)

func init() { registerCommand(groupFiles, newDigestCommand) }

func newDigestCommand(global *globalOptions) *cobra.Command {
	var isLocal bool
	var snapshotName string
	command := &cobra.Command{
		Use:   "digest PATH",
		Short: "Print one hash of a tree's names and bytes",
		Long: `Read all of a file or tree, and print a hash that depends only on its names and
bytes. PATH is a local path with --local, or without a configuration whose key
you can read.`,
		Example: "  vulcan digest /runs/42\n  vulcan digest /runs/42 --snapshot monday\n" +
			"  vulcan digest --local ./run42",
		Args: cobra.ExactArgs(1),
	}
	runInCluster := global.withFileService(func(ctx context.Context, service fileService, arguments []string) error {
		cluster, _ := service.(*client.Client)
		root, err := treedigest.FindPath(ctx, cluster, arguments[0])
		if err != nil {
			return err
		}
		return global.printDigest(ctx, root)
	})
	runInSnapshot := global.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
		blocks := blockcache.New(clientcore.Get(cluster).Blocks, blockcache.Options{})
		defer blocks.Close()
		root, err := treedigest.FindSnapshot(ctx, cluster, blocks, arguments[0], snapshotName)
		if err != nil {
			return err
		}
		return global.printDigest(ctx, root)
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("snapshot") {
			return runInSnapshot(command, arguments)
		} else if !isLocal {
			return runInCluster(command, arguments)
		}
		root, err := treedigest.FindPath(command.Context(), nil, arguments[0])
		if err != nil {
			return err
		}
		return global.printDigest(command.Context(), root)
	}
	command.Flags().BoolVar(&isLocal, "local", false, "PATH is a local path")
	command.Flags().StringVar(&snapshotName, "snapshot", "", "read the snapshot of PATH with this `name`")
	command.MarkFlagsMutuallyExclusive("local", "snapshot")
	return command
}

func (o *globalOptions) printDigest(ctx context.Context, root treedigest.Node) error {
	bar := newProgressBar("reading", -1, progressbar.OptionShowBytes(true))
	digest, err := treedigest.ComputeDigest(ctx, root, func(byteCount int) { _ = bar.Add(byteCount) })
	if _ = bar.Finish(); err != nil {
		return err
	}
	result := map[string]string{"digest": digest.String()}
	return o.printResult(result, func(output io.Writer) { fmt.Fprintln(output, digest) })
}
