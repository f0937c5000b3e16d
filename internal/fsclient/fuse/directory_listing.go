package fuse

import (
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxHeldPageEntries bounds the unpacked entries of all directory handles, apart from those of the client's copies.
const maxHeldPageEntries = 1 << 17

// dotEntryCount is the number of entries that precede the stored ones: "." and "..".
const dotEntryCount = 2

// directoryListing is one whole, immutable listing. An offset is the number of preceding entries.
type directoryListing struct {
	inode, parent uint64
	// entries may be shared with other handles. It is nil if packed is set.
	entries []*namespacepb.DirectoryEntry
	packed  *partition.PackedListing
}

func (l directoryListing) countEntries() int {
	if l.packed != nil {
		return l.packed.CountEntries()
	}
	return len(l.entries)
}

// getEntries returns some entries from offset, or none at the end of the listing.
func (l directoryListing) getEntries(offset uint64) ([]*namespacepb.DirectoryEntry, error) {
	switch {
	case offset < dotEntryCount:
		return []*namespacepb.DirectoryEntry{
			{Name: []byte("."), Entry: &namespacepb.Entry{Inode: l.inode, Type: syscall.S_IFDIR}},
			{Name: []byte(".."), Entry: &namespacepb.Entry{Inode: l.parent, Type: syscall.S_IFDIR}},
		}[offset:], nil
	case offset-dotEntryCount >= uint64(l.countEntries()):
		return nil, nil
	case l.packed == nil:
		return l.entries[offset-dotEntryCount:], nil
	default:
		return l.packed.UnpackPage(int(offset - dotEntryCount))
	}
}

func (l *directoryListing) packEntries() (err error) {
	var packer partition.ListingPacker
	if err = packer.AddEntries(l.entries); err == nil {
		l.packed, err = packer.FinishListing()
	}
	l.entries = nil
	return err
}

// heldEntries counts the entries of the distinct slices that directory handles keep. The zero value is ready.
type heldEntries struct {
	mu sync.Mutex
	// holderCounts has the address of each slice's first element.
	holderCounts map[**namespacepb.DirectoryEntry]int
	entryCount   int
}

// holdEntries returns the function that ends the hold, or nil if entries would exceed maxCount.
func (h *heldEntries) holdEntries(entries []*namespacepb.DirectoryEntry, maxCount int) (release func()) {
	if len(entries) == 0 {
		return func() {}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	key := &entries[0]
	if h.holderCounts[key] == 0 {
		if h.entryCount+len(entries) > maxCount {
			return nil
		}
		h.entryCount += len(entries)
	}
	if h.holderCounts == nil {
		h.holderCounts = make(map[**namespacepb.DirectoryEntry]int)
	}
	h.holderCounts[key]++
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.holderCounts[key]--; h.holderCounts[key] == 0 {
			delete(h.holderCounts, key)
			h.entryCount -= len(entries)
		}
	}
}
