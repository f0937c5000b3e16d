package snapshot

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	markChunkBytes = 256 << 10
	// maxRememberedMarks bounds the memory for omitting duplicate marks.
	maxRememberedMarks = 1 << 21
	// pinLimitFactor times a project's byte quota is what its snapshots may pin.
	pinLimitFactor = 2
)

// markWriter logs one mark set of a series.
type markWriter struct {
	store *Store
	// template has the fields that all updates of the set share.
	template *snapshotpb.Update
	// onlyCounts is set if the writer logs nothing.
	onlyCounts bool

	// mu guards the fields below during addTree.
	mu          sync.Mutex
	chunk       *snapshotpb.MarkChunk
	isMarked    map[placement.Mark]bool
	markedBytes uint64
}

func (s *Store) newMarkWriter(series *snapshotpb.Series) *markWriter {
	return &markWriter{
		store: s, template: newUpdate(series), chunk: new(snapshotpb.MarkChunk),
		isMarked: make(map[placement.Mark]bool),
	}
}

func (w *markWriter) newUpdate() *snapshotpb.Update {
	update := w.template.CloneVT()
	update.MarkedBytes = w.markedBytes
	return update
}

// addTree logs the marks of root, given that those of previousRoot are logged.
func (w *markWriter) addTree(ctx context.Context, previousRoot, root *snapshotpb.Entry) error {
	if err := snapshottree.VisitNewBlocks(ctx, w.store.ReadNode, previousRoot, root, w.addBlock); err != nil {
		return err
	}
	return w.logChunk(ctx)
}

func (w *markWriter) addSnapshots(ctx context.Context, snapshots []*snapshotpb.Snapshot) error {
	var previousRoot *snapshotpb.Entry
	for _, snapshot := range snapshots {
		if err := w.addTree(ctx, previousRoot, snapshot.Root); fserr.Is(err, fserr.NotFound) {
			return fmt.Errorf("snapshot %q lacks a block of its tree; unless a storage node with that block will "+
				"return, remove it with 'vulcan snapshot delete': %w", snapshot.Name, err)
		} else if err != nil {
			return err
		}
		previousRoot = snapshot.Root
	}
	return nil
}

func (w *markWriter) addBlock(ctx context.Context, reference *snapshotpb.BlockReference) error {
	hash, err := block.HashFromBytes(reference.Hash)
	w.mu.Lock()
	defer w.mu.Unlock()
	mark := placement.GetMark(hash)
	if err != nil || w.isMarked[mark] {
		return err
	}
	if len(w.isMarked) == maxRememberedMarks {
		clear(w.isMarked)
	}
	w.isMarked[mark] = true
	if w.markedBytes += uint64(reference.Length); w.onlyCounts {
		return nil
	}
	if w.chunk.Marks = binary.BigEndian.AppendUint64(w.chunk.Marks, uint64(mark)); len(w.chunk.Marks) < markChunkBytes {
		return nil
	}
	return w.logChunk(ctx)
}

func (w *markWriter) logChunk(ctx context.Context) error {
	if len(w.chunk.Marks) == 0 {
		return nil
	}
	update := w.newUpdate()
	update.Action = &snapshotpb.Update_AddMarks{AddMarks: w.chunk}
	w.chunk = &snapshotpb.MarkChunk{Index: w.chunk.Index + 1}
	return w.store.sendUpdate(ctx, update)
}

// discardMarks deletes no snapshot. Any new revision of a series drops its unpublished marks.
func (w *markWriter) discardMarks(ctx context.Context) error {
	return w.store.updateSeries(ctx, w.template.Directory, func(update *snapshotpb.Update) {
		update.Action = &snapshotpb.Update_Delete{}
	})
}

// compactMarks replaces the marks of a series with those of its present snapshots. Any read error aborts it.
func (s *Store) compactMarks(ctx context.Context, directory uint64) error {
	series, err := s.ReadSeries(ctx, directory)
	if err != nil || len(series.Snapshots) == 0 {
		return err
	}
	if series.HasScheduledSnapshot() && s.core.Control.Endpoint().Identity.Role != pki.RoleAdmin {
		return nil
	}
	marks := s.newMarkWriter(series)
	if err := marks.addSnapshots(ctx, series.Snapshots); err != nil {
		return err
	}
	update := marks.newUpdate()
	update.Action = &snapshotpb.Update_Compact{Compact: true}
	return s.sendUpdate(ctx, update)
}

// checkPinLimit returns EDQUOT if the series of export's project may not pin addedBytes more. For a scheduled
// snapshot only the scheduled ones count, so that an owner's snapshots cannot stop a schedule.
func (s *Store) checkPinLimit(ctx context.Context, export *Export, addedBytes uint64) error {
	project, rootShard := export.publication.Project, s.getShard(uint64(ids.RootInode))
	usage, err := leaderclient.Call(ctx, s.core.Control.GetRouter(), rootShard, namespacepb.GetUsage,
		&namespacepb.GetUsageRequest{Group: uint32(rootShard)})
	var limitBytes uint64
	for _, quota := range usage.GetQuotas() {
		if quota.Project == project {
			limitBytes = pinLimitFactor * uint64(quota.Limit.GetBytes())
		}
	}
	if limitBytes == 0 {
		return err
	}
	pinnedBytes, err := s.CountPinnedBytes(ctx)
	total := pinnedBytes[project] + addedBytes
	if err == nil && total > limitBytes && export.publication.Snapshot.IsScheduled {
		total, err = s.countScheduledBytes(ctx, export)
	}
	if err == nil && total > limitBytes {
		return fmt.Errorf("%w: the project's snapshots would pin %s, and may pin %s, %d times its quota; "+
			"delete a snapshot or raise the quota",
			syscall.EDQUOT, humanize.IBytes(total), humanize.IBytes(limitBytes), pinLimitFactor)
	}
	return err
}

// countScheduledBytes returns what export and the scheduled snapshots of its project would pin without the others.
func (s *Store) countScheduledBytes(ctx context.Context, export *Export) (uint64, error) {
	all, err := snapshottree.ListAllSeries(ctx, s.core.Control)
	if err != nil {
		return 0, err
	}
	var total uint64
	for _, series := range all {
		if series.Directory == export.directory {
			series.Snapshots = append(series.Snapshots, export.publication.Snapshot)
		} else if series.Project != export.publication.Project {
			continue
		}
		marks := s.newMarkWriter(series)
		marks.onlyCounts = true
		err := marks.addSnapshots(ctx, slices.DeleteFunc(series.Snapshots, func(snapshot *snapshotpb.Snapshot) bool {
			return !snapshot.IsScheduled
		}))
		if err != nil {
			return 0, err
		}
		total += marks.markedBytes
	}
	return total, nil
}

// CountPinnedBytes returns the bytes that the series of each project keep.
func (s *Store) CountPinnedBytes(ctx context.Context) (map[uint64]uint64, error) {
	all, err := snapshottree.ListAllSeries(ctx, s.core.Control)
	bytesByProject := make(map[uint64]uint64)
	for _, series := range all {
		bytesByProject[series.Project] += series.PinnedBytes
	}
	return bytesByProject, err
}
