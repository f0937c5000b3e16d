package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const codingPollInterval = 500 * time.Millisecond

func init() {
	registerCommand(groupAdmin, func(global *globalOptions) *cobra.Command {
		return newParentCommand("coding", "Store cold data with erasure coding",
			newCodingEnableCommand(global), newCodingDisableCommand(global), newCodingStatusCommand(global))
	})
}

func newCodingEnableCommand(global *globalOptions) *cobra.Command {
	var after time.Duration
	request := &controlpb.SetCodingRequest{IsEnabled: true}
	command := &cobra.Command{
		Use:   "enable",
		Short: "Convert cold blocks from three copies to 8+3 fragments",
		Long: `Make the storage nodes convert cold blocks in the background. A save still makes
three copies. It needs 12 storage nodes in at least 4 failure domains.`,
		Example: "  vulcan coding enable --after 24h",
		Args: cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
			if after < 0 {
				return fmt.Errorf("--after is %s, expected at least 0s", after)
			}
			return nil
		}),
		RunE: func(command *cobra.Command, _ []string) error {
			request.AfterNs = int64(after)
			return global.setCoding(command.Context(), request)
		},
	}
	command.Flags().DurationVar(&after, "after", 24*time.Hour, "the `age` at which a block is cold")
	command.Flags().BoolVar(&request.AcceptsOneDomain, "accept-one-domain", false,
		"accept that coded blocks survive the loss of one failure domain, and not of two")
	return command
}

func newCodingDisableCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "disable",
		Short:   "Convert all coded blocks back to three copies, if those fit",
		Example: "  vulcan coding disable && vulcan coding status --wait 24h",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return global.setCoding(command.Context(), &controlpb.SetCodingRequest{})
		},
	}
}

func (o *globalOptions) setCoding(ctx context.Context, request *controlpb.SetCodingRequest) error {
	return o.useControlClient(ctx, func(client *controlclient.Client) error {
		if _, err := controlclient.Call(ctx, client, controlpb.SetCoding, request); err != nil {
			return err
		}
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return o.printCodingStatus(status.Coding)
	})
}

func newCodingStatusCommand(global *globalOptions) *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show the progress of conversion, and the space saved",
		Example: "  vulcan coding status\n  vulcan coding status --wait 1h",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return global.useControlClient(command.Context(), func(client *controlclient.Client) error {
				status, isDone, err := waitForConversion(command.Context(), client, wait)
				if err == nil {
					err = global.printCodingStatus(status)
				}
				if err == nil && wait > 0 && !isDone {
					return exitError{errors.New("the conversion has not finished"), exitUnhealthy}
				}
				return err
			})
		},
	}
	command.Flags().DurationVar(&wait, "wait", 0,
		"wait this long until no block is to be converted, and otherwise exit with 10")
	return command
}

// waitForConversion trusts only counts from the GC cycle that requestColdCycle names, or from a later one.
func waitForConversion(
	ctx context.Context, client *controlclient.Client, timeout time.Duration,
) (_ *controlpb.CodingStatus, isDone bool, _ error) {
	bar := newProgressBar("converting", -1, progressbar.OptionShowBytes(true))
	defer bar.Finish() //nolint:errcheck // It only clears the line.
	var minEpoch uint64
	for deadline := time.Now().Add(timeout); ; ctxtime.Sleep(ctx, codingPollInterval) {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return nil, false, err
		}
		coding := status.Coding
		if minEpoch == 0 && timeout > 0 {
			if minEpoch, err = requestColdCycle(ctx, client, status); err != nil {
				return nil, false, err
			}
		}
		isDone = coding == nil || coding.CountedEpoch >= minEpoch && coding.PendingBytes == 0
		if isDone || !time.Now().Before(deadline) {
			return coding, isDone, nil
		}
		_ = bar.Set64(int64(coding.CodedBytes))
	}
}

// requestColdCycle returns the epoch of the first GC cycle in which all blocks are cold that are old enough now.
// If that is a future cycle, it requests one, because the leader may otherwise defer it for hours.
func requestColdCycle(ctx context.Context, client *controlclient.Client, status *controlpb.Status) (uint64, error) {
	switch {
	case !status.Coding.GetIsEnabled():
		return 1, nil
	case status.Coding.IsColdEpochCurrent:
		return max(status.Cycle.GetEpoch(), 1), nil
	}
	_, err := controlclient.Call(ctx, client, controlpb.RunGC, &controlpb.RunGCRequest{Horizon: status.Epoch + 1})
	if fserr.Is(err, fserr.Denied) || fserr.Is(err, fserr.Conflict) {
		err = nil // The caller is no administrator, or sweeps are suspended. It waits for an automatic cycle.
	}
	return status.Epoch + 1, err
}

func (o *globalOptions) printCodingStatus(status *controlpb.CodingStatus) error {
	return o.printMessage(cmp.Or(status, new(controlpb.CodingStatus)), func(output io.Writer) {
		if !status.GetIsEnabled() {
			fmt.Fprintln(output, "Coding:    disabled")
		} else {
			scope := fmt.Sprint("blocks older than ", time.Duration(status.AfterNs))
			if status.AfterNs == math.MaxInt64 {
				scope = "the blocks that are already coded"
			}
			fmt.Fprintf(output, "Coding:    enabled, for %s\n", scope)
			fmt.Fprintf(output, "Survives:  the loss of 3 nodes, or of %s\n",
				english.Plural(int(status.DomainTolerance), "failure domain", ""))
		}
		if status == nil {
			return
		}
		fmt.Fprintf(output, "Coded:     %s, in %s of fragments\nSaved:     %s\n", humanize.IBytes(status.CodedBytes),
			humanize.IBytes(status.FragmentBytes), humanize.IBytes(status.SavedBytes))
		pending := humanize.IBytes(status.PendingBytes)
		if status.CountedEpoch == 0 {
			pending = "not yet counted by all storage nodes"
		}
		if fmt.Fprintf(output, "Pending:   %s\n", pending); status.Shortage != "" {
			fmt.Fprintf(output, "Warning:   %s\n", status.Shortage)
		}
	})
}

// writeCodingSummary writes the line of "vulcan status", unless coding is off and nothing is coded.
func writeCodingSummary(output io.Writer, status *controlpb.CodingStatus) {
	if status.GetIsEnabled() || status.GetFragmentBytes() > 0 {
		fmt.Fprintf(output, "Coding:    %s coded, %s saved, %s to convert\n", humanize.IBytes(status.CodedBytes),
			humanize.IBytes(status.SavedBytes), humanize.IBytes(status.PendingBytes))
	}
}
