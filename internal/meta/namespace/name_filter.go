package namespace

import (
	"hash/maphash"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	nameFilterWords = 1 << 17
	// maxFilteredNames leaves 8 bits per name, for about 4% false positives.
	maxFilteredNames       = nameFilterWords * 8
	filteredDirectoryCount = 2048
)

// nameFilter proves that a name is absent without a database read, which is
// half the cost of applying a create. It is a Bloom filter of all names in the
// directories that it tracks: those that it has seen empty and that have stayed
// in use. When it is full, it starts over and tracks nothing. It belongs to Apply.
type nameFilter struct {
	seed      maphash.Seed
	words     []uint64
	nameCount int
	tracked   cache[ids.Inode, struct{}]
}

func newNameFilter() nameFilter {
	return nameFilter{seed: maphash.MakeSeed(), tracked: cache[ids.Inode, struct{}]{capacity: filteredDirectoryCount}}
}

func (f *nameFilter) getBits(entryKey key) (word *uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, entryKey)
	return &f.words[hash%nameFilterWords], 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64)
}

// isAbsent may return false for an absent entry, but never true for a present one.
func (f *nameFilter) isAbsent(entryKey key) bool {
	if _, isTracked := f.tracked.get(entryKey.getInode()); !isTracked {
		return false
	}
	word, mask := f.getBits(entryKey)
	return *word&mask != mask
}

// add must be called for every new entry. isFirst means that its directory was empty.
func (f *nameFilter) add(entryKey key, isFirst bool) {
	if f.words == nil || f.nameCount == maxFilteredNames {
		f.words, f.nameCount = make([]uint64, nameFilterWords), 0
		f.tracked.removeAll()
	}
	if isFirst {
		f.tracked.set(entryKey.getInode(), struct{}{})
	}
	if _, isTracked := f.tracked.get(entryKey.getInode()); isTracked {
		word, mask := f.getBits(entryKey)
		*word |= mask
		f.nameCount++
	}
}
