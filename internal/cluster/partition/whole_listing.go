package partition

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxPagesPerRound bounds the time for which one partition delays the next read of the others' change logs.
const maxPagesPerRound = 8

// ReadWholeListing is UpdateListing for a directory of any size, without a previous listing. It lists each partition
// independently, so a split or a lost change log repeats no page of the others. It gives ErrChangesLost if one
// partition needs more than maxFullListings.
func (r *Router) ReadWholeListing(ctx context.Context, directory uint64) (*PackedListing, error) {
	var readers sync.Map
	getReader := func(inode uint64) *partitionReader {
		reader, _ := readers.LoadOrStore(inode, &partitionReader{router: r, inode: inode})
		return reader.(*partitionReader)
	}
	var previousRound []*namespacepb.ReadChangesResponse
	for {
		layout, round, err := readPartitions(ctx, r, directory,
			func(inode uint64, layout *namespacepb.PartitionLayout) (*namespacepb.ReadChangesResponse, error) {
				return getReader(inode).readRound(ctx, layout)
			})
		switch {
		case err != nil:
			return nil, err
		case slices.Contains(round, nil):
			previousRound = nil
		case previousRound == nil && slices.ContainsFunc(round, hasChanges):
			previousRound = round
		default:
			for _, rollback := range listRollbacks(previousRound, round) {
				getReader(layout.LocateName(rollback.Name)).byName[string(rollback.Name)] = rollback
			}
			listings, err := readEach(r, layout.ListInodes(),
				func(inode uint64) (*PackedListing, error) { return getReader(inode).finishListing() })
			if err != nil {
				return nil, err
			}
			return mergeListings(listings)
		}
	}
}

// partitionReader lists the entries that one directory inode or partition stores, and follows its change log.
type partitionReader struct {
	router       *Router
	inode        uint64
	listingCount int

	packer     ListingPacker
	afterName  []byte
	isComplete bool

	// latest is the last response of ReadChanges. byName has the last change of each name in the earlier ones.
	latest *namespacepb.ReadChangesResponse
	byName map[string]*namespacepb.DirectoryEntry
}

// readRound returns the response of one ReadChanges call if the partition needs no further page. Otherwise it reads
// pages and returns nil. It reads the changes before each page, so that the log need not cover the whole listing.
func (p *partitionReader) readRound(
	ctx context.Context, layout *namespacepb.PartitionLayout,
) (*namespacepb.ReadChangesResponse, error) {
	for range maxPagesPerRound {
		if err := p.readChanges(ctx, layout); err != nil || p.isComplete {
			return p.latest, err
		}
		if err := p.readPage(ctx, layout); err != nil || p.isComplete {
			return nil, err
		}
	}
	return nil, nil
}

func (p *partitionReader) readChanges(ctx context.Context, layout *namespacepb.PartitionLayout) error {
	response, err := p.router.readChanges(ctx, p.inode, layout, p.latest.GetCursor())
	switch {
	case err != nil:
		return err
	case p.latest != nil && !response.NeedsListing:
		for _, change := range p.latest.Changes {
			p.byName[string(change.Name)] = change
		}
	case p.listingCount == maxFullListings:
		return ErrChangesLost
	default:
		p.listingCount++
		p.packer, p.afterName, p.isComplete = ListingPacker{}, nil, false
		p.byName = make(map[string]*namespacepb.DirectoryEntry)
	}
	p.latest = response
	return nil
}

func (p *partitionReader) readPage(ctx context.Context, layout *namespacepb.PartitionLayout) error {
	page, err := p.router.shards.ReadDirectory(ctx, &namespacepb.ReadDirectoryRequest{
		Directory: p.inode, IsPartitionRead: layout.IsSplit(), AfterName: p.afterName,
	})
	if err != nil {
		return err
	}
	if p.isComplete = page.End; !p.isComplete {
		p.afterName = page.Entries[len(page.Entries)-1].Name
	}
	return p.packer.AddEntries(page.Entries)
}

// finishListing returns the pages with byName applied.
func (p *partitionReader) finishListing() (*PackedListing, error) {
	packer := p.packer
	p.packer = ListingPacker{} // The pages that applyChanges replaces become garbage.
	pages, err := packer.FinishListing()
	if err != nil {
		return nil, err
	}
	return pages.applyChanges(slices.SortedFunc(maps.Values(p.byName), compareNames))
}
