package simulation

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/backup"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const (
	// exportChannel is the key of an exporter's pin in gcSession.pins.
	exportChannel = channelCount
	// seriesUpdateTag begins a log entry that is a snapshotpb.Update.
	seriesUpdateTag = 0
)

// runExports models snapshots of single files. Each has its own series, on any shard, and stamps no block (G6).
func (c *gcClient) runExports() {
	s, w := c.scenario, c.scenario.world
	for ; !s.isEnding; w.Sleep(w.DrawDuration(0, 200*time.Millisecond)) {
		if len(s.savedVersions) > 0 {
			c.exportFile(world.DrawElement(w, slices.Sorted(maps.Keys(s.savedVersions))...))
		}
	}
	c.activeCount--
}

func (c *gcClient) exportFile(inode uint64) {
	s, w, session := c.scenario, c.scenario.world, c.session
	epoch := session.epoch
	if s.bug != bugPinAfterCut {
		session.pins[exportChannel] = epoch
	}
	defer delete(session.pins, exportChannel)
	state, err := readShard(s.metadata, inode,
		func(reader namespace.Reader, _ *struct{}) (*namespacepb.InodeState, error) {
			return reader.GetInode(ids.Inode(inode))
		}, nil)
	if err != nil || state.Attributes.LinkCount == 0 {
		return
	}
	w.Sleep(w.DrawDuration(0, world.DrawElement(w, 10*time.Millisecond, 3*time.Second)))
	switch s.bug {
	case bugPinAfterCut:
		epoch = session.epoch
		session.pins[exportChannel] = epoch
	case bugPublicationWithoutFence:
		epoch = math.MaxUint64
	}
	slotCount := s.shardCount
	if s.growth != nil {
		slotCount = ids.SlotCount
	}
	series := uint64(ids.MakeInode(ids.Slot(w.Random.IntN(slotCount)), w.Random.Uint64()|1))
	if err := s.publishVersion(series, state.Version, epoch); err != nil {
		w.Requiref(fserr.Is(err, fserr.Fenced) && s.endedSessions[session.id],
			"the publication of session %d from epoch %d failed: %v", session.id, epoch, err)
		w.Counters["fenced snapshot"]++
	} else {
		w.Counters["snapshot"]++
		delete(session.pins, exportChannel)
		s.snapshotVersions[series] = state.Version
		s.checkVersion(series, state.Version, "its publication")
		w.Sleep(w.DrawDuration(0, 2*time.Second))
		delete(s.snapshotVersions, series)
	}
	// The publication has set the revision, unless it was refused.
	for _, revision := range []uint64{series, 0} {
		deletion := &snapshotpb.Update_Delete{Delete: "s"}
		_ = s.updateSeries(
			&snapshotpb.Update{Directory: series, ExpectedRevision: revision, Id: ^series, Action: deletion})
	}
}

func (s *gcScenario) publishVersion(
	series uint64, version *namespacepb.Version, epoch ids.Epoch,
) error {
	chunk := new(snapshotpb.MarkChunk)
	for _, extent := range version.GetExtents() {
		chunk.Marks = binary.BigEndian.AppendUint64(chunk.Marks, uint64(placement.GetMark(block.Hash(extent.Hash))))
	}
	update := &snapshotpb.Update{Directory: series, Id: series, Action: &snapshotpb.Update_AddMarks{AddMarks: chunk}}
	world.Check(s.updateSeries(update))
	update.Action = &snapshotpb.Update_Publish{Publish: &snapshotpb.Publication{
		Snapshot: &snapshotpb.Snapshot{Name: "s", Root: &snapshotpb.Entry{Mode: syscall.S_IFDIR}}, Epoch: uint64(epoch),
	}}
	return s.updateSeries(update)
}

// updateSeries retries update until its result is definite.
func (m *metadata) updateSeries(update *snapshotpb.Update) error {
	encoded, err := update.MarshalVT()
	world.Check(err)
	_, err = callOwnerUntilDone(m, ids.Inode(update.Directory), func(l *shardLeader) (any, error) {
		result, err := l.replica.ProposeInTerm(l.ctx, l.term, append([]byte{seriesUpdateTag}, encoded...))
		refusal, _ := result.(error)
		return nil, cmp.Or(err, refusal)
	})
	return err
}

func (s *shardReplica) applySeriesUpdate(batch *pebble.Batch, command []byte) (any, error) {
	update := new(snapshotpb.Update)
	world.Check(update.UnmarshalVT(command[1:]))
	return backup.SteppedSeries{Shard: s.replica.Group}.ApplyUpdate(batch, update)
}
