package namespace

import (
	"hash/crc32"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const entryCounterCount = 1024

// entryChanges counts the changes of entries, and the intents on them, so that a
// coordinator can tell an unchanged entry from one that was changed back. Entries
// share counters. It is not part of the replicated state.
type entryChanges struct {
	counters [entryCounterCount]atomic.Uint32
	// pending has the counter indexes of the uncommitted batch. It belongs to Apply.
	pending []uint32
}

func getCounterIndex(directory uint64, name []byte) uint32 {
	return crc32.Update(uint32(directory/ids.SlotCount), crc32.IEEETable, name) % entryCounterCount
}

func (c *entryChanges) recordChange(directory uint64, name []byte) {
	c.pending = append(c.pending, getCounterIndex(directory, name))
}

// publishChanges increments the counters of the pending changes. It runs after the commit of the batch, so
// that a change which a read misses is counted after that read.
func (c *entryChanges) publishChanges() {
	for _, index := range c.pending {
		c.counters[index].Add(1)
	}
	c.pending = c.pending[:0]
}

// CountEntryChanges returns a number that changes whenever an entry of this shard
// that request removes or renames does. It may also change with other entries.
func (m *Machine) CountEntryChanges(request *namespacepb.MutateRequest) uint32 {
	load := func(directory uint64, name []byte) uint32 {
		return m.entryChanges.counters[getCounterIndex(directory, name)].Load()
	}
	if rename := request.GetRename(); rename != nil {
		return load(rename.SourceDirectory, rename.SourceName) +
			load(rename.DestinationDirectory, rename.DestinationName)
	}
	if remove := request.GetRemove(); remove != nil {
		return load(remove.Directory, remove.Name)
	}
	return 0
}
