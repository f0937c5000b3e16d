// Package fsck checks a running cluster: the structure of the namespace, and
// that each block of each file and of its retained history has three good copies or a complete stripe.
//
// It changes nothing and blocks no client. Its scans are not snapshots, so a change
// in progress can look like damage; a finding is reported only if it persists
// unchanged over several checks.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// confirmationCount is the number of further checks that a finding must fail.
	confirmationCount = 2
	confirmationDelay = 100 * time.Millisecond
	// busyConfirmationTime extends the checks while the namespace changes. An
	// intent on an entry, or a move of an ancestor, does not show in an inode's ctime.
	busyConfirmationTime = 10 * time.Second
	// maxProblemCount bounds Report.Problems.
	maxProblemCount = 10_000
)

// Kind classifies a Problem.
type Kind string

// The kinds of problem.
const (
	// KindStructure is an inconsistency between entries and inodes.
	KindStructure Kind = "structure"
	// KindLost means that a block of the file cannot be read from the reachable nodes.
	KindLost Kind = "lost"
	// KindDegraded means that the file is readable, but a block lacks a copy or a fragment.
	KindDegraded Kind = "degraded"
)

// Problem is the damage of one inode.
type Problem struct {
	Kind  Kind      `json:"kind"`
	Inode ids.Inode `json:"inode"`
	// Path is one name of the inode. It starts with "<inode N>" where the chain
	// of names to the root is broken.
	Path        string `json:"path"`
	Description string `json:"description"`
	// IsHistory is set if the damage is in a deleted file or in overwritten versions.
	IsHistory bool `json:"history"`
}

// Report is the result of a check.
type Report struct {
	DirectoryCount uint64 `json:"directories"`
	// FileCount includes symbolic links and special files.
	FileCount uint64 `json:"files"`
	// BlockCount may count a block that several files share more than once.
	BlockCount uint64 `json:"blocks"`
	// ProblemCount exceeds the length of Problems if that list was truncated.
	ProblemCount     int       `json:"problem_count"`
	Problems         []Problem `json:"problems"`
	UnreachableNodes []string  `json:"unreachable_nodes"`
}

// Options configures Check.
type Options struct {
	// TrustIndex makes storage nodes answer from their index instead of
	// rereading and hashing each block.
	TrustIndex bool
	// ReportProgress, if set, receives the number of inodes checked so far.
	ReportProgress func(inodeCount uint64)
}

// Check checks the cluster of client. An error means that the check is
// incomplete; damage is in the report.
func Check(ctx context.Context, client *controlclient.Client, options Options) (*Report, error) {
	if _, err := client.RefreshMap(ctx); err != nil {
		return nil, err
	}
	source := &clusterSource{client}
	blocks := newBlockChecker(source, client, !options.TrustIndex)
	report := &Report{}
	structure, err := scanStructure(ctx, source, func(inode *namespacepb.ScannedInode) error {
		switch attributes := inode.State.Attributes; {
		case attributes.LinkCount == 0:
		case attributes.IsDirectory():
			report.DirectoryCount++
		default:
			report.FileCount++
		}
		if options.ReportProgress != nil {
			options.ReportProgress(report.DirectoryCount + report.FileCount)
		}
		return blocks.addFile(ctx, inode)
	})
	if err != nil {
		return nil, err
	}
	if err := blocks.checkBatch(ctx); err != nil {
		return nil, err
	}
	report.BlockCount = blocks.checkedCount
	problems, err := confirmFindings(ctx, source, structure.listFindings())
	if err != nil {
		return nil, err
	}
	blockProblems, err := blocks.confirmDamage(ctx)
	if err != nil {
		return nil, err
	}
	historyProblems, err := source.checkHistory(ctx)
	if err != nil {
		return nil, err
	}
	snapshotProblems, err := blocks.checkSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	problems = slices.Concat(problems, blockProblems, historyProblems, snapshotProblems)
	// Reverse order of kind puts structure and lost before degraded.
	slices.SortFunc(problems, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Inode, b.Inode),
			cmp.Compare(a.Description, b.Description))
	})
	report.ProblemCount = len(problems)
	report.Problems = append([]Problem{}, problems[:min(len(problems), maxProblemCount)]...)
	report.UnreachableNodes = append([]string{}, slices.Sorted(maps.Values(blocks.unreachable))...)
	return report, assignPaths(ctx, source, structure, report.Problems)
}

// confirmFindings returns the findings that further scans repeat, of inodes that
// did not change meanwhile. A scan can see a renamed inode twice or not at all.
func confirmFindings(ctx context.Context, source namespaceSource, findings map[finding]bool) ([]Problem, error) {
	deadline, isBusy := time.Now().Add(busyConfirmationTime), false
	var lastChangeTime int64
	changeTimes := make(map[finding]int64)
	for round := 0; len(findings) > 0 && (round < confirmationCount || isBusy && time.Now().Before(deadline)); round++ {
		time.Sleep(confirmationDelay)
		structure, err := scanStructure(ctx, source, func(*namespacepb.ScannedInode) error { return nil })
		if err != nil {
			return nil, err
		}
		isBusy = structure.hasIntent || round > 0 && (isBusy || structure.lastChangeTime != lastChangeTime)
		lastChangeTime = structure.lastChangeTime
		repeated := structure.listFindings()
		maps.DeleteFunc(findings, func(candidate finding, _ bool) bool { return !repeated[candidate] })
		if err := dropChangedFindings(ctx, source, findings, changeTimes); err != nil {
			return nil, err
		}
	}
	var problems []Problem
	for confirmed := range findings {
		problems = append(problems, Problem{
			Kind: KindStructure, Inode: confirmed.inode, Description: confirmed.description,
		})
	}
	return problems, nil
}

// dropChangedFindings deletes each finding whose inode's ctime differs from that
// in changeTimes, and records the ctime of the others.
func dropChangedFindings(
	ctx context.Context, source namespaceSource, findings map[finding]bool, changeTimes map[finding]int64,
) error {
	for candidate := range findings {
		state, err := source.getInode(ctx, candidate.inode)
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return fmt.Errorf("read inode %d: %w", candidate.inode, err)
		}
		changeTime := state.GetAttributes().GetCtimeNs()
		if previous, isRecorded := changeTimes[candidate]; isRecorded && previous != changeTime {
			delete(findings, candidate)
		}
		changeTimes[candidate] = changeTime
	}
	return nil
}

// assignPaths sets the Path of each problem, with one more scan of the entries.
func assignPaths(ctx context.Context, source namespaceSource, structure *structure, problems []Problem) error {
	if len(problems) == 0 {
		return nil
	}
	paths := make(map[ids.Inode]string)
	for _, problem := range problems {
		paths[problem.Inode] = fmt.Sprintf("<inode %d>", problem.Inode)
	}
	for _, shard := range source.listShards() {
		err := source.scanEntries(ctx, shard, func(entry *namespacepb.ScannedEntry) {
			if inode := ids.Inode(entry.Entry.GetInode()); paths[inode] != "" {
				paths[inode] = structure.getPathPrefix(ids.Inode(entry.Directory)) + string(entry.Name)
			}
		})
		if err != nil {
			return err
		}
	}
	paths[ids.RootInode] = "/"
	for index := range problems {
		problems[index].Path = paths[problems[index].Inode]
	}
	return nil
}
