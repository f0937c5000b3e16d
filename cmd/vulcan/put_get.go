package main

import (
	"context"
	"fmt"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/migration"
	"github.com/vulcan-fs/vulcan/internal/tools/transfer"
)

func init() {
	registerCommand(groupFiles, newPutCommand)
	registerCommand(groupFiles, newGetCommand)
}

const transferHelp = `
Like cp, it copies into the destination if that is a directory. It keeps permission
bits, modification times and the symbolic links in a tree. An existing file is
replaced as a whole, or not at all.`

func newPutCommand(global *globalOptions) *cobra.Command {
	command := addStreamSources(global, addTransferRun(global, transfer.Put, &cobra.Command{
		Use:   "put [LOCAL_PATH...] DESTINATION",
		Short: "Copy local files into the file system, without a mount",
		Long: "Copy local files, or the output of --command, into the file system, without a mount.\n" +
			"The source - is stdin. Only --command or --size detects that its producer has failed.\n" + transferHelp,
		Example: "  vulcan put --recursive ./run42 /runs\n" +
			"  vulcan put --command 'samtools view -b in.sam' /runs/out.bam",
	}))
	return addMigrationFlags(global, migration.Put, command)
}

func newGetCommand(global *globalOptions) *cobra.Command {
	return addMigrationFlags(global, migration.Get, addTransferRun(global, transfer.Get, &cobra.Command{
		Use:     "get PATH... LOCAL_DESTINATION",
		Short:   "Copy files out of the file system, without a mount",
		Long:    "Copy files out of the file system, without a mount.\n" + transferHelp,
		Example: "  vulcan get --recursive /runs/run42 .",
	}))
}

type transferFunc func(
	ctx context.Context, cluster *client.Client, sources []string, destination string, options transfer.Options,
) (client.CopyResult, error)

func addTransferRun(global *globalOptions, copyPaths transferFunc, command *cobra.Command) *cobra.Command {
	var options transfer.Options
	command.Args = cobra.MatchAll(cobra.MinimumNArgs(2), func(*cobra.Command, []string) error {
		if options.Parallelism < 1 {
			return fmt.Errorf("--parallel is %d, expected at least 1", options.Parallelism)
		}
		return nil
	})
	command.RunE = global.withClient(func(ctx context.Context, cluster *client.Client, paths []string) error {
		bar := newProgressBar("copying", -1, progressbar.OptionShowBytes(true))
		options.Progress = bar
		result, err := copyPaths(ctx, cluster, paths[:len(paths)-1], paths[len(paths)-1], options)
		_ = bar.Finish() // A terminal error must not hide the result.
		if err != nil {
			return err
		}
		return global.printCopyResult("copied", result)
	})
	command.Flags().BoolVarP(&options.Recursive, "recursive", "r", false, "copy directories")
	command.Flags().IntVar(&options.Parallelism, "parallel", 16, "`count` of files to copy at once; 128 with -a")
	return command
}
