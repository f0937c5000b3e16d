package posix

import (
	"encoding/binary"
	"math"
	"syscall"
)

// ACL is a POSIX access control list in the format of Linux's extended attributes,
// or empty if there is none. Integers are little-endian.
//
//	| version = 2 (4 bytes) | tag (2) | access (2) | id (4) | tag | access | id | ...
//
// The mode of a file overrides the owner, mask and other entries of its stored access
// ACL, so that neither chmod nor inheritance rewrites it. WithMode updates them.
type ACL []byte

const (
	// MaxACLEntries bounds an ACL, which travels with every copy of a file's attributes.
	MaxACLEntries = 128

	aclVersion     = 2
	aclHeaderBytes = 4
	aclEntryBytes  = 8
)

// Tag is the kind of an ACL entry.
type Tag uint16

// The tags, in the order of an ACL's entries.
const (
	TagOwner Tag = 1 << iota
	TagUser
	TagOwningGroup
	TagGroup
	TagMask
	TagOther

	requiredTags = TagOwner | TagOwningGroup | TagOther
	namedTags    = TagUser | TagGroup
)

// ACLEntry is one entry of an ACL.
type ACLEntry struct {
	Tag    Tag
	Access Access
	// ID is used only with TagUser and TagGroup.
	ID uint32
}

// EncodeACL returns the ACL that has entries. It does not validate them.
func EncodeACL(entries ...ACLEntry) ACL {
	acl := binary.LittleEndian.AppendUint32(nil, aclVersion)
	for _, entry := range entries {
		if entry.Tag&namedTags == 0 {
			entry.ID = math.MaxUint32
		}
		acl = binary.LittleEndian.AppendUint16(acl, uint16(entry.Tag))
		acl = binary.LittleEndian.AppendUint16(acl, uint16(entry.Access))
		acl = binary.LittleEndian.AppendUint32(acl, entry.ID)
	}
	return acl
}

func (acl ACL) countEntries() int {
	return max(len(acl)-aclHeaderBytes, 0) / aclEntryBytes
}

func (acl ACL) getEntry(index int) ACLEntry {
	encoded := acl[aclHeaderBytes+index*aclEntryBytes:]
	return ACLEntry{
		Tag:    Tag(binary.LittleEndian.Uint16(encoded)),
		Access: Access(binary.LittleEndian.Uint16(encoded[2:])),
		ID:     binary.LittleEndian.Uint32(encoded[4:]),
	}
}

// ListEntries decodes the ACL.
func (acl ACL) ListEntries() []ACLEntry {
	entries := make([]ACLEntry, acl.countEntries())
	for index := range entries {
		entries[index] = acl.getEntry(index)
	}
	return entries
}

// Validate returns E2BIG above MaxACLEntries, and EINVAL for a malformed ACL. The
// other functions of this package expect a valid one.
func (acl ACL) Validate() error {
	switch {
	case len(acl) == 0:
		return nil
	case len(acl)%aclEntryBytes != aclHeaderBytes || binary.LittleEndian.Uint32(acl) != aclVersion:
		return syscall.EINVAL
	case acl.countEntries() > MaxACLEntries:
		return syscall.E2BIG
	}
	var seenTags, previousTag Tag
	for index := range acl.countEntries() {
		entry := acl.getEntry(index)
		isKnownTag := entry.Tag <= TagOther && entry.Tag&(entry.Tag-1) == 0
		isInOrder := entry.Tag > previousTag || entry.Tag == previousTag && entry.Tag&namedTags != 0
		if !isKnownTag || !isInOrder || !allAccess.includes(entry.Access) {
			return syscall.EINVAL
		}
		seenTags, previousTag = seenTags|entry.Tag, entry.Tag
	}
	if seenTags&requiredTags != requiredTags || seenTags&namedTags != 0 && seenTags&TagMask == 0 {
		return syscall.EINVAL
	}
	return nil
}

// hasMask reports whether the ACL has more than the three entries that a mode expresses.
func (acl ACL) hasMask() bool {
	return acl.countEntries() > 3
}

func (acl ACL) dropIfMinimal() ACL {
	if !acl.hasMask() {
		return nil
	}
	return acl
}

// getModeShift returns the offset of the mode bits that correspond to the entry with tag.
func (acl ACL) getModeShift(tag Tag) (shift int, isInMode bool) {
	switch {
	case tag == TagOwner:
		return ownerShift, true
	case tag == TagMask, tag == TagOwningGroup && !acl.hasMask():
		return groupShift, true
	default:
		return otherShift, tag == TagOther
	}
}

func (acl ACL) getPermissionBits() (mode uint32) {
	for index := range acl.countEntries() {
		entry := acl.getEntry(index)
		if shift, isInMode := acl.getModeShift(entry.Tag); isInMode {
			mode |= uint32(entry.Access) << shift
		}
	}
	return mode
}

// WithMode returns a file's stored access ACL as getxattr reports it.
func (acl ACL) WithMode(mode uint32) ACL {
	if len(acl) == 0 {
		return nil
	}
	entries := acl.ListEntries()
	for index := range entries {
		if shift, isInMode := acl.getModeShift(entries[index].Tag); isInMode {
			entries[index].Access = Access(mode>>shift) & allAccess
		}
	}
	return EncodeACL(entries...)
}

// RestrictMode returns mode for a copy of a file that loses this access ACL, so that
// nobody gains a permission. The group bits of mode are only the ACL's mask.
func (acl ACL) RestrictMode(mode uint32) uint32 {
	mask := Access(mode>>groupShift) & allAccess
	for index := range acl.countEntries() {
		entry := acl.getEntry(index)
		denied := uint32(allAccess &^ (entry.Access & mask))
		if entry.Tag&(TagUser|TagOwningGroup) != 0 {
			mode &^= denied << groupShift
		}
		if entry.Tag&namedTags != 0 {
			mode &^= denied << otherShift
		}
	}
	return mode
}
