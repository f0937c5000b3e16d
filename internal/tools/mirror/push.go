package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// SeriesStore is the part of snapshot.Store that a push uses.
type SeriesStore interface {
	ReadSeries(ctx context.Context, directory uint64) (*snapshotpb.Series, error)
	SetMirror(ctx context.Context, directory uint64, mirror *snapshotpb.Mirror) error
}

// Push describes one push.
type Push struct {
	Target Target
	// Location is the name under which the cluster records Target.
	Location string
	// KeyFile is the absolute path that the cluster records with it.
	KeyFile   string
	ClusterID string
	Path      string
	// UsedLocations has the locations that the cluster records for any series.
	UsedLocations []string
	// Series has the snapshots to send. That of the directory at Path precedes those of deleted directories.
	Series []*snapshotpb.Series
	Store  SeriesStore
	// Blocks returns bufpool buffers.
	Blocks snapshottree.Reader
	// RetainedCount, unless it is 0, limits the target to that many of the newest snapshots of Series.
	RetainedCount int
	// AdoptedCluster is "", AnyCluster, or the ID of a lost cluster whose snapshots of Path become this one's.
	AdoptedCluster string
	// IsRepair reads every block of the snapshots at the target, and replaces the damaged and missing ones.
	IsRepair bool
	// ReportProgress may be nil.
	ReportProgress func(Totals)
	// ReportWait, which may be nil, is called before the push waits for the requests of an earlier deletion.
	ReportWait func(deadline time.Time)

	// directoryErr is set if the directory at Path has no snapshot, although a deleted one has.
	directoryErr error
	// presentDirectory is the inode at Path, or 0.
	presentDirectory uint64
	// findSeriesPath returns the path that a directory has, or at which it was deleted, or "" if that is unknown.
	findSeriesPath func(ctx context.Context, directory uint64) (path string, isDeleted bool, _ error)
	// restoredNs is the time at which the cluster was last restored from a backup, or 0.
	restoredNs int64
}

// PushResult counts what a push sent and deleted.
type PushResult struct {
	Snapshots []string `json:"snapshots"`
	Totals
	Deleted      DeleteResult `json:"deleted"`
	AdoptedCount int          `json:"adopted_count"`
}

type pusher struct {
	Push
	sent progressCounter
	// base is a tree whose blocks this push has found at the target or sent, or nil.
	base *snapshotpb.Entry
}

// PushSnapshots sends the snapshots that the target lacks, newest first.
func PushSnapshots(ctx context.Context, push Push) (result PushResult, err error) {
	p := &pusher{Push: push, sent: progressCounter{report: push.ReportProgress}}
	result.Snapshots = []string{}
	err = runLocked(ctx, push.Target, sharedLockPrefix, func(locked Target) error {
		p.Target = locked
		defer func() { p.Target = push.Target }()
		roots, err := ListRoots(ctx, p.Target)
		if err == nil {
			result.AdoptedCount, err = p.updateOwnership(ctx, roots)
		}
		if err != nil {
			return err
		}
		selected, err := p.listSelectedSnapshots(ctx, roots)
		if err != nil {
			return err
		}
		var sent []Root
		for _, root := range selected {
			isSent, err := p.pushSnapshot(ctx, root, roots)
			if err != nil {
				return fmt.Errorf("push snapshot %q of %s: %w", root.Snapshot.Name, p.Path, err)
			}
			if isSent {
				result.Snapshots, sent = append(result.Snapshots, root.Snapshot.Name), append(sent, root)
			}
		}
		roots = append(roots, sent...)
		if slices.SortFunc(roots, compareRoots); len(p.listSeriesRoots(roots, p.presentDirectory)) > 0 {
			err = p.supersedeRoots(ctx, roots)
		}
		return cmp.Or(err, p.directoryErr)
	})
	if err == nil && p.RetainedCount > 0 {
		if result.Deleted, err = p.deleteExpiredRoots(ctx); err != nil {
			err = fmt.Errorf("the push is complete, but older snapshots were not deleted: %w", err)
		}
	}
	result.Totals = p.sent.totals
	return result, err
}

// listSelectedSnapshots returns the snapshots that the target should have, given those that it has, newest first.
func (p *pusher) listSelectedSnapshots(ctx context.Context, recorded []Root) (roots []Root, err error) {
	for _, series := range p.Series {
		label, minID := seriesLabel{path: p.Path}, ""
		if known := p.listSeriesRoots(recorded, series.Directory); len(known) > 0 {
			if label = known[0].getLabel(); label.path != p.Path {
				minID = known[0].ID // The pushes of that path have expired the older ones.
			}
		} else if label, err = p.updateLabel(ctx, series.Directory, label); err != nil {
			return nil, err
		}
		for _, snapshot := range series.Snapshots {
			if id := makeRootID(series.Directory, snapshot); id >= minID {
				root := Root{ID: id, MirrorRoot: &snapshotpb.MirrorRoot{
					ClusterId: p.ClusterID, Series: series.Directory, Snapshot: snapshot,
				}}
				root.setLabel(label)
				roots = append(roots, root)
			}
		}
	}
	own := p.listOwnRoots(slices.Concat(roots, recorded))
	slices.SortFunc(own, compareRoots)
	expired := p.listExpiredRoots(slices.CompactFunc(own, func(a, b Root) bool { return a.ID == b.ID }))
	slices.SortFunc(roots, func(a, b Root) int { return compareRoots(b, a) })
	return slices.DeleteFunc(roots, func(root Root) bool {
		_, isExpired := slices.BinarySearchFunc(expired, root, compareRoots)
		return isExpired
	}), nil
}

// pushSnapshot skips a snapshot that is among recorded, or that is deleted meanwhile.
func (p *pusher) pushSnapshot(ctx context.Context, root Root, recorded []Root) (isSent bool, err error) {
	done := &snapshotpb.Mirror{Location: p.Location, KeyFile: p.KeyFile, PushedTimeNs: root.Snapshot.TimeNs}
	isSame := func(other Root) bool { return other.ID == root.ID && other.Err == nil }
	if index := slices.IndexFunc(recorded, isSame); !p.IsRepair && index >= 0 {
		if !recorded[index].isConfirmed {
			if err := p.Target.PutRecord(ctx, confirmationPrefix+root.ID, nil); err != nil {
				return false, err
			}
		}
		return false, p.confirmMirror(ctx, root.Series, done)
	}
	active := &snapshotpb.Mirror{Location: p.Location, KeyFile: p.KeyFile, ActiveSnapshot: root.Snapshot.Name}
	err = p.Store.SetMirror(ctx, root.Series, active)
	if err == nil {
		err = p.sendTree(ctx, root, recorded)
	}
	if err != nil {
		series, readErr := p.Store.ReadSeries(ctx, root.Series)
		if readErr != nil || root.Snapshot.EqualVT(series.FindSnapshot(root.Snapshot.Name)) {
			return false, err
		}
		return false, p.Store.SetMirror(ctx, root.Series, &snapshotpb.Mirror{Location: p.Location, KeyFile: p.KeyFile})
	}
	err = putRoot(ctx, p.Target, root)
	if err == nil {
		err = p.Target.PutRecord(ctx, confirmationPrefix+root.ID, nil)
	}
	if err == nil {
		_, err = p.Target.ListRecords(ctx) // It fails if the target or the lock has disappeared meanwhile.
	}
	if err != nil {
		return false, err
	}
	p.base = root.Snapshot.Root
	return true, p.Store.SetMirror(ctx, root.Series, done)
}

func putRoot(ctx context.Context, target Target, root Root) error {
	encoded, err := root.MarshalVT()
	if err != nil {
		return err
	}
	return target.PutRecord(ctx, root.ID, encoded)
}

// sendTree stores every block of root that the target lacks.
func (p *pusher) sendTree(ctx context.Context, root Root, recorded []Root) error {
	if p.base != nil {
		return p.transferBlocks(ctx, p.base, root, p.sendBlock)
	}
	if err := waitForPendingDeletions(ctx, p.Target, p.ReportWait); err != nil {
		return err
	}
	if err := createReserve(ctx, p.Target); err != nil {
		return err
	}
	var recordedBase *snapshotpb.Entry
	for _, other := range recorded {
		if !p.IsRepair && other.Err == nil && (other.Series == root.Series || string(other.Path) == p.Path) {
			recordedBase = other.Snapshot.Root
		}
	}
	err := p.transferBlocks(ctx, recordedBase, root, p.sendBlock)
	switch {
	case recordedBase == nil:
		return err
	case isDamage(err):
		return p.transferBlocks(ctx, nil, root, p.sendBlock)
	case err != nil:
		return err
	}
	return p.sendLostBlocks(ctx, root)
}

// sendLostBlocks stores the blocks of root that the target's listing lacks. It takes 8 bytes of memory per listed
// block. Two hashes can have the same mark, so it does not replace the requests for the blocks that are new.
func (p *pusher) sendLostBlocks(ctx context.Context, root Root) error {
	var marks []placement.Mark
	for hash, err := range p.Target.ListBlocks(ctx) {
		if err != nil {
			return err
		}
		marks = append(marks, placement.GetMark(hash))
	}
	slices.Sort(marks)
	return p.transferBlocks(ctx, nil, root,
		func(ctx context.Context, hash block.Hash, reference *snapshotpb.BlockReference) error {
			if _, isListed := slices.BinarySearch(marks, placement.GetMark(hash)); isListed {
				return nil
			}
			return p.sendBlock(ctx, hash, reference)
		})
}

func (p *pusher) transferBlocks(ctx context.Context, base *snapshotpb.Entry, root Root, transfer blockTransfer) error {
	return transferNewBlocks(ctx, snapshottree.NewNodeReader(p), base, root.Snapshot.Root, transfer)
}

// confirmMirror records a snapshot that an interrupted push has completed.
func (p *pusher) confirmMirror(ctx context.Context, directory uint64, done *snapshotpb.Mirror) error {
	for _, series := range p.Series {
		known := series.FindMirror(p.Location)
		isOutdated := known.GetPushedTimeNs() < done.PushedTimeNs || known.GetActiveSnapshot() != "" ||
			known.GetKeyFile() != done.KeyFile
		if series.Directory == directory && isOutdated {
			return p.Store.SetMirror(ctx, directory, done)
		}
	}
	return nil
}

// ReadBlock reads a tree block. The cluster may have deleted the snapshot that is the base.
func (p *pusher) ReadBlock(ctx context.Context, reference *snapshotpb.BlockReference) ([]byte, error) {
	data, err := p.Blocks.ReadBlock(ctx, reference)
	if err == nil {
		return data, nil
	}
	data, targetErr := targetReader{p.Target}.ReadBlock(ctx, reference)
	if targetErr != nil {
		return nil, fmt.Errorf("%w, and %w", err, targetErr)
	}
	return data, nil
}

func (p *pusher) sendBlock(ctx context.Context, hash block.Hash, reference *snapshotpb.BlockReference) error {
	if p.IsRepair {
		if data, err := (targetReader{p.Target}).ReadBlock(ctx, reference); err == nil {
			bufpool.Put(data)
			return nil
		}
	} else if isPresent, err := p.Target.HasBlock(ctx, hash); isPresent || err != nil {
		return err
	}
	return p.uploadBlock(ctx, hash, reference)
}

func (p *pusher) uploadBlock(ctx context.Context, hash block.Hash, reference *snapshotpb.BlockReference) error {
	data, err := p.Blocks.ReadBlock(ctx, reference)
	if err != nil {
		return fmt.Errorf("read block %s from the cluster: %w", hash, err)
	}
	if err := p.Target.PutBlock(ctx, hash, data); err != nil {
		return err
	}
	p.sent.addBlock(len(data))
	bufpool.Put(data)
	return nil
}
