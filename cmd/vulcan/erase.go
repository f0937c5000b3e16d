package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/tools/erasure"
)

func init() { registerCommand(groupAdmin, newEraseCommand) }

type eraseOptions struct {
	erasure.Options
	receiptPath, resumedPath string
	isConfirmed, isDryRun    bool
}

func newEraseCommand(global *globalOptions) *cobra.Command {
	var options eraseOptions
	command := &cobra.Command{
		Use:   "erase PATH...",
		Short: "Remove files and all their revisions from every disk",
		Long: `List every other name, snapshot, backup and mirror that holds the files, and exit
with 1 if there are any. Otherwise remove the files' revisions, bytes and names
from all nodes and disk caches, and write a receipt. The files may already be
deleted. The exit code is 10 if the receipt is incomplete.`,
		Example: "  vulcan erase /runs/42/p17.bam --dry-run\n  vulcan erase /runs/42/p17.bam --receipt p17.json\n" +
			"  vulcan erase --resume p17.json",
		Args: func(_ *cobra.Command, paths []string) error {
			if (len(paths) == 0) == (options.resumedPath == "") {
				return errors.New("expected either paths or --resume")
			}
			return nil
		},
		RunE: global.withClient(func(ctx context.Context, cluster *client.Client, paths []string) error {
			reportWait := func() { fmt.Fprintln(os.Stderr, "Waiting for the shard split that 'vulcan status' shows.") }
			return clientcore.Get(cluster).Control.ExcludeSplits(ctx, "vulcan erase", reportWait, func() error {
				return options.runErasure(ctx, global, cluster, paths)
			})
		}),
	}
	flags := command.Flags()
	flags.BoolVar(&options.isConfirmed, "yes", false, "do not ask for confirmation")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only list the files and their holders")
	flags.StringVar(&options.receiptPath, "receipt", "", "the new `file` for the receipt (default erasure-TIME.json)")
	flags.StringVar(&options.resumedPath, "resume", "", "continue the erasure that has this receipt `file`")
	flags.StringArrayVar(&options.KeyFiles, "key-file", nil, "a `file` with the key of a mirror, if it has moved")
	flags.StringArrayVar(&options.ForgottenCaches, "forget-cache", nil,
		"the `HOST:DIRECTORY` of a disk cache that you have deleted")
	command.MarkFlagsMutuallyExclusive("receipt", "resume")
	return command
}

func (o *eraseOptions) openErasure(
	ctx context.Context, cluster *client.Client, paths []string,
) (*erasure.Erasure, error) {
	if o.receiptPath != "" {
		if _, err := os.Lstat(o.receiptPath); err == nil {
			return nil, fmt.Errorf("the receipt %s exists; continue its erasure with --resume", o.receiptPath)
		}
	}
	if o.resumedPath == "" {
		job, err := erasure.Start(ctx, clientcore.GetTree(cluster), paths, o.Options)
		if err != nil {
			return nil, err
		}
		return job, job.AdoptPending(filepath.Dir(o.receiptPath))
	}
	receipt, err := erasure.ReadReceipt(o.resumedPath)
	if err != nil {
		return nil, err
	}
	o.receiptPath = o.resumedPath
	return erasure.Resume(ctx, clientcore.GetTree(cluster), receipt, o.Options)
}

func (o *eraseOptions) runErasure(
	ctx context.Context, global *globalOptions, cluster *client.Client, paths []string,
) error {
	bar := newProgressBar("", -1)
	defer bar.Finish() //nolint:errcheck // It only clears the line.
	o.ReportStep = bar.Describe
	job, err := o.openErasure(ctx, cluster, paths)
	if err == nil {
		err = job.ListHolders(ctx)
	}
	if _ = bar.Clear(); err != nil {
		return err
	}
	receipt := job.Receipt
	if o.isDryRun || len(receipt.Holders) > 0 {
		err := global.printResult(receipt, func(output io.Writer) { writeErasurePlan(output, receipt) })
		if err != nil || len(receipt.Holders) == 0 {
			return err
		}
		if o.resumedPath == "" {
			err = o.writePending(job)
		}
		if o.isDryRun {
			return err
		}
		outcome := "nothing was erased"
		if o.resumedPath != "" {
			outcome = "the erasure cannot continue" // An earlier run may have deleted the files.
		}
		return errors.Join(fmt.Errorf("%s, because of %s", outcome,
			english.Plural(len(receipt.Holders), "other holder", "")), err)
	}
	if !o.isConfirmed {
		writeErasurePlan(os.Stderr, receipt)
		fmt.Fprint(os.Stderr, "This cannot be undone. Type \"yes\" to erase: ")
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		if strings.TrimSpace(answer) != "yes" || ctx.Err() != nil {
			return errors.New("nothing was erased, because the answer was not \"yes\"; --yes omits the question")
		}
	}
	if o.receiptPath == "" {
		o.receiptPath = receipt.GetBaseName() + ".json"
	}
	err = job.Run(ctx, o.receiptPath)
	if _ = bar.Clear(); err == nil {
		err = global.printResult(receipt, func(output io.Writer) {
			writeErasurePlan(output, receipt)
			fmt.Fprintf(output, "Receipt:   %s\n", o.receiptPath)
		})
	}
	if err != nil || receipt.IsComplete {
		return err
	}
	err = fmt.Errorf("the erasure is incomplete; continue it with \"vulcan erase --resume %s\"", o.receiptPath)
	if unmatched := receipt.UnmatchedPaths; len(unmatched) > 0 {
		err = fmt.Errorf("the erasure is incomplete, because %s matched no file, such as %q",
			english.Plural(len(unmatched), "path", ""), unmatched[0])
	}
	return exitError{err, exitUnhealthy}
}

// writePending stores the blocks that job has found, because the removal of its holders can lose their only record.
func (o *eraseOptions) writePending(job *erasure.Erasure) error {
	pendingPath, err := job.WritePending(filepath.Dir(o.receiptPath))
	if err != nil {
		return fmt.Errorf("remove no holder yet, and give --receipt a file in a writable directory: %w", err)
	}
	fmt.Fprintf(os.Stderr, "Keep %s, and give the next erasure of these paths a receipt in the same directory.\n",
		pendingPath)
	return nil
}

func writeErasurePlan(output io.Writer, receipt *erasure.Receipt) {
	for _, file := range receipt.Files {
		description := fmt.Sprintf("inode %d", file.Inode)
		if file.IsCopy {
			description += ", a deleted copy"
		}
		fmt.Fprintf(output, "File:      %s (%s)\n", formatPath(file.Path), description)
	}
	if len(receipt.Files) == 0 {
		fmt.Fprintln(output, "File:      none in the tree or its history; only remains of deleted data can be purged")
	}
	fmt.Fprintf(output, "Blocks:    %d\n", len(receipt.Hashes))
	for _, holder := range receipt.Holders {
		fmt.Fprintf(output, "Holder:    %s %s: %s\nAction:    %s\n",
			holder.Kind, formatPath(holder.Name), holder.Reason, holder.Action)
	}
	for _, outcome := range receipt.Outcomes {
		if outcome.Problem != "" {
			fmt.Fprintf(output, "Unreached: %s %s: %s\n", outcome.Kind, formatPath(outcome.Name), outcome.Problem)
		}
	}
}
