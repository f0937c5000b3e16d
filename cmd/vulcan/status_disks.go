package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// countDisks returns the number of usable disks and of all disks that nodes have reported.
func countDisks(nodes []*controlpb.NodeStatus) (usableCount, totalCount int) {
	for _, node := range nodes {
		for _, disk := range node.Report.GetDisks() {
			totalCount++
			if node.IsUp && disk.Fault == "" {
				usableCount++
			}
		}
	}
	return usableCount, totalCount
}

func writeDiskRows(w io.Writer, nodes []*controlpb.NodeStatus) {
	table := newTableWriter(w)
	defer table.Flush()
	fmt.Fprintln(table, "\nNODE\tDIRECTORY\tBLOCKS\tUSED\tAVAILABLE\tLATENCY\tSTATE")
	for _, node := range nodes {
		state := "up"
		if !node.IsUp {
			state = "node is down"
		}
		for _, disk := range node.Report.GetDisks() {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\n", node.Name, disk.Directory, disk.BlockCount,
				humanize.IBytes(disk.UsedBytes), humanize.IBytes(disk.AvailableBytes),
				time.Duration(disk.LatencyNanoseconds).Round(100*time.Microsecond), cmp.Or(disk.Fault, state))
		}
	}
}
