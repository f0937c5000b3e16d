package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/user"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/cluster/activity"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func init() { registerCommand(groupAdmin, newLimitCommand) }

func newLimitCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "limit",
		Short: "Set the weights and caps of users and clients",
		Long: "Users share a saturated node equally, unless they have weights. A cap applies to the whole\n" +
			"cluster, even if it is idle. A change takes effect within seconds.",
	}
	command.AddCommand(newLimitSetCommand(options), newLimitListCommand(options), newLimitRemoveCommand(options))
	return command
}

// limitSubject has the flags that select a limit.
type limitSubject struct{ user, client string }

func (s *limitSubject) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&s.user, "user", "", "the user's login `name` or uid")
	command.Flags().StringVar(&s.client, "client", "", "the `name` in the client's certificate")
}

// fillLimit sets the client or the uid of limit.
func (s *limitSubject) fillLimit(limit *controlpb.Limit) error {
	if (s.user == "") == (s.client == "") {
		return errors.New("expected one of --user and --client")
	}
	if limit.Client = s.client; s.client != "" {
		return nil
	}
	uid, err := strconv.ParseUint(s.user, 10, 32)
	if err != nil {
		account, lookupErr := user.Lookup(s.user)
		if lookupErr != nil {
			return fmt.Errorf("--user %q is neither a uid nor a login name on this machine", s.user)
		}
		uid, err = strconv.ParseUint(account.Uid, 10, 32)
	}
	limit.Uid = uint32(uid)
	return err
}

func newLimitSetCommand(options *globalOptions) *cobra.Command {
	var (
		subject limitSubject
		byteCap config.ByteSize
		limit   controlpb.Limit
	)
	command := &cobra.Command{
		Use:   "set",
		Short: "Set a weight or a cap, and keep the other values",
		Example: "  vulcan limit set --client sequencer07 --weight 10\n" +
			"  vulcan limit set --user ada --calls 2000 --bytes 500MiB",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isChanged := command.Flags().Changed
			request := &controlpb.SetLimitRequest{
				Limit: &limit, KeepsWeight: !isChanged("weight"), KeepsCalls: !isChanged("calls"),
				KeepsBytes: !isChanged("bytes"),
			}
			if request.KeepsWeight && request.KeepsCalls && request.KeepsBytes {
				return errors.New("expected --weight, --calls or --bytes")
			}
			if isChanged("weight") && limit.Weight == 0 {
				return errors.New("--weight is 0, expected a positive number; the default is 1")
			}
			limit.BytesPerSecond = uint64(byteCap.Bytes)
			if err := subject.fillLimit(&limit); err != nil {
				return err
			}
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				return options.setLimit(command.Context(), client, request)
			})
		},
	}
	subject.addFlags(command)
	command.Flags().Float64Var(&limit.Weight, "weight", 0, "the `share` of a saturated node; the others have 1")
	command.Flags().Uint64Var(&limit.CallsPerSecond, "calls", 0,
		"cap on the `count` of metadata calls per second; 0 is unlimited")
	command.Flags().Var(&byteCap, "bytes", "cap on the bytes read and written per second; 0 is unlimited")
	return command
}

func newLimitRemoveCommand(options *globalOptions) *cobra.Command {
	var subject limitSubject
	command := &cobra.Command{
		Use:     "remove",
		Short:   "Remove the weight and the caps of a user or client",
		Example: "  vulcan limit remove --user ada",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, limit := command.Context(), new(controlpb.Limit)
			if err := subject.fillLimit(limit); err != nil {
				return err
			}
			return options.useControlClient(ctx, func(client *controlclient.Client) error {
				response, err := controlclient.Call(ctx, client, controlpb.ListLimits, new(controlpb.ListLimitsRequest))
				if err != nil {
					return err
				}
				if !slices.ContainsFunc(response.Uses, func(use *controlpb.LimitUse) bool {
					return use.Limit.Client == limit.Client && use.Limit.Uid == limit.Uid
				}) {
					return fmt.Errorf("%s has no limit", activity.FormatLimitSubject(limit))
				}
				return options.setLimit(ctx, client, &controlpb.SetLimitRequest{Limit: limit})
			})
		},
	}
	subject.addFlags(command)
	return command
}

func (o *globalOptions) setLimit(
	ctx context.Context, client *controlclient.Client, request *controlpb.SetLimitRequest,
) error {
	limit, err := controlclient.Call(ctx, client, controlpb.SetLimit, request)
	if err != nil {
		return err
	}
	return o.printMessage(limit, func(w io.Writer) {
		calls, bytes := formatCaps(limit)
		fmt.Fprintf(w, "%s: weight %g, calls/s %s, bytes/s %s\n",
			activity.FormatLimitSubject(limit), cmp.Or(limit.Weight, 1), calls, bytes)
	})
}

func newLimitListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the limits, with the use of each cap in the last second",
		Example: "  vulcan limit list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			return options.useControlClient(ctx, func(client *controlclient.Client) error {
				response, err := controlclient.Call(ctx, client, controlpb.ListLimits, new(controlpb.ListLimitsRequest))
				if err != nil {
					return err
				}
				return options.printMessage(response, func(w io.Writer) { writeLimits(w, response.Uses) })
			})
		},
	}
}

func writeLimits(w io.Writer, uses []*controlpb.LimitUse) {
	table := newTableWriter(w)
	fmt.Fprintln(table, "LIMIT\tWEIGHT\tCALLS/S\tBYTES/S\tWAITING")
	for _, use := range uses {
		calls, bytes := formatCaps(use.Limit)
		if use.Limit.CallsPerSecond > 0 {
			calls = fmt.Sprintf("%.0f of %s", use.Calls.GetRate(), calls)
		}
		if use.Limit.BytesPerSecond > 0 {
			bytes = humanize.IBytes(uint64(use.Bytes.GetRate())) + " of " + bytes
		}
		fmt.Fprintf(table, "%s\t%g\t%s\t%s\t%.1f\n", activity.FormatLimitSubject(use.Limit),
			cmp.Or(use.Limit.Weight, 1), calls, bytes, use.Calls.GetWaitingCount()+use.Bytes.GetWaitingCount())
	}
	table.Flush()
}

func formatCaps(limit *controlpb.Limit) (calls, bytes string) {
	calls, bytes = "unlimited", "unlimited"
	if limit.CallsPerSecond > 0 {
		calls = strconv.FormatUint(limit.CallsPerSecond, 10)
	}
	if limit.BytesPerSecond > 0 {
		bytes = humanize.IBytes(limit.BytesPerSecond)
	}
	return calls, bytes
}
