package leasepb

import (
	"hash/crc32"
	"hash/fnv"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Kind tells which part of an inode a lease covers. The values are part of the wire format.
type Kind uint32

const (
	// KindDirectory covers the existence, mode, owner, ACLs, project and partitions of a directory.
	// Every lease on its names comes with this one, and ends with it.
	KindDirectory Kind = iota + 1
	// KindState covers all attributes of an inode, and its newest version.
	KindState
	// KindEntry covers one name in a directory, present or absent.
	KindEntry
	// KindContents covers all names in a directory, present or absent.
	KindContents
	// KindStable stands for all long leases on an inode. Any change of the inode recalls it.
	KindStable
	// KindReader has no value. It is recalled after a commit that extends a file, and before one whose
	// mtime is tentative.
	KindReader
	// KindAccessTime is no lease. Among the recalls, it announces a new atime. Release 0.5.0 drops the inode's values.
	KindAccessTime
)

// Key names what one lease covers.
type Key struct {
	Inode ids.Inode
	Kind  Kind
	// Name is empty unless Kind is KindEntry.
	Name string
}

// MakeDirectoryKey returns a key of KindDirectory.
func MakeDirectoryKey(directory ids.Inode) Key { return Key{Inode: directory, Kind: KindDirectory} }

// MakeStateKey returns a key of KindState.
func MakeStateKey(inode ids.Inode) Key { return Key{Inode: inode, Kind: KindState} }

// MakeContentsKey returns a key of KindContents.
func MakeContentsKey(directory ids.Inode) Key { return Key{Inode: directory, Kind: KindContents} }

// MakeStableKey returns a key of KindStable.
func MakeStableKey(inode ids.Inode) Key { return Key{Inode: inode, Kind: KindStable} }

// MakeReaderKey returns a key of KindReader.
func MakeReaderKey(inode ids.Inode) Key { return Key{Inode: inode, Kind: KindReader} }

// BusyHintDuration is how long after a leader's hint a client reads from all replicas, and takes no reader leases.
const BusyHintDuration = 5 * time.Second

// ReadRetention is how long after closing a file a client reports its read at a recall of KindReader.
const ReadRetention = 10 * time.Second

// MakeEntryKey returns a key of KindEntry.
func MakeEntryKey(directory ids.Inode, name string) Key {
	return Key{Inode: directory, Kind: KindEntry, Name: name}
}

// DecodeKey is the inverse of Key.Encode.
func DecodeKey(key *namespacepb.LeaseKey) Key {
	return Key{Inode: ids.Inode(key.GetInode()), Kind: Kind(key.GetKind()), Name: string(key.GetName())}
}

// Encode returns the key as a message.
func (k Key) Encode() *namespacepb.LeaseKey {
	return &namespacepb.LeaseKey{Inode: uint64(k.Inode), Kind: uint32(k.Kind), Name: []byte(k.Name)}
}

// Hash returns a CRC-32 of the key. Shards store it, so it is part of the format.
func (k Key) Hash() uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	seed := uint32((uint64(k.Inode)<<3 | uint64(k.Kind)) * multiplier >> 32)
	return crc32.Update(seed, crc32.IEEETable, []byte(k.Name))
}

// ListEntryChangeKeys returns the keys of a directory that a change of name outdates.
func ListEntryChangeKeys(directory uint64, name []byte) []Key {
	inode := ids.Inode(directory)
	return []Key{MakeEntryKey(inode, string(name)), MakeContentsKey(inode), MakeStateKey(inode)}
}

// ListMutationKeys returns the keys, on any shard, that request may outdate. It
// omits those of the inodes to which the request's names refer.
func ListMutationKeys(request *namespacepb.MutateRequest) []Key {
	inode := request.GetRoutingInode()
	switch operation := request.Operation.(type) {
	case nil, *namespacepb.MutateRequest_UpdateHold, *namespacepb.MutateRequest_Cancel:
		return nil
	case *namespacepb.MutateRequest_Create:
		return ListEntryChangeKeys(operation.Create.Directory, operation.Create.Name)
	case *namespacepb.MutateRequest_Remove:
		return ListEntryChangeKeys(operation.Remove.Directory, operation.Remove.Name)
	case *namespacepb.MutateRequest_Link:
		link := operation.Link
		return append(ListEntryChangeKeys(link.Directory, link.Name), MakeStateKey(ids.Inode(link.Entry.GetInode())))
	case *namespacepb.MutateRequest_Rename:
		rename := operation.Rename
		return append(ListEntryChangeKeys(rename.SourceDirectory, rename.SourceName),
			ListEntryChangeKeys(rename.DestinationDirectory, rename.DestinationName)...)
	case *namespacepb.MutateRequest_Commit:
		if operation.Commit.Draft {
			return nil
		}
		return []Key{MakeStateKey(inode)}
	case *namespacepb.MutateRequest_SetLock:
		// An exclusive lock sets Attributes.WasLockedExclusively.
		lock := operation.SetLock.Lock
		if lock.GetType() != namespacepb.LockType_LOCK_TYPE_EXCLUSIVE && !lock.IsSaveLock() {
			return nil
		}
		return []Key{MakeStateKey(inode)}
	case *namespacepb.MutateRequest_SetXattr:
		if string(operation.SetXattr.Name) != namespacepb.SharedDirectoryXattr {
			return []Key{MakeStateKey(inode)}
		}
	case *namespacepb.MutateRequest_SetAttributes:
		changes := operation.SetAttributes.Changes
		if changes == nil || !changes.AffectsPermissions() && changes.Project == nil {
			return []Key{MakeStateKey(inode)}
		}
	}
	return []Key{MakeStateKey(inode), MakeDirectoryKey(inode)}
}

// ListTargetKeys returns the keys of an inode that the removal or the rename of its entry may
// outdate. target may be nil.
func ListTargetKeys(target *namespacepb.Entry) []Key {
	switch inode := ids.Inode(target.GetInode()); {
	case target == nil:
		return nil
	case target.IsDirectory():
		return []Key{MakeStateKey(inode), MakeDirectoryKey(inode)}
	default:
		return []Key{MakeStateKey(inode)}
	}
}

// MaxRevalidatedInodes bounds ExtendRequest.StaleInodes.
const MaxRevalidatedInodes = 1 << 14

// HashAttributes identifies the state of an inode and of its entries. The ctime counts their
// changes. The other fields cover the few that keep it, such as a split.
func HashAttributes(attributes *namespacepb.Attributes) uint64 {
	encoded, _ := attributes.MarshalVT() // Encoding into a buffer of the message's size cannot fail.
	hash := fnv.New64a()
	hash.Write(encoded)
	return hash.Sum64()
}
