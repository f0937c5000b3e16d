package partition

import (
	"hash/crc32"
	"slices"
	"sort"
	"unique"

	"github.com/klauspost/compress/s2"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const meanPackedPageEntries = 512

// PackedListing has all entries of a directory in name order, compressed and without their states. The names select
// the page boundaries, so listings of one directory share the memory of the pages in which they do not differ.
type PackedListing struct {
	pages []packedPage
}

type packedPage struct {
	// endIndex is the number of entries in this page and the earlier ones.
	endIndex int
	encoded  unique.Handle[string]
}

// CountEntries returns the number of entries.
func (l *PackedListing) CountEntries() int {
	if len(l.pages) == 0 {
		return 0
	}
	return l.pages[len(l.pages)-1].endIndex
}

// UnpackPage returns copies of the entries from index to the end of its page, or none if index is beyond the last.
func (l *PackedListing) UnpackPage(index int) ([]*namespacepb.DirectoryEntry, error) {
	if index >= l.CountEntries() {
		return nil, nil
	}
	page := l.pages[sort.Search(len(l.pages), func(pageIndex int) bool { return l.pages[pageIndex].endIndex > index })]
	var decoded namespacepb.ReadDirectoryResponse
	encoded, err := s2.Decode(nil, []byte(page.encoded.Value()))
	if err == nil {
		err = decoded.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, err
	}
	return decoded.Entries[len(decoded.Entries)-(page.endIndex-index):], nil
}

// ListingPacker builds a PackedListing. The zero value is ready.
type ListingPacker struct {
	listing PackedListing
	pending []*namespacepb.DirectoryEntry
}

// AddEntries takes entries in name order.
func (p *ListingPacker) AddEntries(entries []*namespacepb.DirectoryEntry) error {
	for _, entry := range entries {
		p.pending = append(p.pending, &namespacepb.DirectoryEntry{Name: entry.Name, Entry: entry.Entry})
		if crc32.ChecksumIEEE(entry.Name)%meanPackedPageEntries == 0 || len(p.pending) == namespacepb.MaxPageEntries {
			if err := p.flushPage(); err != nil {
				return err
			}
		}
	}
	return nil
}

// FinishListing must be the last call.
func (p *ListingPacker) FinishListing() (*PackedListing, error) { return &p.listing, p.flushPage() }

func (p *ListingPacker) flushPage() error {
	encoded, err := (&namespacepb.ReadDirectoryResponse{Entries: p.pending}).MarshalVT()
	page := packedPage{p.listing.CountEntries() + len(p.pending), unique.Make(string(s2.Encode(nil, encoded)))}
	p.listing.pages, p.pending = append(p.listing.pages, page), nil
	return err
}

// applyChanges is mergeChanges for a PackedListing. changes is sorted by name.
func (l *PackedListing) applyChanges(changes []*namespacepb.DirectoryEntry) (*PackedListing, error) {
	if len(changes) == 0 {
		return l, nil
	}
	var packer ListingPacker
	for index := 0; index < l.CountEntries() || len(changes) > 0; {
		entries, err := l.UnpackPage(index)
		if err != nil {
			return nil, err
		}
		changeCount := sort.Search(len(changes), func(changeIndex int) bool {
			return len(entries) > 0 && compareNames(changes[changeIndex], entries[len(entries)-1]) > 0
		})
		if err := packer.AddEntries(mergeChanges(entries, changes[:changeCount])); err != nil {
			return nil, err
		}
		index, changes = index+len(entries), changes[changeCount:]
	}
	return packer.FinishListing()
}

// mergeListings returns the entries of listings, which have no name in common.
func mergeListings(listings []*PackedListing) (*PackedListing, error) {
	if len(listings) == 1 {
		return listings[0], nil
	}
	var packer ListingPacker
	pending, readCounts := make([][]*namespacepb.DirectoryEntry, len(listings)), make([]int, len(listings))
	for {
		// No entry that is still packed precedes bound.
		var bound *namespacepb.DirectoryEntry
		for index, listing := range listings {
			if len(pending[index]) == 0 {
				var err error
				if pending[index], err = listing.UnpackPage(readCounts[index]); err != nil {
					return nil, err
				}
				readCounts[index] += len(pending[index])
			}
			entries := pending[index]
			if len(entries) > 0 && (bound == nil || compareNames(entries[len(entries)-1], bound) < 0) {
				bound = entries[len(entries)-1]
			}
		}
		if bound == nil {
			return packer.FinishListing()
		}
		var merged []*namespacepb.DirectoryEntry
		for index, entries := range pending {
			count := sort.Search(len(entries), func(entryIndex int) bool {
				return compareNames(entries[entryIndex], bound) > 0
			})
			merged, pending[index] = append(merged, entries[:count]...), entries[count:]
		}
		slices.SortFunc(merged, compareNames)
		if err := packer.AddEntries(merged); err != nil {
			return nil, err
		}
	}
}
