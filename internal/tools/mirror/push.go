package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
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
	// Series has the snapshots to send.
	Series []*snapshotpb.Series
	Store  SeriesStore
	// Blocks returns bufpool buffers.
	Blocks snapshottree.Reader
	// RetainedCount, unless it is 0, limits the target to that many of the newest snapshots of Path.
	RetainedCount int
	// IsRepair reads every block of the snapshots at the target, and replaces the damaged and missing ones.
	IsRepair bool
	// ReportProgress may be nil.
	ReportProgress func(Totals)
}

// PushResult counts what a push sent and deleted.
type PushResult struct {
	Snapshots []string `json:"snapshots"`
	Totals
	Deleted DeleteResult `json:"deleted"`
}

type pusher struct {
	Push
	sent progressCounter
	// base is a tree whose blocks are all at the target, or nil.
	base *snapshotpb.Entry
}

// PushSnapshots sends the snapshots that the target lacks, newest first.
func PushSnapshots(ctx context.Context, push Push) (result PushResult, err error) {
	p := &pusher{Push: push, sent: progressCounter{report: push.ReportProgress}}
	result.Snapshots = []string{}
	err = runLocked(ctx, p.Target, sharedLockPrefix, func() error {
		roots, err := ListRoots(ctx, p.Target)
		if err != nil {
			return err
		}
		for _, root := range p.listSelectedSnapshots() {
			isSent, err := p.pushSnapshot(ctx, root, roots)
			if err != nil {
				return fmt.Errorf("push snapshot %q of %s: %w", root.Snapshot.Name, p.Path, err)
			}
			if isSent {
				result.Snapshots = append(result.Snapshots, root.Snapshot.Name)
			}
		}
		return nil
	})
	if result.Totals = p.sent.totals; err != nil || p.RetainedCount == 0 {
		return result, err
	}
	if result.Deleted, err = deleteExpiredRoots(ctx, p.Target, p.Path, p.RetainedCount); err != nil {
		err = fmt.Errorf("the push is complete, but older snapshots were not deleted: %w", err)
	}
	return result, err
}

// listSelectedSnapshots returns the snapshots that the target should have, newest first.
func (p *pusher) listSelectedSnapshots() (roots []Root) {
	for _, series := range p.Series {
		for _, snapshot := range series.Snapshots {
			roots = append(roots, Root{ID: makeRootID(series.Directory, snapshot), MirrorRoot: &snapshotpb.MirrorRoot{
				ClusterId: p.ClusterID, Series: series.Directory, Path: []byte(p.Path), Snapshot: snapshot,
			}})
		}
	}
	slices.SortFunc(roots, func(a, b Root) int { return cmp.Compare(b.ID, a.ID) })
	return roots[:min(len(roots), cmp.Or(p.RetainedCount, len(roots)))]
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
		p.base = root.Snapshot.Root
		return false, p.confirmMirror(ctx, root.Series, done)
	}
	for _, other := range slices.Backward(recorded) {
		if p.base == nil && !p.IsRepair && (other.GetSeries() == root.Series || string(other.GetPath()) == p.Path) {
			p.base = other.Snapshot.Root
		}
	}
	active := &snapshotpb.Mirror{Location: p.Location, KeyFile: p.KeyFile, ActiveSnapshot: root.Snapshot.Name}
	err = p.Store.SetMirror(ctx, root.Series, active)
	if err == nil {
		err = transferNewBlocks(ctx, snapshottree.NewNodeReader(p), p.base, root.Snapshot.Root, p.sendBlock)
	}
	if err != nil {
		series, readErr := p.Store.ReadSeries(ctx, root.Series)
		if readErr != nil || root.Snapshot.EqualVT(series.FindSnapshot(root.Snapshot.Name)) {
			return false, err
		}
		return false, p.Store.SetMirror(ctx, root.Series, &snapshotpb.Mirror{Location: p.Location, KeyFile: p.KeyFile})
	}
	encoded, err := root.MarshalVT()
	if err == nil {
		err = p.Target.PutRecord(ctx, root.ID, encoded)
	}
	if err == nil {
		err = p.Target.PutRecord(ctx, confirmationPrefix+root.ID, nil)
	}
	if err != nil {
		return false, err
	}
	p.base = root.Snapshot.Root
	return true, p.Store.SetMirror(ctx, root.Series, done)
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
		if _, err := (targetReader{p.Target}).ReadBlock(ctx, reference); err == nil {
			return nil
		}
	} else if isPresent, err := p.Target.HasBlock(ctx, hash); isPresent || err != nil {
		return err
	}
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
