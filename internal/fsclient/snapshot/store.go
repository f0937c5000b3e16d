// Package snapshot creates and deletes snapshots, and decides who may enter them.
//
// A creation pins an epoch, takes a cut, exports one tree of it as blocks, logs the marks that the
// previous snapshot lacks, and publishes the root. It stamps no data block: the shard accepts the
// publication only while its fence is at most the pinned epoch (G6).
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	// firstCutDelay lets every leader learn of a cut in time. Each further attempt adds as much.
	firstCutDelay   = 200 * time.Millisecond
	maxAttemptCount = 10
)

var namePattern = regexp.MustCompile("^[A-Za-z0-9][A-Za-z0-9._:+-]{0,127}$")

// Store has the snapshots of a cluster. Its changes check no user's permissions.
type Store struct {
	core *fsclient.Client
	// ReadNode reads tree blocks.
	ReadNode snapshottree.NodeReader
}

// NewStore makes no call.
func NewStore(core *fsclient.Client) *Store {
	return &Store{core: core, ReadNode: snapshottree.NewNodeReader(snapshottree.ClusterReader{Blocks: core.Blocks})}
}

// Request describes a new snapshot.
type Request struct {
	Directory             uint64
	Path, Name            string
	IsShared, IsScheduled bool
	// ReportProgress may be nil.
	ReportProgress func(inodeCount uint64)
}

func isRetryable(err error) bool {
	return fserr.Is(err, fserr.Conflict) || fserr.Is(err, fserr.Fenced) || errors.Is(err, errCutUnreachable)
}

// CreateSnapshot takes another cut if it loses one.
func (s *Store) CreateSnapshot(ctx context.Context, request Request) (created *snapshotpb.Snapshot, err error) {
	if !namePattern.MatchString(request.Name) {
		return nil, fmt.Errorf("%w: the snapshot name %q must have 1 to 128 letters, digits or characters of "+
			"\"._:+-\", and start with a letter or digit", syscall.EINVAL, request.Name)
	}
	if snapshotpb.IsScheduledName(request.Name) {
		return nil, fmt.Errorf("%w: the snapshot name %q is reserved for schedules", syscall.EINVAL, request.Name)
	}
	if _, err := s.readSeriesWithout(ctx, request.Directory, request.Name); err != nil {
		return nil, err
	}
	err = s.useCut(ctx, func(cut *Cut) (err error) {
		created, err = s.createFromCut(ctx, cut, request)
		return err
	})
	return created, err
}

// useCut calls use with new cuts until its error is not retryable.
func (s *Store) useCut(ctx context.Context, use func(*Cut) error) error {
	for attempt := 1; ; attempt++ {
		cut, err := s.TakeCut(ctx, time.Duration(attempt)*firstCutDelay)
		if err == nil {
			err = use(cut)
			cut.Close()
		}
		if errors.Is(err, controlclient.ErrShardSplit) && ctx.Err() == nil {
			attempt-- // The splits are finite, and a longer delay would meet more of them.
		} else if !isRetryable(err) || ctx.Err() != nil || attempt == maxAttemptCount {
			return err
		}
	}
}

func (s *Store) createFromCut(ctx context.Context, cut *Cut, request Request) (*snapshotpb.Snapshot, error) {
	export, err := s.ExportTree(ctx, cut, request.Directory, request.ReportProgress)
	if err != nil {
		return nil, err
	}
	return s.PublishExport(ctx, export, request)
}

// PublishExport makes export a snapshot. It fails with the kind Fenced if the pin of its cut has ended.
func (s *Store) PublishExport(ctx context.Context, export *Export, request Request) (*snapshotpb.Snapshot, error) {
	created := export.publication.Snapshot
	created.Name, created.IsShared, created.IsScheduled = request.Name, request.IsShared, request.IsScheduled
	return created, retryConflicts(func() error {
		series, err := s.readSeriesWithout(ctx, export.directory, created.Name)
		if created.EqualVT(series.FindSnapshot(created.Name)) {
			return nil // The reply to an earlier attempt was lost.
		} else if err != nil {
			return err
		}
		var previousRoot *snapshotpb.Entry
		if count := len(series.Snapshots); count > 0 {
			previousRoot = series.Snapshots[count-1].Root
		}
		marks := s.newMarkWriter(series)
		err = marks.addTree(ctx, previousRoot, created.Root)
		if fserr.Is(err, fserr.NotFound) && previousRoot != nil { // The previous snapshot may have lost tree blocks.
			marks = s.newMarkWriter(series)
			err = marks.addTree(ctx, nil, created.Root)
		}
		if err != nil {
			return err
		}
		if err := s.checkPinLimit(ctx, export, marks.markedBytes); err != nil {
			return errors.Join(err, marks.discardMarks(ctx))
		}
		update := marks.newUpdate()
		update.Path, update.Action = []byte(request.Path), &snapshotpb.Update_Publish{Publish: export.publication}
		return s.sendUpdate(ctx, update)
	})
}

// retryConflicts needs no delay, because each conflict means that another update has succeeded.
func retryConflicts(update func() error) error {
	for attempt := 1; ; attempt++ {
		if err := update(); !fserr.Is(err, fserr.Conflict) || attempt == maxAttemptCount {
			return err
		}
	}
}

// ReadSeries returns an empty series if directory has none.
func (s *Store) ReadSeries(ctx context.Context, directory uint64) (*snapshotpb.Series, error) {
	shard := s.getShard(directory)
	request := &snapshotpb.ListSeriesRequest{ShardId: uint32(shard), OnlyDirectory: directory}
	page, err := leaderclient.Call(ctx, s.core.Control.GetRouter(), shard, snapshotpb.ListSeries, request)
	if err != nil {
		return nil, err
	}
	if len(page.Series) == 0 {
		return &snapshotpb.Series{Directory: directory}, nil
	}
	return page.Series[0], nil
}

// HasSnapshots reports whether directory has a snapshot or a schedule. Unlike ReadSeries, a scope permits it.
func (s *Store) HasSnapshots(ctx context.Context, directory uint64) (bool, error) {
	shard := s.getShard(directory)
	request := &snapshotpb.ListSeriesRequest{ShardId: uint32(shard), OnlyDirectory: directory, OnlyExistence: true}
	page, err := leaderclient.Call(ctx, s.core.Control.GetRouter(), shard, snapshotpb.ListSeries, request)
	if err != nil {
		return false, err
	}
	return page.HasSnapshots || len(page.Series) > 0 && page.Series[0].HasSnapshotsOrSchedule(), nil
}

// readSeriesWithout returns the series with EEXIST if it has a snapshot called name.
func (s *Store) readSeriesWithout(ctx context.Context, directory uint64, name string) (*snapshotpb.Series, error) {
	series, err := s.ReadSeries(ctx, directory)
	if series.FindSnapshot(name) != nil {
		err = fmt.Errorf("snapshot %q: %w", name, syscall.EEXIST)
	}
	return series, err
}

func (s *Store) getShard(directory uint64) ids.GroupID {
	return s.core.Control.GetMap().GetShard(ids.Inode(directory).Slot())
}

func newUpdate(series *snapshotpb.Series) *snapshotpb.Update {
	return &snapshotpb.Update{Directory: series.Directory, ExpectedRevision: series.Revision, Id: rand.Uint64() | 1}
}

func (s *Store) sendUpdate(ctx context.Context, update *snapshotpb.Update) error {
	router := s.core.Control.GetRouter()
	_, err := leaderclient.Call(ctx, router, s.getShard(update.Directory), snapshotpb.UpdateSeries, update)
	return err
}

// DeleteSnapshots removes those of names that exist, and then releases their blocks. In a series with scheduled
// snapshots, a client without an administrator's credentials leaves that to RunSchedules.
func (s *Store) DeleteSnapshots(ctx context.Context, directory uint64, names ...string) error {
	for _, name := range names {
		err := s.updateSeries(ctx, directory, func(update *snapshotpb.Update) {
			update.Action = &snapshotpb.Update_Delete{Delete: name}
		})
		if err != nil {
			return err
		}
	}
	if err := retryConflicts(func() error { return s.compactMarks(ctx, directory) }); err != nil {
		return fmt.Errorf("the snapshot is deleted, but its blocks stay until the next deletion: %w", err)
	}
	return nil
}

// updateSeries sends an update that is valid for any revision.
func (s *Store) updateSeries(ctx context.Context, directory uint64, setAction func(*snapshotpb.Update)) error {
	return retryConflicts(func() error {
		series, err := s.ReadSeries(ctx, directory)
		if err != nil {
			return err
		}
		update := newUpdate(series)
		setAction(update)
		return s.sendUpdate(ctx, update)
	})
}
