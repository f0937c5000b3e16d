package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/transfer"
)

func init() {
	registerCommand(groupFiles, newListCommand)
}

type listedEntry struct {
	Path             string    `json:"path"`
	Mode             string    `json:"mode"`
	Size             int64     `json:"size"`
	ModificationTime time.Time `json:"modification_time"`
	*client.Attributes
	rawPath
}

func newListCommand(global *globalOptions) *cobra.Command {
	var isLong, isRecursive bool
	printEntry := func(path string, info fs.FileInfo) error {
		entry := listedEntry{
			path, info.Mode().String(), info.Size(), info.ModTime(), info.Sys().(*client.Attributes), newRawPath(path),
		}
		return global.printResult(entry, func(output io.Writer) {
			if isLong {
				fmt.Fprintf(output, "%s %3d %5d %5d %12d %s ",
					entry.Mode, entry.LinkCount, entry.UID, entry.GID, entry.Size,
					entry.ModificationTime.Format(time.DateTime))
			}
			fmt.Fprintln(output, formatPath(path))
		})
	}
	command := &cobra.Command{
		Use:   "ls [PATH...]",
		Short: "List directories, without a mount",
		Long: "List directories, without a mount. Paths start at the root of the file system.\n" +
			"With --json, each entry is one line.",
		Example: "  vulcan ls -l /runs\n  vulcan ls --recursive --json /runs/42",
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, paths []string) error {
			if len(paths) == 0 {
				paths = []string{"/"}
			}
			for _, path := range paths {
				if err := transfer.List(ctx, cluster, path, isRecursive, printEntry); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	command.Flags().BoolVarP(&isLong, "long", "l", false,
		"also print the mode, link count, uid, gid, size and modification time")
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "list subdirectories too")
	return command
}
