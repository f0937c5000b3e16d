package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func init() { registerCommand(groupAdmin, newStatusCommand) }

func newStatusCommand(options *globalOptions) *cobra.Command {
	var wait time.Duration
	var showsDisks bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, and what to do about any problem",
		Long: "Show the cluster's health. The exit code is 0 if the cluster is healthy and\n" +
			"fully replicated, and 10 if it is not.",
		Example: "  vulcan status\n  vulcan status --wait 10m   # between the restarts of a rolling upgrade",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				status, err := client.WaitUntilHealthy(command.Context(), wait)
				if fserr.Is(err, fserr.Unavailable) {
					if waits := client.ListReplicaWaits(command.Context()); len(waits) > 0 {
						return exitError{fmt.Errorf("the control group has no leader; %s; %s",
							strings.Join(waits, "; "), controlclient.ReplicaWaitAction), exitUnhealthy}
					}
					return exitError{
						fmt.Errorf("the control group has no leader; start a majority of the metadata nodes: %w", err),
						exitUnhealthy,
					}
				} else if err != nil {
					return err
				}
				status.Snapshots = summarizeSnapshots(command.Context(), client)
				writeText := func(w io.Writer) {
					if writeStatus(w, status); showsDisks {
						writeDiskRows(w, status.StorageNodes)
					}
				}
				if err := options.printMessage(status, writeText); err != nil || status.CountErrors() == 0 {
					return err
				}
				return exitError{
					fmt.Errorf("the cluster is unhealthy (problems: %d)", status.CountErrors()), exitUnhealthy,
				}
			})
		},
	}
	command.Flags().DurationVar(&wait, "wait", 2*time.Second,
		"how long to wait for an unhealthy cluster to become healthy")
	command.Flags().BoolVar(&showsDisks, "disks", false, "list every disk of the storage nodes")
	return command
}

func writeStatus(w io.Writer, status *controlpb.Status) {
	health, usage := "healthy", status.Usage
	if status.CountErrors() > 0 {
		health = "unhealthy"
	}
	fmt.Fprintf(w, "Cluster:   %s (id %s, map version %d)\n", health, status.ClusterId, status.MapVersion)
	replication := ""
	if status.ReplicaCount > 0 {
		replication = fmt.Sprintf(", replica count %d", status.ReplicaCount)
	}
	fmt.Fprintf(w, "Metadata:  %d of %d nodes up, %d shards, %s inodes%s\n",
		controlpb.CountUp(status.MetadataNodes), len(status.MetadataNodes), status.ShardCount,
		humanize.Comma(int64(usage.GetInodeCount())), replication)
	if growth := status.Growth; growth != nil {
		fmt.Fprintf(w, "Growth:    to %d shards; %s\n", growth.PlannedShardCount, describeGrowth(growth))
	}
	fmt.Fprintf(w, "Storage:   %d of %d nodes up, %s used, %s available\n",
		controlpb.CountUp(status.StorageNodes), len(status.StorageNodes), humanize.IBytes(usage.GetUsedBytes()),
		humanize.IBytes(usage.GetAvailableBytes()))
	if usableCount, totalCount := countDisks(status.StorageNodes); totalCount > len(status.StorageNodes) {
		fmt.Fprintf(w, "Disks:     %d of %d up\n", usableCount, totalCount)
	}
	writeCodingSummary(w, status.Coding)
	writeSnapshotSummary(w, status.Snapshots)
	fmt.Fprintf(w, "Sessions:  %d\n", status.SessionCount)
	fmt.Fprintf(w, "GC:        epoch %d, horizon %d", status.Epoch, status.Horizon)
	if cycle := status.Cycle; cycle != nil {
		fmt.Fprintf(w, ", last cycle took %s", time.Duration(cycle.DurationNanoseconds).Round(time.Millisecond))
	}
	fmt.Fprintln(w)
	for _, problem := range status.Problems {
		severity := "Problem:"
		if problem.IsWarning {
			severity = "Warning:"
		}
		fmt.Fprintf(w, "\n%-10s %s\nAction:    %s\n", severity, problem.Description, problem.Action)
	}
}
