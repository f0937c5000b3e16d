package treerepair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// scanner reads all shards in turn. After its first error it reads nothing.
type scanner struct {
	shards Shards
	err    error
}

// scanTree loads all directories, and the files that the repair may change. As in fsck, memory also holds
// a number for each file of one shard, and for each file that was renamed or linked across shards.
func scanTree(ctx context.Context, shards Shards) (*tree, error) {
	t, s := newTree(shards.GetShard), &scanner{shards: shards}
	suspects := s.findUnbalancedFiles(ctx, t)
	s.addReplacedFiles(ctx, t, suspects)
	isLoaded := func(entry *namespacepb.Entry) bool { return entry.IsDirectory() || suspects[entry.Inode] }
	s.scanSpans(ctx, shards.ListShards(), true, func(owner uint64, stored *namespacepb.NameSpan) {
		if isLoaded(stored.Entry) {
			t.loadFormerName(owner, stored)
		}
	})
	s.scanSpans(ctx, shards.ListShards(), false, func(owner uint64, stored *namespacepb.NameSpan) {
		t.sealBalances.addEntry(t.getInode(owner).attributes, stored.Entry)
		if key := t.makeKey(owner, stored); isLoaded(stored.Entry) {
			t.loadName(owner, stored)
		} else if t.formerNames[key] != nil || t.strayKeys[key] ||
			key.name == lostAndFoundName || strings.Contains(key.name, recoveredNameInfix) {
			t.names[key] = &name{key: key}
		}
	})
	s.scanInodes(ctx, shards.ListShards(), func(scanned *namespacepb.ScannedInode) {
		t.sealBalances.addInode(scanned.State.Attributes)
		if attributes := scanned.State.Attributes; suspects[attributes.Inode] {
			file := t.getInode(attributes.Inode)
			file.attributes, file.hasRemovedHardLink = attributes, scanned.HasRemovedHardLink
		}
	})
	for _, loaded := range t.inodes {
		slices.SortStableFunc(loaded.names, func(a, b *name) int { return cmp.Compare(a.startNs, b.startNs) })
		slices.SortStableFunc(loaded.formerNames, func(a, b *name) int { return cmp.Compare(a.endNs, b.endNs) })
		if loaded.attributes.IsSplit() && s.err == nil {
			request := &namespacepb.GetPartitionLayoutRequest{Directory: loaded.number}
			loaded.layout, s.err = shards.GetPartitionLayout(ctx, request)
		}
	}
	return t, s.err
}

// findUnbalancedFiles returns the files whose link count is not the number of their entries, and those
// in which a lost removal of a hard link can hide that. It loads the directories.
func (s *scanner) findUnbalancedFiles(ctx context.Context, t *tree) map[uint64]bool {
	balances, unbalanced := make(map[uint64]int64), make(map[uint64]bool)
	addLinks := func(number uint64, count int64) {
		if balances[number] += count; balances[number] == 0 {
			delete(balances, number)
		}
	}
	for shard := range slices.Chunk(s.shards.ListShards(), 1) {
		s.scanInodes(ctx, shard, func(scanned *namespacepb.ScannedInode) {
			if attributes := scanned.State.Attributes; attributes.IsDirectory() {
				directory := t.getInode(attributes.Inode)
				directory.attributes, directory.parent = attributes, scanned.State.Parent
			} else {
				addLinks(attributes.Inode, int64(attributes.LinkCount))
				if scanned.HasRemovedHardLink && attributes.LinkCount > 0 {
					unbalanced[attributes.Inode] = true
				}
			}
		})
		s.scanSpans(ctx, shard, false, func(_ uint64, stored *namespacepb.NameSpan) {
			if !stored.Entry.IsDirectory() {
				addLinks(stored.Entry.Inode, -1)
			}
		})
	}
	for number := range balances {
		unbalanced[number] = true
	}
	return unbalanced
}

// addReplacedFiles adds to suspects the files in stray partitions, and those that an entry of a suspect has
// replaced. It counts the entries of the directories.
func (s *scanner) addReplacedFiles(ctx context.Context, t *tree, suspects map[uint64]bool) {
	suspectKeys := make(map[nameKey]bool)
	s.scanSpans(ctx, s.shards.ListShards(), false, func(owner uint64, stored *namespacepb.NameSpan) {
		key := t.makeKey(owner, stored)
		t.getInode(key.directory).entryCount++
		if t.isStrayPartition(t.getInode(owner)) {
			suspects[stored.Entry.Inode], t.strayKeys[key] = true, true
		}
		if suspects[stored.Entry.Inode] {
			suspectKeys[key] = true
		}
	})
	s.scanSpans(ctx, s.shards.ListShards(), true, func(owner uint64, stored *namespacepb.NameSpan) {
		if stored.Cause == causeReplaced && suspectKeys[t.makeKey(owner, stored)] {
			suspects[stored.Entry.Inode] = true
		}
	})
}

func (s *scanner) scanInodes(ctx context.Context, shards []ids.GroupID, visit func(*namespacepb.ScannedInode)) {
	s.scanPages(shards, func(shard uint32, cursor []byte) ([]byte, error) {
		page, err := s.shards.ScanInodes(ctx, &namespacepb.ScanInodesRequest{Group: shard, Cursor: cursor})
		for _, scanned := range page.GetInodes() {
			visit(scanned)
		}
		return page.GetCursor(), err
	})
}

// scanSpans visits the entries or the former entries, each with the directory or partition that stores it.
func (s *scanner) scanSpans(
	ctx context.Context, shards []ids.GroupID, selectsFormerEntries bool,
	visit func(owner uint64, stored *namespacepb.NameSpan),
) {
	s.scanPages(shards, func(shard uint32, cursor []byte) ([]byte, error) {
		page, err := s.shards.ScanNameSpans(ctx, &shardpb.ScanNameSpansRequest{
			Group: shard, Cursor: cursor, SelectsFormerEntries: selectsFormerEntries,
		})
		for _, scanned := range page.GetSpans() {
			visit(scanned.Directory, scanned.Span)
		}
		return page.GetCursor(), err
	})
}

func (s *scanner) scanPages(shards []ids.GroupID, scanPage func(shard uint32, cursor []byte) ([]byte, error)) {
	for cursor := []byte(nil); len(shards) > 0 && s.err == nil; {
		var err error
		if cursor, err = scanPage(uint32(shards[0]), cursor); err != nil {
			s.err = fmt.Errorf("scan shard %d: %w", shards[0], err)
		} else if len(cursor) == 0 {
			shards = shards[1:]
		}
	}
}
