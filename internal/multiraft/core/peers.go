package core

import (
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/proto/multiraftpb"
)

// maxPeerDiskCount bounds the disks that a node remembers.
const maxPeerDiskCount = 4096

// peerTable remembers how far the log of each peer's disk has come. Changes are
// written with the next log record, and never cause one.
type peerTable struct {
	disks   map[uint64]*peerDisk
	changed []uint64
}

type peerDisk struct {
	bootID, sequence uint64
	contactTick      uint64
	isChanged        bool
}

func newPeerTable(logged map[uint64]*multiraftpb.PeerProgress) peerTable {
	table := peerTable{disks: map[uint64]*peerDisk{}}
	for id, progress := range logged {
		table.disks[id] = &peerDisk{bootID: progress.BootId, sequence: progress.Sequence}
	}
	return table
}

// recordEnvelope reports false if the sender started with a shorter log than it
// had reported before.
func (t *peerTable) recordEnvelope(envelope *multiraftpb.Envelope, tickCount uint64) bool {
	disk := t.disks[envelope.DiskId]
	if disk == nil {
		t.evictIfFull()
		disk = new(peerDisk)
		t.disks[envelope.DiskId] = disk
	}
	if envelope.BootId != disk.bootID && envelope.BootSequence < disk.sequence {
		return false
	}
	disk.contactTick = tickCount
	if envelope.Sequence > disk.sequence {
		disk.bootID, disk.sequence = envelope.BootId, envelope.Sequence
		t.markChanged(envelope.DiskId)
	}
	return true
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
			changes = append(changes, &multiraftpb.PeerProgress{DiskId: id, BootId: disk.bootID, Sequence: disk.sequence})
		}
	}
	t.changed = t.changed[:0]
	return changes
}
