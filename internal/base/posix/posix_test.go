package posix

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	regular   = syscall.S_IFREG
	directory = syscall.S_IFDIR

	ownerID, namedUserID, otherID       = 1001, 1002, 1003
	owningGroup, readGroup, writerGroup = 50, 51, 52
)

var cohortACL = EncodeACL(
	ACLEntry{TagOwner, allAccess, 0}, ACLEntry{TagUser, Read | Write, namedUserID}, ACLEntry{TagOwningGroup, 0, 0},
	ACLEntry{TagGroup, Read, readGroup}, ACLEntry{TagGroup, Write, writerGroup},
	ACLEntry{TagMask, allAccess, 0}, ACLEntry{TagOther, 0, 0},
)

func newFile(mode uint32, acl ACL) File {
	return File{Mode: mode, UID: ownerID, GID: owningGroup, ACL: acl}
}

func newUser(uid uint32, groups ...uint32) Credentials {
	return Credentials{UID: uid, GID: uid, Groups: groups}
}

func newNamespaceRoot(capabilities Capability, gids ...uint32) Credentials {
	return Credentials{UID: otherID, GID: otherID, Namespace: UserNamespace{capabilities, IDRanges{ownerID, 3}, gids}}
}

func TestHasAccess(t *testing.T) {
	withACL, private := newFile(regular|0o664, cohortACL), newFile(regular, nil)
	unknown := Credentials{UID: otherID, GID: otherID, GroupSource: GroupsUnknown}
	checked := Credentials{UID: otherID, GID: otherID, GroupSource: GroupsCheckedByKernel}
	for name, test := range map[string]struct {
		caller   Credentials
		file     File
		access   Access
		expected bool
	}{
		"named user":                  {newUser(namedUserID), withACL, Read | Write, true},
		"named user under a mask":     {newUser(namedUserID), newFile(regular|0o646, cohortACL), Write, false},
		"owning group is not mask":    {newUser(otherID, owningGroup), withACL, Read, false},
		"one group suffices":          {newUser(otherID, owningGroup, readGroup), withACL, Read, true},
		"groups do not combine":       {newUser(otherID, readGroup, writerGroup), withACL, Read | Write, false},
		"other user":                  {newUser(otherID), withACL, Read, true},
		"unknown groups may deny":     {unknown, newFile(regular|0o604, nil), Read, false},
		"unknown groups do not grant": {unknown, newFile(regular|0o640, nil), Read, false},
		"unknown groups agree":        {unknown, newFile(regular|0o644, nil), Read, true},
		"unknown groups with an ACL":  {unknown, withACL, Read, false},
		"kernel checked a member":     {checked, newFile(regular|0o640, nil), Read, true},
		"kernel checked a non-member": {checked, newFile(regular|0o604, nil), Read, true},
		"no group would grant":        {checked, newFile(regular|0o600, nil), Read, false},
		"root reads":                  {Credentials{}, private, Read | Write, true},
		"root needs an execute bit":   {Credentials{}, private, Execute, false},
		"root searches":               {Credentials{}, newFile(directory, nil), Execute, true},
		"mapped file":                 {newNamespaceRoot(CapDACOverride, owningGroup, 1), private, Write, true},
		"unmapped group":              {newNamespaceRoot(CapDACOverride, readGroup, 9), private, Read, false},
		"read capability reads":       {newNamespaceRoot(CapDACReadSearch, owningGroup, 1), private, Read, true},
		"read capability writes":      {newNamespaceRoot(CapDACReadSearch, owningGroup, 1), private, Write, false},
	} {
		require.Equal(t, test.expected, test.caller.HasAccess(test.file, test.access), name)
	}
}

func TestChownStaysInsideTheUserNamespace(t *testing.T) {
	caller, file := newNamespaceRoot(CapChown, owningGroup, 2), newFile(regular, nil)
	require.True(t, caller.MayChown(file, namedUserID, readGroup))
	require.False(t, caller.MayChown(file, 0, readGroup))
	require.False(t, caller.MayChown(file, namedUserID, writerGroup))
}

func TestWriteRemovesSetID(t *testing.T) {
	require.EqualValues(t, 0o6777, Credentials{}.GetModeAfterWrite(newFile(0o6777, nil)))
	require.EqualValues(t, 0o777, newUser(otherID, owningGroup).GetModeAfterWrite(newFile(0o6777, nil)))
	require.EqualValues(t, 0o2767, newUser(otherID, owningGroup).GetModeAfterWrite(newFile(0o6767, nil)))
	require.EqualValues(t, 0o767, newUser(otherID).GetModeAfterWrite(newFile(0o6767, nil)))
}

func TestMalformedACLIsRefused(t *testing.T) {
	owner, user, group := ACLEntry{Tag: TagOwner}, ACLEntry{Tag: TagUser}, ACLEntry{Tag: TagOwningGroup}
	other := ACLEntry{Tag: TagOther}
	require.NoError(t, cohortACL.Validate())
	require.NoError(t, EncodeACL(owner, group, other).Validate())
	require.Equal(t, syscall.E2BIG, EncodeACL(make([]ACLEntry, MaxACLEntries+1)...).Validate())
	for name, acl := range map[string]ACL{
		"truncated":      cohortACL[:len(cohortACL)-1],
		"short header":   {aclVersion},
		"other version":  append(ACL{1}, cohortACL[1:]...),
		"no other entry": EncodeACL(owner, group),
		"no mask":        EncodeACL(owner, user, group, other),
		"out of order":   EncodeACL(group, owner, other),
		"two owners":     EncodeACL(owner, owner, group, other),
		"unknown tag":    EncodeACL(owner, group, other, ACLEntry{Tag: TagOther << 1}),
		"unknown access": EncodeACL(owner, group, ACLEntry{Tag: TagOther, Access: 8}),
	} {
		require.Equal(t, syscall.EINVAL, acl.Validate(), name)
	}
}

func TestCopyWithoutACLGrantsNothingMore(t *testing.T) {
	acl := EncodeACL(ACLEntry{Tag: TagOwner}, ACLEntry{TagUser, Read | Write, namedUserID},
		ACLEntry{TagOwningGroup, Read | Execute, 0}, ACLEntry{Tag: TagMask}, ACLEntry{Tag: TagOther})
	require.EqualValues(t, 0o744, acl.RestrictMode(0o775))
	require.EqualValues(t, 0o775, ACL(nil).RestrictMode(0o775))
}
