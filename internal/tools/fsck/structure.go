package fsck

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// structure is what one scan learned about entries and inodes. A file is
// forgotten once its entries match its link count, and most files are on the
// shard of their entry. The memory therefore holds the directories, one shard's
// files, and the files that were renamed or linked across shards.
type structure struct {
	directories map[ids.Inode]*directory
	unbalanced  map[typedInode]linkBalance
	// lastChangeTime is the latest ctime of any inode.
	lastChangeTime int64
	// hasIntent means that a transaction was in progress.
	hasIntent bool
}

type typedInode struct {
	inode    ids.Inode
	fileType uint32
}

// linkBalance compares a non-directory's link count with its entries.
type linkBalance struct {
	linkCount, entryCount uint32
}

type directory struct {
	// From the inode. isLinked is false if it is absent or removed.
	isLinked         bool
	parent           ids.Inode
	linkCount        uint32
	storedEntryCount uint64
	// partitioned is nil unless the inode is a split directory or a partition.
	partitioned *namespacepb.Attributes
	// From the entries in the directory.
	entryCount, subdirectoryCount uint64
	// From the entries that name the directory.
	nameCount int
	namedIn   ids.Inode
	name      string
}

// finding is an inconsistency that one scan saw.
type finding struct {
	inode       ids.Inode
	description string
}

// scanStructure scans every shard, and calls visit for each inode other than a partition.
func scanStructure(
	ctx context.Context, source namespaceSource, visit func(*namespacepb.ScannedInode) error,
) (*structure, error) {
	result := &structure{directories: make(map[ids.Inode]*directory), unbalanced: make(map[typedInode]linkBalance)}
	for _, shard := range source.listShards() {
		err := source.scanInodes(ctx, shard, func(inode *namespacepb.ScannedInode) error {
			if inode.State.GetAttributes().GetLinkCount() > 0 {
				result.addInode(inode)
			}
			if inode.State.Attributes.PartitionOf != 0 {
				return nil
			}
			return visit(inode)
		})
		if err == nil {
			err = source.scanEntries(ctx, shard, result.addEntry)
		}
		if err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (s *structure) getDirectory(inode ids.Inode) *directory {
	if s.directories[inode] == nil {
		s.directories[inode] = &directory{}
	}
	return s.directories[inode]
}

func (s *structure) addLinks(key typedInode, added linkBalance) {
	balance := s.unbalanced[key]
	balance = linkBalance{balance.linkCount + added.linkCount, balance.entryCount + added.entryCount}
	if balance.linkCount == balance.entryCount {
		delete(s.unbalanced, key)
	} else {
		s.unbalanced[key] = balance
	}
}

func (s *structure) addInode(scanned *namespacepb.ScannedInode) {
	attributes := scanned.State.Attributes
	inode := ids.Inode(attributes.Inode)
	s.lastChangeTime, s.hasIntent = max(s.lastChangeTime, attributes.CtimeNs), s.hasIntent || scanned.HasIntent
	if !attributes.IsDirectory() {
		s.addLinks(typedInode{inode, attributes.GetType()}, linkBalance{linkCount: attributes.LinkCount})
		return
	}
	record := s.getDirectory(inode)
	record.isLinked, record.parent, record.linkCount = true, ids.Inode(scanned.State.Parent), attributes.LinkCount
	record.storedEntryCount = scanned.EntryCount
	if attributes.IsPartitioned() {
		record.partitioned = attributes
	}
}

func (s *structure) addEntry(scanned *namespacepb.ScannedEntry) {
	parent, inode := s.getDirectory(ids.Inode(scanned.Directory)), ids.Inode(scanned.Entry.GetInode())
	parent.entryCount++
	s.hasIntent = s.hasIntent || scanned.HasIntent
	if scanned.Entry == nil {
		return // A transaction is creating the name.
	}
	if !scanned.Entry.IsDirectory() {
		s.addLinks(typedInode{inode, scanned.Entry.GetType()}, linkBalance{entryCount: 1})
		return
	}
	parent.subdirectoryCount++
	child := s.getDirectory(inode)
	child.nameCount++
	child.namedIn = ids.Inode(cmp.Or(parent.partitioned.GetPartitionOf(), scanned.Directory))
	child.name = string(scanned.Name)
}

func (s *structure) listFindings() map[finding]bool {
	findings := make(map[finding]bool)
	for key, balance := range s.unbalanced {
		description := fmt.Sprintf("the link count is %d, but %d entries name the inode",
			balance.linkCount, balance.entryCount)
		if balance.linkCount == 0 {
			description = fmt.Sprintf("%d entries of type %#o have no matching inode or link",
				balance.entryCount, key.fileType)
		}
		findings[finding{key.inode, description}] = true
	}
	for inode, record := range s.directories {
		if description := s.checkDirectory(inode, record); description != "" {
			findings[finding{inode, description}] = true
		}
	}
	return findings
}

// checkDirectory describes the first inconsistency of a directory, if it has one.
func (s *structure) checkDirectory(inode ids.Inode, record *directory) string {
	expectedNameCount := 1
	if inode == ids.RootInode || record.partitioned.GetPartitionOf() != 0 {
		expectedNameCount = 0
	}
	switch {
	case !record.isLinked:
		return fmt.Sprintf("the directory has no inode, but it has %d names and %d entries",
			record.nameCount, record.entryCount)
	case record.nameCount != expectedNameCount:
		return fmt.Sprintf("the directory has %d names, expected %d", record.nameCount, expectedNameCount)
	case expectedNameCount > 0 && record.parent != record.namedIn:
		return fmt.Sprintf("the parent is inode %d, but the name is in inode %d", record.parent, record.namedIn)
	case record.storedEntryCount != record.entryCount:
		return fmt.Sprintf("the entry count is %d, but the directory has %d entries",
			record.storedEntryCount, record.entryCount)
	case uint64(record.linkCount) != 2+record.subdirectoryCount:
		return fmt.Sprintf("the link count is %d, but the directory has %d subdirectories",
			record.linkCount, record.subdirectoryCount)
	case s.isOwnAncestor(inode):
		return "the directory is its own ancestor"
	}
	return s.checkPartitions(record.partitioned)
}

// checkPartitions compares a split directory with its partitions, or a partition with its directory.
func (s *structure) checkPartitions(attributes *namespacepb.Attributes) string {
	findAttributes := func(inode uint64) *namespacepb.Attributes {
		return cmp.Or(s.directories[ids.Inode(inode)], &directory{}).partitioned
	}
	for _, partition := range attributes.GetPartitions() {
		if findAttributes(partition).GetPartitionOf() != attributes.Inode {
			return fmt.Sprintf("partition %d of the directory is missing", partition)
		}
	}
	number := attributes.GetPartitionOf()
	switch whole := findAttributes(number); {
	case number == 0:
	case !slices.Contains(whole.GetPartitions(), attributes.Inode):
		return fmt.Sprintf("the inode is a partition of directory %d, which does not list it", number)
	case whole.Mode != attributes.Mode, whole.Uid != attributes.Uid, whole.Gid != attributes.Gid,
		!bytes.Equal(whole.AccessAcl, attributes.AccessAcl), !bytes.Equal(whole.DefaultAcl, attributes.DefaultAcl),
		whole.Project != attributes.Project:
		return fmt.Sprintf("the permissions or project of the partition differ from those of directory %d", number)
	}
	return ""
}

// getContainer returns the directory that names inode, or 0.
func (s *structure) getContainer(inode ids.Inode) ids.Inode {
	if record := s.directories[inode]; record != nil && inode != ids.RootInode {
		return record.namedIn
	}
	return 0
}

func (s *structure) isOwnAncestor(inode ids.Inode) bool {
	ancestor := s.getContainer(inode)
	// A longer chain has entered a cycle that inode is not on.
	for range len(s.directories) {
		if ancestor == 0 || ancestor == inode {
			break
		}
		ancestor = s.getContainer(ancestor)
	}
	return ancestor == inode
}

// getPathPrefix returns the path of a directory with a trailing slash.
func (s *structure) getPathPrefix(inode ids.Inode) string {
	if record := s.directories[inode]; record != nil && record.partitioned != nil {
		inode = ids.Inode(record.partitioned.GetVisibleInode())
	}
	prefix := "/"
	for visited := make(map[ids.Inode]bool); inode != ids.RootInode; inode = s.getContainer(inode) {
		if visited[inode] || s.getContainer(inode) == 0 {
			return fmt.Sprintf("<inode %d>%s", inode, prefix)
		}
		visited[inode] = true
		prefix = "/" + s.directories[inode].name + prefix
	}
	return prefix
}
