package treerepair

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	rootNumber    = uint64(ids.RootInode)
	causeRenamed  = namespacepb.EndCause_END_CAUSE_RENAMED
	causeReplaced = namespacepb.EndCause_END_CAUSE_REPLACED
)

// tree is the part of the namespace that a repair may change. The repair first changes it in memory.
type tree struct {
	getShard           func(ids.Inode) ids.GroupID
	lostAndFoundNumber uint64
	inodes             map[uint64]*inode
	// names has the current names. Those without a target only mark a key of another file as taken.
	names map[nameKey]*name
	// storedNames has the entries that the scan loaded, whether or not they are still current.
	storedNames []*name
	formerNames map[nameKey][]*name
	// strayKeys has the keys of the entries in stray partitions.
	strayKeys    map[nameKey]bool
	sealBalances sealBalances
}

type inode struct {
	number uint64
	// attributes is nil if the inode does not exist. It and parent keep their stored values.
	attributes *namespacepb.Attributes
	parent     uint64
	layout     *namespacepb.PartitionLayout
	// hasRemovedHardLink is that of the shardpb.InodeRecord.
	hasRemovedHardLink bool
	// isNew means that the repair creates the inode.
	isNew bool
	// hasTriedParent means that the repair has once named the directory in its stored parent.
	hasTriedParent bool
	// names and formerNames are oldest first.
	names, formerNames []*name
	// entryCount is the number of current names in a directory and its partitions.
	entryCount int
}

// nameKey identifies a name as users see it, so directory is never a partition.
type nameKey struct {
	directory uint64
	name      string
}

// name is a current or former entry. The last four fields are those of namespacepb.NameSpan.
type name struct {
	key nameKey
	// owner is the directory or partition that stores the entry, or 0 if the repair adds it.
	owner           uint64
	target          *inode
	startNs, endNs  int64
	cause           namespacepb.EndCause
	sourceDirectory uint64
}

func newTree(getShard func(ids.Inode) ids.GroupID) *tree {
	return &tree{
		getShard: getShard, inodes: make(map[uint64]*inode), names: make(map[nameKey]*name),
		formerNames: make(map[nameKey][]*name), strayKeys: make(map[nameKey]bool), sealBalances: make(sealBalances),
	}
}

func (t *tree) getInode(number uint64) *inode {
	if t.inodes[number] == nil {
		t.inodes[number] = &inode{number: number}
	}
	return t.inodes[number]
}

func (t *tree) listInodes() []*inode {
	return slices.SortedFunc(maps.Values(t.inodes), func(a, b *inode) int { return cmp.Compare(a.number, b.number) })
}

// isStrayPartition reports whether candidate is a partition that its directory does not list.
func (t *tree) isStrayPartition(candidate *inode) bool {
	directory := candidate.attributes.GetPartitionOf()
	return directory != 0 && !slices.Contains(t.getInode(directory).attributes.GetPartitions(), candidate.number)
}

func (t *tree) makeKey(owner uint64, stored *namespacepb.NameSpan) nameKey {
	return nameKey{cmp.Or(t.getInode(owner).attributes.GetPartitionOf(), owner), string(stored.Name)}
}

func (t *tree) convertSpan(owner uint64, stored *namespacepb.NameSpan) *name {
	return &name{
		key: t.makeKey(owner, stored), owner: owner, target: t.getInode(stored.Entry.Inode),
		startNs: stored.StartNs, endNs: stored.EndNs, cause: stored.Cause, sourceDirectory: stored.SourceDirectory,
	}
}

func (t *tree) loadFormerName(owner uint64, stored *namespacepb.NameSpan) {
	former := t.convertSpan(owner, stored)
	former.target.formerNames = append(former.target.formerNames, former)
	t.formerNames[former.key] = append(t.formerNames[former.key], former)
}

// loadName leaves an entry of a stray partition out of t.names, because the directory may have the same key.
func (t *tree) loadName(owner uint64, stored *namespacepb.NameSpan) {
	loaded := t.convertSpan(owner, stored)
	loaded.target.names, t.storedNames = append(loaded.target.names, loaded), append(t.storedNames, loaded)
	if !t.isStrayPartition(t.getInode(owner)) {
		t.names[loaded.key] = loaded
	}
}

func (t *tree) removeName(removed *name) {
	if t.names[removed.key] == removed {
		delete(t.names, removed.key)
	}
	removed.target.names = slices.DeleteFunc(removed.target.names, func(n *name) bool { return n == removed })
	t.getInode(removed.key.directory).entryCount--
}

func (i *inode) isLinked() bool { return len(i.names) > 0 || i.number == rootNumber }
