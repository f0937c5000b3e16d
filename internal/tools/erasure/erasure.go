// Package erasure removes files' revisions, bytes and names from all nodes, and records who has confirmed it.
//
// An erasure deletes no block itself. It ends the files' retention, lets garbage collection run, and then has
// every node purge whatever is deleted. So a block that anything still references stays, and is reported.
//
// The caller excludes shard splits. It takes no other lock. Garbage collection waits for the pin of any export or
// copy that could still have read the files, and the holders are listed again after it.
package erasure

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// maxCollectionCount covers an inode's versions, the inode itself, and handles that were about to close.
const maxCollectionCount = 4

// Options configures an Erasure.
type Options struct {
	// KeyFiles are tried on each mirror, after the key file of its last push. Each must open one.
	KeyFiles []string
	// ForgottenCaches has the locations of disk caches that no longer exist.
	ForgottenCaches []string
	// ReportStep receives a description of each step as it begins.
	ReportStep func(description string)
}

// Erasure is one job. Its methods are not safe for concurrent use.
type Erasure struct {
	Receipt *Receipt

	core    *fsclient.Client
	tree    *treeclient.Client
	options Options
	// clusterMap is from the start of the job.
	clusterMap *placement.Map
	hashes     map[block.Hash]bool
	// suffixes has, for each present or former directory on a path, the rest of that path.
	suffixes map[uint64][]pathSuffix
	// movedInodes has the files that history lists under one of the paths, which is the value, although they moved
	// away before a directory on it got its name. They may be unrelated, so they are holders.
	movedInodes map[uint64]string
	// directoryPaths is the cache of findDirectoryPath.
	directoryPaths map[uint64]string
	// names has the present and former names of the files, as of the last ListHolders.
	names []*shardpb.FoundName
	// pendingPaths has the files that AdoptPending has read.
	pendingPaths []string
}

// Start finds the files that have, or had, one of paths. It changes nothing.
func Start(ctx context.Context, tree *treeclient.Client, paths []string, options Options) (*Erasure, error) {
	core := tree.Core
	receipt := &Receipt{Format: receiptFormat, ClusterID: core.Control.GetMap().Record().ClusterId, Files: []File{}}
	receipt.RestoreID = core.Control.GetMap().Record().ReplacedClusterId
	for _, given := range paths {
		cleaned := path.Join("/", given)
		receipt.Paths, receipt.RawPaths = append(receipt.Paths, cleaned), append(receipt.RawPaths, []byte(cleaned))
	}
	receipt.StartTime = time.Unix(0, core.Clock.Now()).UTC()
	receipt.NamedSince, receipt.UnmatchedPaths = receipt.StartTime, slices.Clone(receipt.RawPaths)
	return newErasure(ctx, tree, receipt, options, math.MaxInt64)
}

// Resume continues the erasure of receipt. It leaves a file that has since got one of the paths.
func Resume(ctx context.Context, tree *treeclient.Client, receipt *Receipt, options Options) (*Erasure, error) {
	record := tree.Core.Control.GetMap().Record()
	if clusterID := record.ClusterId; clusterID != receipt.ClusterID {
		return nil, fmt.Errorf("the receipt is for cluster %s, and this is cluster %s", receipt.ClusterID, clusterID)
	}
	if record.ReplacedClusterId == receipt.RestoreID {
		return newErasure(ctx, tree, receipt, options, math.MinInt64)
	}
	// A restored cluster reuses the inode numbers that its backup lacks, so a path or hash must confirm each.
	receipt.FormerFiles, receipt.Files = append(receipt.FormerFiles, receipt.Files...), []File{}
	receipt.RestoreID = record.ReplacedClusterId
	unmatchedPaths := slices.Clone(receipt.UnmatchedPaths)
	e, err := newErasure(ctx, tree, receipt, options, receipt.StartTime.UnixNano())
	// A file that the receipt never listed had left the path, and its history, before the erasure began.
	receipt.Files = slices.DeleteFunc(receipt.Files, func(found File) bool {
		return !slices.ContainsFunc(receipt.FormerFiles, func(listed File) bool { return listed.Inode == found.Inode })
	})
	receipt.UnmatchedPaths = unmatchedPaths // Such a file is not erased, so it matches no path.
	if len(receipt.Files) > 0 {
		receipt.NamedUntil = time.Time{} // The backup has brought names back.
	}
	return e, err
}

// newErasure adds to receipt the files that got one of its paths by maxStartNs.
func newErasure(
	ctx context.Context, tree *treeclient.Client, receipt *Receipt, options Options, maxStartNs int64,
) (_ *Erasure, err error) {
	e := &Erasure{
		Receipt: receipt, core: tree.Core, tree: tree, options: options, clusterMap: tree.Core.Control.GetMap(),
		suffixes: make(map[uint64][]pathSuffix), movedInodes: make(map[uint64]string),
	}
	if e.hashes, err = receipt.decodeHashes(); err != nil {
		return nil, err
	}
	for _, rawPath := range receipt.RawPaths {
		search := pathSearch{erasure: e, path: string(rawPath), maxStartNs: maxStartNs}
		err := search.visitDirectory(ctx, uint64(ids.RootInode), string(rawPath[1:]), period{0, math.MaxInt64})
		if err != nil {
			return nil, fmt.Errorf("erase %s: %w", rawPath, err)
		}
	}
	return e, nil
}

func (e *Erasure) getTime() time.Time { return time.Unix(0, e.core.Clock.Now()).UTC() }

func (e *Erasure) listInodes() (inodes []uint64) {
	for _, file := range e.Receipt.Files {
		inodes = append(inodes, file.Inode)
	}
	slices.Sort(inodes)
	return inodes
}

func (e *Erasure) listHashes() []block.Hash {
	return slices.SortedFunc(maps.Keys(e.hashes), func(a, b block.Hash) int { return bytes.Compare(a[:], b[:]) })
}

// Run erases the files, after a ListHolders that found none. It writes the receipt before each step that
// loses what a later one needs. A nil error does not imply that the receipt is complete.
func (e *Erasure) Run(ctx context.Context, receiptPath string) error {
	if err := e.checkSweepsEnabled(ctx); err != nil {
		return err
	}
	e.Receipt.IsComplete, e.Receipt.EndTime = false, time.Time{}
	steps := []func(context.Context) error{
		func(context.Context) error { return e.removePending() },
		e.removeNames, e.ListHolders, e.reclaimFiles, e.ListHolders, e.purgeNodes, e.checkNoSplit,
	}
	for _, step := range steps {
		if err := e.Receipt.writeFile(receiptPath); err != nil {
			return err
		}
		if err := step(ctx); err != nil {
			return fmt.Errorf("%w; continue with \"vulcan erase --resume %s\"", err, receiptPath)
		}
	}
	hasProblem := slices.ContainsFunc(e.Receipt.Outcomes, func(outcome Outcome) bool { return outcome.Problem != "" })
	e.Receipt.IsComplete, e.Receipt.EndTime = !hasProblem && len(e.Receipt.Holders) == 0, e.getTime()
	return e.Receipt.writeFile(receiptPath)
}

// checkSweepsEnabled fails if garbage collection would be refused, after the files and their history are deleted.
func (e *Erasure) checkSweepsEnabled(ctx context.Context) error {
	clusterMap, err := e.core.Control.RefreshMap(ctx)
	if err == nil && clusterMap.Record().IsSweepSuspended {
		return errors.New("an erasure needs GC, which is suspended after a declared loss; " +
			"see 'vulcan status', and repeat this command after 'vulcan gc resume'")
	}
	return err
}

// checkNoSplit fails if a split may have copied names to a shard that was not purged.
func (e *Erasure) checkNoSplit(ctx context.Context) error {
	return e.core.Control.CheckNoSplit(ctx, e.clusterMap)
}

func (e *Erasure) removeNames(ctx context.Context) error {
	for _, name := range e.names {
		if name.IsFormer {
			continue
		}
		directory, err := e.getWholeDirectory(ctx, name.Directory)
		if err == nil {
			_, err = e.core.Meta.Remove(ctx, nil, &namespacepb.Remove{
				Directory: directory.Attributes.Inode, Name: name.Name, ExpectedInode: name.Inode,
			})
		}
		if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) {
			return fmt.Errorf("remove %q: %w", name.Name, err)
		}
	}
	return nil
}

// reclaimFiles ends the files' history, and collects garbage. A file that is still open becomes an outcome.
func (e *Erasure) reclaimFiles(ctx context.Context) error {
	if holders := e.Receipt.Holders; len(holders) > 0 {
		return fmt.Errorf("the %s %s appeared during the erasure; %s",
			holders[0].Kind, holders[0].Name, holders[0].Action)
	}
	e.options.ReportStep("Deleting the history")
	if err := e.eraseHistory(ctx); err != nil {
		return err
	}
	if e.Receipt.NamedUntil.IsZero() {
		e.Receipt.NamedUntil = e.getTime()
	}
	for range maxCollectionCount {
		_, err := e.core.Control.CollectGarbage(ctx, nil, func(progress controlclient.Collection) {
			e.options.ReportStep("Collecting garbage, and waiting for " + progress.WaitingFor)
		})
		if err != nil {
			return err
		}
		if remaining, err := e.listRemainingFiles(ctx); err != nil || len(remaining) == 0 {
			return err
		}
	}
	return nil
}

func (e *Erasure) eraseHistory(ctx context.Context) error {
	inodes := e.listInodes()
	var directories []uint64
	for _, name := range e.names {
		directories = append(directories, name.Directory)
	}
	slices.Sort(directories)
	return e.core.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		isLocal := func(inode uint64) bool { return e.clusterMap.GetShard(ids.Inode(inode).Slot()) == shard }
		if !slices.ContainsFunc(inodes, isLocal) && !slices.ContainsFunc(directories, isLocal) {
			return nil
		}
		for cursor := []byte(nil); ; {
			request := &shardpb.EraseHistoryRequest{
				Group: uint32(shard), Cursor: cursor, Inodes: inodes, Directories: directories,
			}
			response, err := leaderclient.Call(ctx, e.core.Control.GetRouter(), shard, shardpb.EraseHistory, request)
			if cursor = response.GetCursor(); len(cursor) == 0 {
				return err
			}
		}
	})
}

func (e *Erasure) listRemainingFiles(ctx context.Context) (remaining []Outcome, _ error) {
	for _, file := range e.Receipt.Files {
		contents, err := e.readFileBlocks(ctx, file.Inode)
		if err != nil {
			return nil, err
		}
		if !contents.IsReclaimed {
			remaining = append(remaining, Outcome{"file", file.Path, "a process still has it open"})
		}
	}
	return remaining, nil
}

func (e *Erasure) purgeNodes(ctx context.Context) error {
	remaining, err := e.listRemainingFiles(ctx)
	if err != nil {
		return err
	}
	e.options.ReportStep("Purging the metadata nodes")
	metadataOutcomes := purgeMetadata(ctx, e.core.Control)
	e.options.ReportStep("Purging the storage nodes and mounts")
	blockOutcomes, err := purgeBlocks(ctx, e.core.Control, e.listHashes(), e.options.ForgottenCaches)
	e.Receipt.Outcomes = slices.Concat(e.Receipt.Outcomes, remaining, metadataOutcomes, blockOutcomes)
	return cmp.Or(err, context.Cause(ctx))
}
