package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
)

// clientCommand is the body of a command that works on the cluster's files.
type clientCommand func(ctx context.Context, cluster *client.Client, arguments []string) error

// withClient returns a RunE function that runs command in a session.
func (o *globalOptions) withClient(run clientCommand) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := client.Connect(command.Context(), client.Options{ConfigFile: o.configPath})
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(command.Context(), cluster, arguments)
	}
}

func (o *globalOptions) printCopyResult(verb string, result client.CopyResult) error {
	return o.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "%s %s\n", verb, formatTreeSize(result.FileCount, result.DirectoryCount, result.Bytes))
	})
}

func formatTreeSize(fileCount, directoryCount, byteCount int64) string {
	return fmt.Sprintf("%s and %s (%s)", english.Plural(int(fileCount), "file", ""),
		english.Plural(int(directoryCount), "directory", "directories"), humanize.IBytes(uint64(byteCount)))
}

// formatPath quotes a path that would not print as itself on one line.
func formatPath(path string) string {
	if !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
		return strconv.Quote(path)
	}
	return path
}
