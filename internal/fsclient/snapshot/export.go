package snapshot

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	exportParallelism = 32
	// progressInterval is the number of inodes between two reports.
	progressInterval = 1024
)

// Export is a tree whose blocks are stored, but which only the pin of its cut protects.
type Export struct {
	directory   uint64
	publication *snapshotpb.Publication
}

type exporter struct {
	cut            *Cut
	pool           *forkjoin.Pool
	writeBlock     snapshottree.BlockWriter
	reportProgress func(inodeCount uint64)

	// mu guards the totals in snapshot.
	mu       sync.Mutex
	snapshot *snapshotpb.Snapshot
}

// ExportTree stores the tree that directory has in cut. reportProgress may be nil.
func (s *Store) ExportTree(
	ctx context.Context, cut *Cut, directory uint64, reportProgress func(inodeCount uint64),
) (*Export, error) {
	root, err := cut.readInode(ctx, directory)
	if err != nil {
		return nil, err
	}
	if root.IsUnlinked {
		return nil, syscall.ENOENT
	}
	e := &exporter{
		cut: cut, pool: forkjoin.NewPool(exportParallelism), reportProgress: reportProgress,
		snapshot: &snapshotpb.Snapshot{TimeNs: cut.timeNs, Root: root.Entry},
	}
	epoch := cut.pin.GetEpoch()
	err = forkjoin.NewPool(exportParallelism).Run(ctx, func(ctx context.Context, uploads *forkjoin.Group) error {
		e.writeBlock = func(hash block.Hash, data []byte) error {
			uploads.Go(func() error { return s.core.Blocks.Put(ctx, hash, data, epoch) })
			return context.Cause(ctx)
		}
		return e.exportInode(ctx, nil, root)
	})
	publication := &snapshotpb.Publication{Snapshot: e.snapshot, Project: root.Project, Epoch: uint64(epoch)}
	return &Export{directory: directory, publication: publication}, err
}

// exportInode completes inode.Entry.
func (e *exporter) exportInode(ctx context.Context, path *treeclient.Path, inode *snapshotpb.CutInode) error {
	if inode.Entry.Mode == 0 {
		remote, err := e.cut.readInode(ctx, inode.Inode)
		if err != nil {
			return err
		}
		remote.Entry.Name = inode.Entry.Name
		inode.Entry = remote.Entry
		inode = remote
	}
	e.countInode(inode)
	switch err := e.exportXattrs(ctx, inode); {
	case err != nil:
		return err
	case inode.Entry.IsDirectory():
		return e.exportDirectory(ctx, path, inode)
	case inode.Entry.IsRegularFile():
		return e.exportExtents(ctx, inode)
	}
	return nil
}

func (e *exporter) countInode(inode *snapshotpb.CutInode) {
	e.mu.Lock()
	defer e.mu.Unlock()
	totals := e.snapshot
	if inode.Entry.IsDirectory() {
		totals.DirectoryCount++
	} else {
		totals.FileCount++
		totals.AllocatedBytes += inode.AllocatedBytes
	}
	if index, isListed := slices.BinarySearch(totals.Projects, inode.Project); !isListed {
		totals.Projects = slices.Insert(totals.Projects, index, inode.Project)
	}
	if count := totals.FileCount + totals.DirectoryCount; e.reportProgress != nil && count%progressInterval == 0 {
		e.reportProgress(count)
	}
}

func (e *exporter) exportXattrs(ctx context.Context, inode *snapshotpb.CutInode) error {
	if len(inode.Entry.Xattrs) == 0 {
		return nil
	}
	builder := snapshottree.Xattrs.NewBuilder(e.writeBlock)
	for xattrs, hasMore := inode.Entry.Xattrs, inode.HasMoreXattrs; ; {
		if err := builder.AddItems(xattrs...); err != nil {
			return err
		}
		if !hasMore {
			return builder.FinishList(inode.Entry)
		}
		request := &namespacepb.GetXattrRequest{Inode: inode.Inode, Name: xattrs[len(xattrs)-1].Name}
		page, err := e.cut.readSubject(ctx, inode.Inode, &snapshotpb.ReadCutRequest{
			Subject: &snapshotpb.ReadCutRequest_Xattrs{Xattrs: request},
		})
		if err != nil {
			return err
		}
		xattrs, hasMore = page.Xattrs, page.HasMore
	}
}

func (e *exporter) exportExtents(ctx context.Context, inode *snapshotpb.CutInode) error {
	builder := snapshottree.Extents.NewBuilder(e.writeBlock)
	for extents, endOffset := inode.Entry.Extents, inode.EndOffset; ; {
		if err := builder.AddItems(extents...); err != nil {
			return err
		}
		if endOffset >= inode.Entry.Size {
			return builder.FinishList(inode.Entry)
		}
		request := &namespacepb.ReadExtentsRequest{Inode: inode.Inode, Version: inode.Version, Offset: endOffset}
		page, err := e.cut.readSubject(ctx, inode.Inode, &snapshotpb.ReadCutRequest{
			Subject: &snapshotpb.ReadCutRequest_Extents{Extents: request},
		})
		if err != nil {
			return err
		}
		extents, endOffset = page.Extents.Extents, page.Extents.EndOffset
	}
}

// partitionListing is the position in the entries of a directory inode or a partition.
type partitionListing struct {
	inode        uint64
	lastName     []byte
	unread       []*snapshotpb.CutInode
	isAtLastPage bool
}

func (e *exporter) exportDirectory(ctx context.Context, path *treeclient.Path, directory *snapshotpb.CutInode) error {
	listings := []*partitionListing{{inode: directory.Inode}}
	for _, number := range directory.Partitions {
		partition, err := e.cut.readInode(ctx, number)
		if err != nil {
			return err
		}
		directory.Entry.MtimeNs = mergeMtime(directory.Entry.MtimeNs, partition.Entry.MtimeNs)
		listings = append(listings, &partitionListing{inode: number})
	}
	builder := snapshottree.Entries.NewBuilder(e.writeBlock)
	err := treeclient.PageWalk[*snapshotpb.CutInode, *snapshotpb.Entry]{
		Pool: e.pool, Path: path,
		ReadPage: func(ctx context.Context, maxCount int) ([]*snapshotpb.CutInode, bool, error) {
			return e.readChildren(ctx, listings, maxCount)
		},
		VisitEntry: func(ctx context.Context, child *snapshotpb.CutInode) (*snapshotpb.Entry, error) {
			err := e.exportInode(ctx, path.JoinName(string(child.Entry.Name)), child)
			return child.Entry, err
		},
		FinishPage: func(_ context.Context, _ []*snapshotpb.CutInode, entries []*snapshotpb.Entry) error {
			return builder.AddItems(entries...)
		},
	}.VisitPages(ctx)
	if err != nil {
		return err
	}
	return builder.FinishList(directory.Entry)
}

// mergeMtime ignores a partitionNs of 0, which means that no entry of the partition has changed.
func mergeMtime(directoryNs, partitionNs int64) int64 {
	if partitionNs == 0 {
		return directoryNs
	}
	return max(directoryNs, partitionNs)
}

// readChildren returns the next entries of a directory, except the incomplete copies of clone and restore.
func (e *exporter) readChildren(
	ctx context.Context, listings []*partitionListing, maxCount int,
) (children []*snapshotpb.CutInode, isLast bool, _ error) {
	for len(children) < maxCount {
		child, err := e.readNextChild(ctx, listings, maxCount)
		if child == nil {
			return children, true, err
		}
		if !namespacepb.IsTemporaryName(child.Entry.Name) {
			children = append(children, child)
		}
	}
	return children, false, nil
}

// readNextChild returns the unread entry with the lowest name, or nil.
func (e *exporter) readNextChild(
	ctx context.Context, listings []*partitionListing, pageLimit int,
) (*snapshotpb.CutInode, error) {
	var lowest *partitionListing
	for _, listing := range listings {
		if len(listing.unread) == 0 && !listing.isAtLastPage {
			request := &namespacepb.ReadDirectoryRequest{Directory: listing.inode, AfterName: listing.lastName}
			if pageLimit < namespacepb.MaxPageEntries {
				request.Limit = uint32(pageLimit)
			}
			page, err := e.cut.readSubject(ctx, listing.inode, &snapshotpb.ReadCutRequest{
				Subject: &snapshotpb.ReadCutRequest_Directory{Directory: request},
			})
			if err != nil {
				return nil, err
			}
			listing.unread, listing.isAtLastPage = page.Inodes, !page.HasMore
		}
		if len(listing.unread) > 0 &&
			(lowest == nil || bytes.Compare(listing.unread[0].Entry.Name, lowest.unread[0].Entry.Name) < 0) {
			lowest = listing
		}
	}
	if lowest == nil {
		return nil, nil
	}
	child := lowest.unread[0]
	lowest.unread, lowest.lastName = lowest.unread[1:], child.Entry.Name
	return child, nil
}
