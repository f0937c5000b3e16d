package namespace

import (
	"cmp"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A split gives a directory partitions: hidden directory inodes on other shards, which
// clients address like any directory. No entry moves. The directory keeps the names that
// it has at the split, and every other name belongs to one partition. The invariants:
//
//   - The log entry of the split is the only one that changes the owner of a name, and
//     it does so only for names that are absent and have no intent.
//   - The directory answers Partitioned for a name that it does not own. That is a stored
//     result, so a retry cannot take effect both there and in the partition (N1).
//   - One transaction over the directory and all its partitions removes them, or changes
//     their permissions or project.
//   - A parent pointer names the directory, never a partition, so N4 is unaffected.

// MaxSplitEntries bounds the entries of a directory at its split, and thereby the duration
// of that log entry and the size of the layout that each client fetches.
const MaxSplitEntries = 1 << 16

func newPartitionedError(directory uint64) error {
	return fserr.New(fserr.Partitioned, "directory %d has partitions, which need a client of release 0.4.0", directory)
}

// CheckPartitionSupport fails if the inode is a split directory, and the client would take
// what the inode stores for the whole directory.
func CheckPartitionSupport(attributes *namespacepb.Attributes, isSupported bool) error {
	if attributes.IsSplit() && !isSupported {
		return newPartitionedError(attributes.Inode)
	}
	return nil
}

// GetPartitionLayout implements the call of that name.
func (r Reader) GetPartitionLayout(
	request *namespacepb.GetPartitionLayoutRequest,
) (*namespacepb.PartitionLayout, error) {
	number := ids.Inode(request.Directory)
	layout, err := readRecord[namespacepb.PartitionLayout](r.database, r.makeInodeKey(tablePartitionLayout, number))
	if layout != nil || err != nil {
		return layout, err
	}
	_, err = r.ReadInode(number)
	return &namespacepb.PartitionLayout{Directory: request.Directory}, err
}

// checkOwnsName fails if name belongs to a partition of directory.
func (r Reader) checkOwnsName(directory *shardpb.InodeRecord, name []byte) error {
	number := directory.Attributes.Inode
	if !directory.Attributes.IsSplit() {
		return nil
	}
	layout, err := r.GetPartitionLayout(&namespacepb.GetPartitionLayoutRequest{Directory: number})
	if err == nil && layout.LocateName(name) != number {
		return newPartitionedError(number)
	}
	return ignoreReclaimed(err)
}

// CanSplit reports whether the shard would split directory.
func (r Reader) CanSplit(directory *shardpb.InodeRecord) bool {
	return r.isAtLeast(version.Format2) && !directory.Attributes.IsPartitioned() &&
		directory.EntryCount <= MaxSplitEntries && directory.Attributes.Seal == nil
}

// splitDirectory stores no result: a repetition finds the directory split, and is refused.
func (e *execution) splitDirectory(split *shardpb.SplitDirectory) error {
	directory, err := e.getInode(ids.Inode(split.Directory))
	if err := checkDirectory(directory, err, nil, 0); err != nil {
		return err
	}
	if !e.CanSplit(directory) {
		return fserr.New(fserr.Conflict, "directory %d with %d entries cannot be split",
			split.Directory, directory.EntryCount)
	}
	// A directory that is moving as a leaf must not gain subdirectories in its partitions.
	if err := checkIntent(cmp.Or(directory.RemoveIntent, directory.MoveIntent)); err != nil {
		return err
	}
	attributes, layout := directory.Attributes, &namespacepb.PartitionLayout{Directory: split.Directory}
	for _, slot := range split.Slots {
		created, err := e.addStep(&shardpb.Step{Action: &shardpb.Step_CreateInode{CreateInode: &shardpb.CreateInode{
			Slot: slot, PartitionOf: split.Directory, Parent: split.Directory, Depth: directory.Depth,
			Mode: attributes.Mode, Uid: attributes.Uid, Gid: attributes.Gid, Project: attributes.Project,
			AccessAcl: attributes.AccessAcl, DefaultAcl: attributes.DefaultAcl,
		}}})
		if err != nil {
			return err
		}
		layout.Partitions = append(layout.Partitions, created.GetInode())
	}
	if err := e.executePlan(); err != nil {
		return err
	}
	attributes.Partitions = layout.Partitions
	e.markDirty(directory)
	return e.writeLayout(layout)
}

// writeLayout completes layout with the names that its directory has, and stores it.
func (e *execution) writeLayout(layout *namespacepb.PartitionLayout) error {
	var hashes []uint32
	number := ids.Inode(layout.Directory)
	err := scanValues(e.batch, e.makeInodeKey(tableEntry, number).getPrefixRange(), func(k key, _ []byte) error {
		hashes = append(hashes, namespacepb.HashName(k[inodeKeyLength:]))
		return nil
	})
	if err != nil {
		return err
	}
	layout.RetainedHashes = namespacepb.EncodeRetainedHashes(hashes)
	return writeRecord(e.batch, e.makeInodeKey(tablePartitionLayout, number), layout)
}

// updatePartitions commits the effect of changes on the partitions of inode, if it has any.
// The caller then applies them to inode itself.
func (e *execution) updatePartitions(inode *shardpb.InodeRecord, changes *namespacepb.AttributeChanges) error {
	if number := inode.Attributes.PartitionOf; number != 0 {
		return fserr.New(fserr.Invalid, "inode %d is a partition of directory %d", getNumber(inode), number)
	}
	setsMtime := changes.MtimeNs != nil || changes.MtimeNow
	isAffected := setsMtime || changes.AffectsPermissions() || changes.Project != nil
	if !inode.Attributes.IsSplit() || inode.Attributes.LinkCount == 0 || !isAffected {
		return nil
	}
	if err := checkIntent(inode.RemoveIntent); err != nil {
		return err
	}
	changed := inode.Attributes.CloneVT()
	changed.ApplyChanges(e.caller, changes)
	if changes.Project != nil {
		changed.Project = *changes.Project
	}
	for _, partition := range changed.Partitions {
		update := &shardpb.UpdatePartition{
			Partition: partition, Mode: changed.Mode, Uid: changed.Uid, Gid: changed.Gid, Project: changed.Project,
			AccessAcl: changed.AccessAcl, DefaultAcl: changed.DefaultAcl, ClearsMtime: setsMtime,
		}
		if _, err := e.addStep(&shardpb.Step{
			Action: &shardpb.Step_UpdatePartition{UpdatePartition: update},
		}); err != nil {
			return err
		}
	}
	return e.executePlan()
}

func applyPartitionUpdate(partition *namespacepb.Attributes, update *shardpb.UpdatePartition) {
	partition.Mode, partition.Uid, partition.Gid, partition.Project = update.Mode,
		update.Uid, update.Gid, update.Project
	partition.AccessAcl, partition.DefaultAcl = update.AccessAcl, update.DefaultAcl
	if update.ClearsMtime {
		partition.MtimeNs = 0
	}
}

// addPartitionRemovals plans the removal of the partitions, if any, of a directory whose own
// removal is planned. Its attributes are nil while that step is missing.
func (e *execution) addPartitionRemovals(directory *namespacepb.Attributes) error {
	for _, partition := range directory.GetPartitions() {
		step := &shardpb.Step{Action: &shardpb.Step_RemoveDirectory{RemoveDirectory: partition}}
		if _, err := e.addStep(step); err != nil {
			return err
		}
	}
	return nil
}

// A change can commit after one with a later time on another partition, and then leaves the maximum of the times
// as it is. So each change of an entry adds a nanosecond to that maximum. entryChangeModulus bounds the sum to less
// than the latency of a commit.
const entryChangeModulus = 1 << 16

func (e *execution) countEntryChanges(directory *namespacepb.Attributes, delta int32) {
	if directory.IsPartitioned() && e.isAtLeast(version.Format3) {
		directory.EntryChangeCount = (directory.EntryChangeCount + uint32(delta)) % entryChangeModulus
	}
}

// isLinkTransfer reports whether rename moves a subdirectory's link between two partitions of newParent. A stat
// reads each partition at its own instant and could count half of that, so CombinePartitions omits both halves.
func (e *execution) isLinkTransfer(
	rename *namespacepb.Rename, newParent uint64, source, target *namespacepb.Entry,
) bool {
	return e.isAtLeast(version.Format3) && source.IsDirectory() != target.IsDirectory() &&
		rename.SourceDirectory != rename.DestinationDirectory &&
		cmp.Or(rename.SourcePartitionOf, rename.SourceDirectory) == newParent
}

// CombinePartitions returns the attributes of a split directory as users see them.
func CombinePartitions(
	directory *namespacepb.Attributes, partitions []*namespacepb.Attributes,
) *namespacepb.Attributes {
	const emptyLinkCount = 2
	combined, entryChangeNs := directory.CloneVT(), int64(0)
	combined.LinkCount -= directory.TransferredLinkCount
	for _, partition := range partitions {
		if partition.GetLinkCount() == 0 {
			combined.LinkCount = 0 // The directory was removed after it was read.
			break
		}
		combined.LinkCount += partition.LinkCount - emptyLinkCount - partition.TransferredLinkCount
		combined.CtimeNs, entryChangeNs = max(combined.CtimeNs, partition.CtimeNs),
			max(entryChangeNs, partition.MtimeNs)
		combined.PartitionChangeCount += partition.ChangeCount
		combined.EntryChangeCount = (combined.EntryChangeCount + partition.EntryChangeCount) % entryChangeModulus
	}
	combined.CtimeNs += int64(combined.EntryChangeCount)
	if entryChangeNs == 0 {
		return combined
	}
	// Only utimensat puts an mtime after the ctime, and a later change of an entry overrides that.
	if entryChangeNs > directory.MtimeNs || directory.MtimeNs > directory.CtimeNs {
		combined.MtimeNs = entryChangeNs
	}
	combined.MtimeNs += int64(combined.EntryChangeCount)
	return combined
}
