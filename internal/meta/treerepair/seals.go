package treerepair

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A seal survives only if its root is published, exactly the inodes below that root have its mark, and the repair
// changes none of them. Seal ids are never reused, so its manifest then still describes the tree.

// sealBalances compares the links of the marked inodes with the entries of the marked directories, without
// storing either. An element is the sum of the hashes of the former minus that of the latter, by seal id.
type sealBalances map[uint64]uint64

var inodeHashSeed = maphash.MakeSeed()

func (b sealBalances) addInode(attributes *namespacepb.Attributes) {
	mark, linkCount := attributes.Seal, uint64(attributes.LinkCount)
	switch {
	case mark == nil:
		return
	case mark.Root == attributes.Inode || attributes.PartitionOf != 0:
		linkCount = 0
	case attributes.IsDirectory():
		linkCount = 1
	}
	b[mark.Id] += linkCount * maphash.Comparable(inodeHashSeed, attributes.Inode)
}

// addEntry takes the attributes of the directory or partition that stores entry.
func (b sealBalances) addEntry(owner *namespacepb.Attributes, entry *namespacepb.Entry) {
	if mark := owner.GetSeal(); mark != nil {
		b[mark.Id] -= maphash.Comparable(inodeHashSeed, entry.Inode)
	}
}

// findBrokenSeals returns the ids of the seals that do not survive edits.
func (t *tree) findBrokenSeals(edits []*shardpb.StructureEdit) map[uint64]bool {
	isIntact := make(map[uint64]bool)
	for _, directory := range t.inodes {
		if id := directory.attributes.GetPublishedSeal(); id != 0 {
			isIntact[id] = t.sealBalances[id] == 0
		}
	}
	getMark := func(number uint64) *namespacepb.SealMark { return t.getInode(number).attributes.GetSeal() }
	for _, partition := range t.listInodes() {
		if directory := partition.attributes.GetPartitionOf(); directory != 0 {
			if expected, actual := getMark(directory).GetId(), getMark(partition.number).GetId(); actual != expected {
				isIntact[expected], isIntact[actual] = false, false
			}
		}
	}
	for _, edit := range edits {
		// The root of a seal can move.
		if mark := getMark(edit.Inode); mark.GetRoot() != edit.Inode || edit.GetSetLinks() == nil {
			isIntact[mark.GetId()] = false
		}
	}
	brokenIDs := make(map[uint64]bool)
	for id := range t.sealBalances {
		if !isIntact[id] {
			brokenIDs[id] = true
		}
	}
	return brokenIDs
}

// removeSeals removes the marks of brokenIDs. It must precede the other edits, which can hide why a seal is broken.
func (s *sender) removeSeals(ctx context.Context, t *tree, brokenIDs map[uint64]bool, logger *slog.Logger) error {
	if len(brokenIDs) == 0 {
		return nil
	}
	if err := s.shards.RequireFormat(ctx, version.Format8); err != nil {
		return err
	}
	roots, scan := make(map[uint64]bool), &scanner{shards: s.shards}
	scan.scanPages(s.shards.ListShards(), func(shard uint32, cursor []byte) ([]byte, error) {
		page, err := s.shards.ScanInodes(ctx, &namespacepb.ScanInodesRequest{Group: shard, Cursor: cursor})
		if err != nil {
			return nil, err
		}
		var edits []*shardpb.StructureEdit
		for _, scanned := range page.Inodes {
			if attributes := scanned.State.Attributes; brokenIDs[attributes.Seal.GetId()] {
				action := &shardpb.StructureEdit_RemoveSeal{RemoveSeal: true}
				edits = append(edits, &shardpb.StructureEdit{Inode: attributes.Inode, Action: action})
				roots[attributes.Seal.Root] = true
			}
		}
		return page.Cursor, s.sendEdits(ctx, edits)
	})
	var paths []string
	for number := range roots {
		if root := t.getInode(number); len(root.names) > 0 {
			paths = append(paths, t.formatPath(root.names[0].key))
		} else {
			paths = append(paths, fmt.Sprintf("<inode %d>", number))
		}
	}
	slices.Sort(paths)
	for chunk := range slices.Chunk(paths, pathsPerRecord) {
		logger.Warn("the repair of the tree removes seals of which only a part has survived", "paths", chunk)
	}
	return scan.err
}
