package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/base/pathname"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/tools/backupfile"
)

func init() { registerCommand(groupAdmin, newBackupCommand) }

func newBackupCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("backup", "Copy the metadata to a file, and restore it after losing the metadata nodes",
		newBackupCreateCommand(options), newBackupListCommand(options), newBackupReleaseCommand(options),
		newBackupVerifyCommand(options), newBackupRestoreCommand(options))
}

// printBackup prints summary with a format that takes its id and its time.
func (o *globalOptions) printBackup(format string, summary backupfile.Summary) error {
	return o.printResult(summary, func(w io.Writer) {
		fmt.Fprintf(w, format, summary.ID, summary.Time.Format(time.RFC3339))
	})
}

// resolveBackupPath follows a symbolic link at path, which the rename of the complete file would replace.
func resolveBackupPath(path string) (string, error) {
	if _, err := os.Lstat(path); os.IsNotExist(err) {
		return pathname.MakeAbsolute(path)
	}
	switch info, err := os.Stat(path); {
	case err != nil:
		return "", err
	case info.IsDir():
		return "", fmt.Errorf("%q is a directory, expected the name of the backup file", path)
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("%q is not a regular file, expected the name of the backup file", path)
	}
	return filepath.EvalSymlinks(path)
}

// backupOutput is a backupfile.Output whose Writer writes to file.
type backupOutput struct {
	io.Writer
	file *os.File
}

func (o backupOutput) Sync() error { return o.file.Sync() }

func (o backupOutput) Reset() error {
	_, err := o.file.Seek(0, io.SeekStart)
	return errors.Join(err, o.file.Truncate(0))
}

func newBackupCreateCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "create FILE",
		Short: "Write a consistent copy of the metadata while the cluster runs",
		Long: `Write the whole namespace as of one instant to FILE. The file has no file data:
the cluster keeps the backup's blocks until 'vulcan backup release'.`,
		Example: "  vulcan backup create /srv/backups/vulcan-$(date +%F).backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, err := resolveBackupPath(arguments[0])
			if err != nil {
				return err
			}
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				var summary backupfile.Summary
				bar := newProgressBar("Writing", -1, progressbar.OptionShowBytes(true))
				isCreated := false
				err := backupfile.WriteFile(path, func(file *os.File) (err error) {
					output := backupOutput{io.MultiWriter(file, bar), file}
					summary, err = backupfile.Create(command.Context(), client, output)
					isCreated = err == nil
					return err
				})
				_ = bar.Finish()
				if err != nil && isCreated && !errors.Is(err, durablefile.ErrNameNotDurable) {
					releaseErr := backupfile.Release(context.WithoutCancel(command.Context()), client, summary.ID)
					isCreated, err = releaseErr != nil, errors.Join(err, releaseErr)
				}
				if err != nil && isCreated {
					return fmt.Errorf("save backup %s, whose blocks stay held until it is released: %w",
						summary.ID, err)
				}
				if err != nil {
					return err
				}
				return options.printBackup("Created backup %s of %s.\n", summary)
			})
		},
	}
}

func newBackupListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the backups whose blocks the cluster holds",
		Example: "  vulcan backup list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				summaries, err := backupfile.List(command.Context(), client)
				if err != nil {
					return err
				}
				return options.printResult(summaries, func(w io.Writer) {
					for _, summary := range summaries {
						fmt.Fprintf(w, "%s  %s", summary.ID, summary.Time.Format(time.RFC3339))
						if summary.IsPartial {
							fmt.Fprint(w, "  partial")
						}
						if summary.IsInherited {
							fmt.Fprint(w, "  inherited (incomplete if it was released before the restore)")
						}
						fmt.Fprintln(w)
					}
				})
			})
		},
	}
}

func newBackupReleaseCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "release ID",
		Short: "Let garbage collection delete the blocks that only a backup needs",
		Example: "  # Keep the last 7 complete backups.\n" +
			"  vulcan backup list --json | jq -r 'map(select(.partial | not))[:-7][].id' |\n" +
			"    xargs -rn1 vulcan backup release",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				if err := backupfile.Release(command.Context(), client, arguments[0]); err != nil {
					return err
				}
				return options.printResult(map[string]string{"id": arguments[0]}, func(w io.Writer) {
					fmt.Fprintf(w, "Released backup %s.\n", arguments[0])
				})
			})
		},
	}
}

// readBackupFile calls read on the file at path, behind a progress bar.
func readBackupFile(path string, read func(io.Reader) (backupfile.Summary, error)) (backupfile.Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return backupfile.Summary{}, err
	}
	defer file.Close()
	bar := newProgressBar("Reading", -1, progressbar.OptionShowBytes(true))
	summary, err := read(io.TeeReader(file, bar))
	_ = bar.Finish()
	return summary, err
}

func newBackupVerifyCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "verify FILE",
		Short:   "Check that a backup file is complete and intact",
		Example: "  vulcan backup verify /srv/backups/vulcan-2027-01-07.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			summary, err := readBackupFile(arguments[0], backupfile.Verify)
			if err != nil {
				return err
			}
			return options.printBackup("Backup %s of %s is intact.\n", summary)
		},
	}
}

func newBackupRestoreCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into new metadata nodes",
		Long: `Load a backup into metadata nodes that were started with empty data directories.
Stop all mounts and storage nodes first, and start them again afterwards. A cluster
that has storage nodes refuses the restore. Everything that was saved after the
backup is lost, and its blocks are collected as garbage.`,
		Example: "  vulcan backup restore /srv/backups/vulcan-2027-01-07.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				summary, err := readBackupFile(arguments[0], func(input io.Reader) (backupfile.Summary, error) {
					return backupfile.Restore(command.Context(), client, input)
				})
				if err != nil {
					return err
				}
				return options.printBackup(
					"Restored backup %s of %s. Start the storage nodes, then run 'vulcan fsck'.\n", summary)
			})
		},
	}
}
