package namespacepb

// Limits that a shard enforces.
const (
	// MaxNameLength bounds entry names (ENAMETOOLONG) and xattr names (ERANGE).
	MaxNameLength = 255
	// MaxSymlinkLength bounds the target of a symbolic link (ENAMETOOLONG).
	MaxSymlinkLength = 4095
	// MaxFileSize bounds the size of a file (EFBIG).
	MaxFileSize = 1 << 50
	// MaxLinkCount bounds the link count of an inode (EMLINK).
	MaxLinkCount = 1<<31 - 1
	// MaxXattrValueLength bounds one extended attribute's value (E2BIG).
	MaxXattrValueLength = 64 << 10
	// MaxXattrCount bounds the extended attributes of an inode (ENOSPC), so that
	// their names fit the 64 KiB that listxattr can return.
	MaxXattrCount = 256
	// MaxLockRanges bounds the ranges that one owner locks in one file (ENOLCK).
	MaxLockRanges = 1 << 16
	// MaxMutationChannels bounds the concurrent mutations of a session.
	MaxMutationChannels = 4096
	// MaxCommitExtents bounds the extents of one commit, and the blocks of one hold update.
	MaxCommitExtents = 16384
	// MaxHeldVersions bounds the versions that one hold names.
	MaxHeldVersions = 64
	// MaxPageEntries bounds one page of a listing.
	MaxPageEntries = 1024
	// MaxPageExtents bounds one page of a block list.
	MaxPageExtents = 1024
)
