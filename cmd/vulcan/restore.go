package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

func init() {
	registerCommand(groupFiles, newRestoreCommand)
}

func newRestoreCommand(global *globalOptions) *cobra.Command {
	var options client.RestoreOptions
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Bring back an earlier state of a file or tree",
		Long: `Bring back the previous revision of a file, or a tree as it was at one instant: by
default, just before its last deletion began. No data is copied.

A file that is restored over an existing one becomes its new version, and the
version that it replaces stays in the history. Each file that cannot be restored
is reported, and the exit code is then 1. If the tree lacks what other deletions
removed, they are listed, each with the time for --at, and the exit code is 3.` + selfServiceHelp,
		Example: `  vulcan restore /runs/42
  vulcan restore /runs/42/samples.csv --revision 8195.3 --to /runs/42/samples.old
  vulcan restore /runs/42 --at "2027-01-07 13:52:00" --to /runs/42.old
  vulcan restore /runs/42 --at 2h --merge --dry-run`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), checkRestoreFlags),
		RunE: global.withFileService(func(ctx context.Context, cluster fileService, arguments []string) error {
			if options.SinceAge != 0 { // A mount of release 0.6.0 reads only the instants.
				options.Since = time.Now().Add(-options.SinceAge)
			}
			return runRestore(ctx, global, cluster, arguments[0], options)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.Revision, "revision", "", "the `id` of a revision that \"vulcan history\" lists")
	flags.Func("at", "restore the state at this `time`: "+instantFormats, func(text string) (err error) {
		options.At, options.AtAge, err = parseInstant(text)
		return err
	})
	flags.StringVar(&options.Destination, "to", "", "restore to this `path` instead")
	flags.BoolVar(&options.Merge, "merge", false, "add the missing names to a directory that exists")
	flags.BoolVar(&options.DryRun, "dry-run", false, "list what would be restored, and change nothing")
	flags.DurationVar(&options.SinceAge, "deleted-within", 0,
		"like --merge, for only the entries deleted within this `duration`")
	command.MarkFlagsMutuallyExclusive("at", "revision")
	command.MarkFlagsMutuallyExclusive("at", "deleted-within")
	return command
}

// checkRestoreFlags refuses the values that client.RestoreOptions treats as absent, which would overwrite PATH.
func checkRestoreFlags(command *cobra.Command, _ []string) error {
	for name, zeroValue := range map[string]string{"revision": "", "to": "", "deleted-within": "0s"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == zeroValue {
			return fmt.Errorf("--%s must not be %q", name, zeroValue)
		}
	}
	return nil
}

const instantFormats = `RFC 3339, local "YYYY-MM-DD HH:MM:SS", or an age such as 90m`

// parseInstant also returns the age, if text is one.
func parseInstant(text string) (time.Time, time.Duration, error) {
	if age, err := config.ParseDuration(strings.TrimPrefix(text, "-")); err == nil {
		return time.Now().Add(-age), max(age, time.Nanosecond), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04"} {
		if instant, err := time.ParseInLocation(layout, text, time.Local); err == nil && !instant.IsZero() {
			return instant, 0, nil
		}
	}
	return time.Time{}, 0, errors.New("expected " + instantFormats)
}

// restoreReport is the output of the command.
type restoreReport struct {
	client.CopyResult
	// Paths is set in a dry run, and is quoted as formatPath does.
	Paths    []string `json:"paths,omitzero"`
	IsDryRun bool     `json:"is_dry_run,omitzero"`
	// Failures has what could not be restored.
	Failures []restoreFailure `json:"failures,omitzero"`
	// Deletions replaces CopyResult.OmittedDeletions in JSON.
	Deletions []reportedDeletion `json:"omitted_deletions,omitzero"`
}

type restoreFailure struct {
	Path  string `json:"path"`
	Error string `json:"error"`
	rawPath
}

type reportedDeletion struct {
	client.Deletion
	// ExamplePathBase64 is like rawPath.PathBase64.
	ExamplePathBase64 []byte `json:"example_path_base64,omitempty"`
}

func runRestore(
	ctx context.Context, global *globalOptions, cluster fileService, path string, options client.RestoreOptions,
) (err error) {
	report := restoreReport{IsDryRun: options.DryRun}
	if options.DryRun {
		options.ReportPath = func(path string) { report.Paths = append(report.Paths, formatPath(path)) }
	}
	report.CopyResult, err = cluster.Restore(ctx, path, options)
	incomplete, isIncomplete := errors.AsType[*client.RestoreError](err)
	switch {
	case errors.Is(err, client.ErrDirectoryExists):
		return fmt.Errorf("%w; use --to for a separate copy, or --merge to add the names that it lacks", err)
	case err != nil && !isIncomplete:
		return err
	}
	slices.Sort(report.Paths)
	for _, deletion := range report.OmittedDeletions {
		reported := reportedDeletion{deletion, newRawPath(deletion.ExamplePath).PathBase64}
		report.Deletions = append(report.Deletions, reported)
	}
	if !isIncomplete {
		return cmp.Or(global.printResult(report, report.writeText), report.checkOmissions())
	}
	for _, failure := range incomplete.Failures {
		pathErr, _ := errors.AsType[*fs.PathError](failure)
		reported := restoreFailure{pathErr.Path, formatError(pathErr.Err), newRawPath(pathErr.Path)}
		if report.Failures = append(report.Failures, reported); !global.json {
			fmt.Fprintf(os.Stderr, "vulcan: restore %s: %s\n", formatPath(reported.Path), reported.Error)
		}
	}
	if err := global.printResult(report, report.writeText); err != nil {
		return err
	}
	return fmt.Errorf("the restore is incomplete: %s", english.Plural(len(incomplete.Failures), "failure", ""))
}

func (r restoreReport) writeText(output io.Writer) {
	for _, path := range r.Paths {
		fmt.Fprintln(output, path)
	}
	summary := "restored "
	if r.IsDryRun {
		summary = "would restore "
	}
	summary += formatTreeSize(r.FileCount, r.DirectoryCount, r.Bytes)
	if !r.Instant.IsZero() {
		summary += " as of " + r.Instant.Format(time.RFC3339Nano)
	}
	fmt.Fprintln(output, summary)
	for _, deletion := range r.OmittedDeletions {
		fmt.Fprintln(output, "omitted", formatDeletion(deletion))
	}
}

func formatDeletion(deletion client.Deletion) string {
	instant := deletion.Instant.Format(time.RFC3339Nano)
	if deletion.EntryCount == 0 {
		return "entries removed until " + instant + ", which are no longer retained"
	}
	text := english.Plural(deletion.EntryCount, "entry", "entries") + " removed after " + instant
	if deletion.ExamplePath != "" {
		text += ", such as " + formatPath(deletion.ExamplePath)
	}
	return text
}

func (r restoreReport) checkOmissions() error {
	if len(r.OmittedDeletions) == 0 {
		return nil
	}
	return exitError{errors.New("the tree may be partial, because only its last deletion is undone; " +
		"if an omitted one was a mistake too, repeat the command with --at and its time, and with --to or --merge"),
		exitOmitted}
}
