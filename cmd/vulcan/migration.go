package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/migration"
)

const (
	migrationHelp = `

--archive copies trees with their owners, ACLs, extended attributes, hard links,
holes, special files and times. It lists each failure and continues, and exits
with 0 only if everything arrived. --update, --verify and the worker flags imply
it. To repeat or share a copy, end the source with "/.".`
	migrationParallelism = 128
)

type migrationFunc func(
	ctx context.Context, cluster *client.Client, sources []string, destination string, options migration.Options,
) (migration.Result, error)

// copyFailure is one line of stderr with --json.
type copyFailure struct {
	Path  string `json:"path"`
	Error string `json:"error"`
	rawPath
}

// addMigrationFlags makes command call copyPaths if it gets one of the flags that this adds.
func addMigrationFlags(global *globalOptions, copyPaths migrationFunc, command *cobra.Command) *cobra.Command {
	var options migration.Options
	flags, checkPaths, runPlainCopy := command.Flags(), command.Args, command.RunE
	isArchive := flags.BoolP("archive", "a", false, "keep all attributes, and continue after failures")
	flags.BoolVar(&options.SkipsUnchanged, "update", false, "skip files that have the source's size and mtime")
	flags.BoolVar(&options.Verifies, "verify", false, "read each copy again, and compare it with its source")
	flags.IntVar(&options.WorkerCount, "worker-count", 1, "`count` of machines that share the copy")
	flags.IntVar(&options.WorkerIndex, "worker-index", 0, "this machine's `index`, from 0")
	isSelected := func() bool {
		return *isArchive || options.SkipsUnchanged || options.Verifies ||
			flags.Changed("worker-count") || flags.Changed("worker-index")
	}
	command.Long += migrationHelp
	command.Args = func(command *cobra.Command, paths []string) error {
		switch {
		case !isSelected():
		case flags.Changed("command") || flags.Changed("size") || slices.Contains(paths, "-"):
			return errors.New("--archive and the flags that imply it need files, and cannot save a stream")
		case options.WorkerIndex < 0 || options.WorkerIndex >= options.WorkerCount:
			return fmt.Errorf("--worker-index is %d, expected at least 0 and less than --worker-count, which is %d",
				options.WorkerIndex, options.WorkerCount)
		case options.WorkerCount > 1 && !flags.Changed("worker-index"):
			return errors.New("--worker-count needs --worker-index")
		}
		return checkPaths(command, paths)
	}
	runMigration := global.withClient(func(ctx context.Context, cluster *client.Client, paths []string) error {
		if options.Parallelism = migrationParallelism; flags.Changed("parallel") {
			options.Parallelism, _ = flags.GetInt("parallel") // The flag exists.
		}
		return global.runMigration(options, func(options migration.Options) (migration.Result, error) {
			return copyPaths(ctx, cluster, paths[:len(paths)-1], paths[len(paths)-1], options)
		})
	})
	command.RunE = func(command *cobra.Command, paths []string) error {
		if isSelected() {
			return runMigration(command, paths)
		}
		return runPlainCopy(command, paths)
	}
	return command
}

func (o *globalOptions) runMigration(
	options migration.Options, copyPaths func(migration.Options) (migration.Result, error),
) error {
	bar := newProgressBar("copying", -1, progressbar.OptionShowBytes(true))
	var stderrMu sync.Mutex
	// An error of the terminal must not end the copy. The exit code reports the failures.
	options.ReportBytes = func(byteCount int) { _ = bar.Add(byteCount) }
	options.ReportFailure = func(path string, err error) {
		stderrMu.Lock()
		defer stderrMu.Unlock()
		if _ = bar.Clear(); o.json {
			_ = json.NewEncoder(os.Stderr).Encode(copyFailure{path, flattenError(err), newRawPath(path)})
		} else {
			fmt.Fprintf(os.Stderr, "vulcan: %s: %s\n", formatPath(path), formatError(err))
		}
	}
	result, err := copyPaths(options)
	if _ = bar.Finish(); err != nil {
		return err
	}
	err = o.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "copied %s; %d unchanged\n",
			formatTreeSize(result.FileCount, result.DirectoryCount, result.Bytes), result.UnchangedCount)
	})
	if result.FailureCount > 0 {
		return fmt.Errorf("the copy is incomplete: %s", english.Plural(int(result.FailureCount), "failure", ""))
	}
	return err
}
