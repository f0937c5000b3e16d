package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// journal/directory-splits.md explains these values.
const (
	// A directory is hot if several sessions add hotAdditionCount entries within one activityInterval.
	activityInterval = 250 * time.Millisecond
	hotAdditionCount = 32
	// largeEntryCount is the size at which a growing directory splits even if it is not hot.
	largeEntryCount = 16384

	// A cluster has about four shards per node, so this gives each node a partition.
	shardsPerPartition = 3
	minPartitionCount  = 4
	maxPartitionCount  = 32
)

// directoryActivity counts the entries that were added to each directory in the current
// activityInterval. The zero value is ready.
type directoryActivity struct {
	mutex       sync.Mutex
	byDirectory map[ids.Inode]additions
}

type additions struct {
	count              int
	lastSession        uint64
	hasSeveralSessions bool
}

func (a additions) isHot() bool {
	return a.count >= hotAdditionCount && a.hasSeveralSessions
}

func (d *directoryActivity) recordAddition(directory ids.Inode, session uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byDirectory == nil {
		d.byDirectory = make(map[ids.Inode]additions)
	}
	previous := d.byDirectory[directory]
	d.byDirectory[directory] = additions{
		count: previous.count + 1, lastSession: session,
		hasSeveralSessions: previous.hasSeveralSessions || previous.count > 0 && previous.lastSession != session,
	}
}

func (d *directoryActivity) getAdditions(directory ids.Inode) additions {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.byDirectory[directory]
}

func (d *directoryActivity) endInterval() (ended map[ids.Inode]additions) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ended, d.byDirectory = d.byDirectory, nil
	return ended
}

// mutateAndRecord serves Mutate, and records the entry that it adds, if any.
func (l *leader) mutateAndRecord(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	response, err := l.serveMutation(ctx, request)
	if err == nil && response.GetDirectory() != nil && !response.Existed && request.GetRemove() == nil {
		l.activity.recordAddition(request.GetRoutingInode(), request.Id.Session)
	}
	return response, err
}

// runSplits splits the directories that grow hot or large, until ctx ends. A split
// that fails is tried again if its directory keeps growing.
func (l *leader) runSplits(ctx context.Context) {
	logger := l.service.options.Logger.With("shard", l.group.GetID())
	for ctxtime.Sleep(ctx, activityInterval) {
		for directory, added := range l.activity.endInterval() {
			if !l.shouldSplit(directory, added) {
				continue
			}
			if err := l.splitDirectory(ctx, directory); err != nil {
				logger.Debug("cannot split a directory yet", "directory", directory, "error", err)
				break
			}
			l.service.metrics.directorySplits.Inc()
			logger.Info("split a directory", "directory", directory)
		}
	}
}

// shouldSplit reports whether a directory is hot or large enough to be partitioned. A directory of one page
// is never split, so its listing stays atomic.
func (l *leader) shouldSplit(number ids.Inode, added additions) bool {
	reader := l.NewReader(l.group.GetDB())
	directory, err := reader.ReadInode(number)
	if err != nil || directory.EntryCount <= namespacepb.MaxPageEntries || !reader.CanSplit(directory) {
		return false
	}
	canSpread := l.service.options.Placement != PlacementLocal && len(l.service.listShards()) > 1
	return canSpread && (added.isHot() || directory.EntryCount >= largeEntryCount)
}

func (l *leader) splitDirectory(ctx context.Context, directory ids.Inode) error {
	split := &shardpb.SplitDirectory{Directory: uint64(directory), Slots: l.service.choosePartitionSlots(directory)}
	return l.Driver.SplitDirectory(ctx, split)
}

// choosePartitionSlots returns slots of different shards. It takes those that follow the
// directory's, because consecutive shards start with their leaders on different nodes.
func (s *Service) choosePartitionSlots(directory ids.Inode) (slots []uint32) {
	partitionCount := min(max(len(s.listShards())/shardsPerPartition, minPartitionCount), maxPartitionCount)
	var shards []ids.GroupID
	for distance := ids.Slot(1); distance <= ids.SlotCount && len(slots) < partitionCount; distance++ {
		slot := (directory.Slot() + distance) % ids.SlotCount
		if shard := s.options.Router.GetSlotGroup(slot); !slices.Contains(shards, shard) {
			shards, slots = append(shards, shard), append(slots, uint32(slot))
		}
	}
	return slots
}
