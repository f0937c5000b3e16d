package gateway

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

// The tests' permissions name the users from firstUID, and the groups from sharedGID.
const (
	firstUID   = 3000
	groupCount = 3
)

// newCopier returns the fixture of alice as a member of every group.
func (f *fixture) newCopier() *fixture {
	copier, settings := alice, f.newSettings()
	copier.Groups = []uint32{sharedGID, sharedGID + 1, sharedGID + 2}
	settings.Keys[copier.AccessKey] = copier
	require.NoError(f, f.server.Reload(settings))
	return f
}

// listReaders asks the file system for two users with each set of groups.
func (f *fixture) listReaders(name string) (readers []string) {
	for index := range 2 << groupCount {
		user := client.User{UID: firstUID + uint32(index>>groupCount), GID: 1}
		for group := range uint32(groupCount) {
			if index>>group&1 != 0 {
				user.Groups = append(user.Groups, sharedGID+group)
			}
		}
		if _, err := f.files.WithUser(user).ReadFile(f.Context(), name); err == nil {
			readers = append(readers, fmt.Sprint(user.UID, user.Groups))
		} else {
			require.ErrorIs(f, err, fs.ErrPermission)
		}
	}
	return readers
}

// newRandomACL gives each of its entries access or nothing. Half of the results are only a mode.
func newRandomACL(random *rand.Rand, access posix.Access) posix.ACL {
	entries, hasMask := []posix.ACLEntry{{Tag: posix.TagOwner, Access: 7}}, random.IntN(2) == 0
	addEntry := func(tag posix.Tag, id uint32, grantedPercent int) {
		entries = append(entries, posix.ACLEntry{Tag: tag, ID: id})
		if random.IntN(100) < grantedPercent {
			entries[len(entries)-1].Access = access
		}
	}
	addNamedEntries := func(tag posix.Tag, firstID, count uint32) {
		for index := range count {
			if hasMask && random.IntN(2) == 0 {
				addEntry(tag, firstID+index, 70)
			}
		}
	}
	addNamedEntries(posix.TagUser, firstUID, 2)
	addEntry(posix.TagOwningGroup, 0, 80)
	addNamedEntries(posix.TagGroup, sharedGID, groupCount)
	if hasMask {
		addEntry(posix.TagMask, 0, 90)
	}
	addEntry(posix.TagOther, 0, 40)
	return posix.EncodeACL(entries...)
}

func (f *fixture) setPermissions(name string, gid int, acl posix.ACL) {
	f.requireSuccess(f.files.Chown(f.Context(), name, -1, gid),
		f.files.SetXattr(f.Context(), name, posix.AccessACLXattr, acl))
}

func TestCopyUnderRandomPermissionsHasOnlyTheReadersOfItsSource(t *testing.T) {
	f, random := newFixture(t).newCopier(), rand.New(rand.NewPCG(1, 2))
	const source = "outer/inner/file"
	f.requireSuccess(f.putObject(source, "data"), f.putObject("twin/inner/", ""))
	for index := range 60 {
		for _, name := range []string{"", "inner"} {
			gid, acl := sharedGID+random.IntN(2), newRandomACL(random, 5)
			f.setPermissions(path.Join("outer", name), gid, acl)
			f.setPermissions(path.Join("twin", name), gid, acl)
		}
		f.setPermissions(source, sharedGID+random.IntN(2), newRandomACL(random, 4))
		f.requireSuccess(f.copyObject("runs/"+source, "public"), f.copyObject("runs/"+source, "twin/inner/new/file"),
			f.files.Link(t.Context(), source, "link"))
		readers := f.listReaders(source)
		require.Subset(t, readers, f.listReaders("public"), "case %d", index)
		if isPublic := len(f.listReaders("link")) == 2<<groupCount; isPublic {
			require.Subset(t, readers, f.listReaders("twin/inner/new/file"), "case %d", index)
		} else {
			require.Equal(t, readers, f.listReaders("twin/inner/new/file"), "case %d", index)
		}
		require.NoError(t, f.files.Remove(t.Context(), "link"))
	}
}

func TestCopyInAProjectKeepsItsReaders(t *testing.T) {
	f, random := newFixture(t).newCopier(), rand.New(rand.NewPCG(3, 4))
	for index := range 20 {
		// The source's directory and the file inherit one ACL, and the destination's directory admits everybody.
		directory, acl := fmt.Sprint(index), newRandomACL(random, 5)
		source, copied := directory+"/incoming/file", directory+"/copy"
		f.requireSuccess(f.putObject(directory+"/", ""), f.files.Chown(t.Context(), directory, -1, sharedGID),
			f.files.Chmod(t.Context(), directory, fs.ModeSetgid|0o755),
			f.files.SetXattr(t.Context(), directory, posix.DefaultACLXattr, acl),
			f.putObject(source, "data"), f.copyObject("runs/"+source, copied))
		u := f.startUpload(copied + ".parts")
		require.NoError(t, f.copyPart(&u, "runs/"+source))
		require.NoError(t, f.completeUpload(u))
		for _, name := range []string{copied, *u.key} {
			require.Equal(t, f.listReaders(source), f.listReaders(name), name)
		}
	}
}
