package core

import (
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// maxPeerDiskCount bounds the disks that a node remembers.
const maxPeerDiskCount = 4096

// peerTable remembers how far the log of each peer has come, under its disk id and
// under each of its creation ids. Changes are written with the next log record,
// and never cause one.
type peerTable struct {
	disks   map[uint64]*peerDisk
	changed []uint64
}

type peerDisk struct {
	bootID, sequence  uint64
	contactTick       uint64
	coversCreationIDs bool
	isChanged         bool
}

func newPeerTable(logged map[uint64]*multiraftpb.PeerProgress) peerTable {
	table := peerTable{disks: map[uint64]*peerDisk{}}
	for id, progress := range logged {
		table.disks[id] = &peerDisk{
			bootID: progress.BootId, sequence: progress.Sequence, coversCreationIDs: progress.CoversCreationIds,
		}
	}
	return table
}

// recordEnvelope returns a refusal if the sender started with a shorter log than it
// had reported before under an id that it has not retired, and otherwise nil.
func (t *peerTable) recordEnvelope(envelope *multiraftpb.Envelope, tickCount uint64) *multiraftpb.ProbeReply {
	// The rollback of one id implies that of all older ids. The disk id is the oldest.
	var rolledBackIDCount int
	if !t.recordProgress(envelope.DiskId, envelope.BootId, envelope, tickCount) {
		if rolledBackIDCount = 1; !t.disks[envelope.DiskId].coversCreationIDs {
			rolledBackIDCount += len(envelope.CreationIds)
		}
	}
	for index, id := range envelope.CreationIds {
		if !t.recordProgress(id, envelope.StartId, envelope, tickCount) {
			rolledBackIDCount = max(rolledBackIDCount, index+2)
		}
	}
	if rolledBackIDCount <= int(envelope.RetiredIdCount) {
		return nil
	}
	return &multiraftpb.ProbeReply{
		BootId: envelope.BootId, IsRolledBack: true, IntactCreationIds: envelope.CreationIds[rolledBackIDCount-1:],
	}
}

// recordProgress reports false if another boot had a longer log under id than bootID found.
func (t *peerTable) recordProgress(id, bootID uint64, envelope *multiraftpb.Envelope, tickCount uint64) bool {
	disk := t.disks[id]
	if disk == nil {
		t.evictIfFull()
		disk = new(peerDisk)
		t.disks[id] = disk
	}
	if bootID != disk.bootID && (envelope.BootSequence < disk.sequence || disk.isOverwrittenIn(envelope.Boots)) {
		return false
	}
	disk.contactTick = tickCount
	if envelope.Sequence > disk.sequence {
		disk.bootID, disk.sequence, disk.coversCreationIDs = bootID, envelope.Sequence, envelope.StartId != 0
		t.markChanged(id)
	}
	return true
}

// isOverwrittenIn reports whether another boot has written the record that was last seen of disk. An old
// log can regain its length, by idle records and restarts, before it meets a peer.
func (disk *peerDisk) isOverwrittenIn(boots []*multiraftpb.Boot) bool {
	index := slices.IndexFunc(boots, func(boot *multiraftpb.Boot) bool { return boot.Id == disk.bootID })
	return slices.ContainsFunc(boots, func(boot *multiraftpb.Boot) bool {
		return boot.Sequence < disk.sequence && (index < 0 || boot.Sequence > boots[index].Sequence)
	})
}

func (t *peerTable) evictIfFull() {
	for len(t.disks) >= maxPeerDiskCount {
		delete(t.disks, slices.MinFunc(slices.Sorted(maps.Keys(t.disks)), func(a, b uint64) int {
			return int(t.disks[a].contactTick) - int(t.disks[b].contactTick)
		}))
	}
}

func (t *peerTable) markChanged(id uint64) {
	if disk := t.disks[id]; !disk.isChanged {
		disk.isChanged = true
		t.changed = append(t.changed, id)
	}
}

func (t *peerTable) markAllChanged() {
	for _, id := range slices.Sorted(maps.Keys(t.disks)) {
		t.markChanged(id)
	}
}

func (t *peerTable) takeChanges() (changes []*multiraftpb.PeerProgress) {
	for _, id := range t.changed {
		if disk := t.disks[id]; disk != nil {
			disk.isChanged = false
			changes = append(changes, &multiraftpb.PeerProgress{
				DiskId: id, BootId: disk.bootID, Sequence: disk.sequence, CoversCreationIds: disk.coversCreationIDs,
			})
		}
	}
	t.changed = t.changed[:0]
	return changes
}
