package posix

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/tools/transfer"
)

func TestACLs(t *testing.T) {
	requireRoot(t)
	requirePrograms(t, "setfacl", "rsync")
	runCases(t, startCluster(t),
		testRandomACLsMatchLocalDisk,
		testCopiesKeepTheACL,
		testRemovedACLEntryEndsLeasedLookups,
		testRootOfUserNamespaceOverridesOnlyMappedFiles,
	)
}

// getNamespacePath returns the path of name for the Go API.
func (f fixture) getNamespacePath(name string) string {
	return filepath.Join("/", filepath.Base(f.a), name)
}

func (u user) toClientUser() client.User {
	converted := client.User{UID: uint32(u.id), GID: uint32(u.id)}
	for _, group := range u.groups {
		converted.Groups = append(converted.Groups, uint32(group))
	}
	return converted
}

func makeRandomACL(random *rand.Rand) posix.ACL {
	var entries []posix.ACLEntry
	addEntry := func(tag posix.Tag, id int, isPresent bool) {
		if isPresent {
			access := posix.Access(random.IntN(8) | random.IntN(8))
			entries = append(entries, posix.ACLEntry{Tag: tag, Access: access, ID: uint32(id)})
		}
	}
	hasMask := random.IntN(4) > 0
	addEntry(posix.TagOwner, 0, true)
	addEntry(posix.TagUser, member.id, hasMask && random.IntN(2) == 0)
	addEntry(posix.TagOwningGroup, 0, true)
	addEntry(posix.TagGroup, otherUser.id, hasMask && random.IntN(2) == 0)
	addEntry(posix.TagGroup, projectGroup, hasMask && random.IntN(2) == 0)
	addEntry(posix.TagMask, 0, hasMask)
	addEntry(posix.TagOther, 0, true)
	return posix.EncodeACL(entries...)
}

// makeRandomPermissionCall returns a call for user.run, whose thread gets its own umask.
func makeRandomPermissionCall(random *rand.Rand) func(path string) error {
	mode, umask, acl := random.Uint32N(0o4000)|random.Uint32N(0o1000), random.IntN(0o100), makeRandomACL(random)
	name := []string{posix.AccessACLXattr, posix.DefaultACLXattr}[random.IntN(2)]
	flags := random.IntN(3) | unix.O_CREAT
	calls := []func(path string) error{
		func(path string) error { return unix.Mkdir(path, mode) },
		func(path string) error { return unix.Chmod(path, mode) },
		func(path string) error { return unix.Setxattr(path, name, acl, 0) },
		func(path string) error { return unix.Setxattr(filepath.Dir(path), name, acl, 0) },
		func(path string) error { return unix.Removexattr(path, name) },
		unix.Unlink,
		unix.Rmdir,
		func(path string) error {
			descriptor, err := unix.Open(path, flags, mode)
			if err != nil {
				return err
			}
			return unix.Close(descriptor)
		},
	}
	call := calls[random.IntN(len(calls))]
	return func(path string) error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return err
		}
		unix.Umask(umask)
		return call(path)
	}
}

// describePermissions returns the mode and the ACLs of path, and what each user may do with it.
func describePermissions(path string) string {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return err.Error()
	}
	description := fmt.Sprintf("mode %o, owner %d:%d", status.Mode, status.Uid, status.Gid)
	for _, name := range []string{posix.AccessACLXattr, posix.DefaultACLXattr} {
		value := make([]byte, kibibyte)
		length, err := unix.Getxattr(path, name, value)
		description += fmt.Sprintf("\n%s %x %v", name, value[:max(length, 0)], err)
	}
	for _, u := range []user{owner, member, otherUser} {
		_ = u.run(func() error {
			for _, access := range []uint32{unix.R_OK, unix.W_OK, unix.X_OK, unix.R_OK | unix.W_OK} {
				description += fmt.Sprintf("\nuser %d, access %d: %v", u.id, access, unix.Access(path, access))
			}
			return nil
		})
	}
	return description
}

func testRandomACLsMatchLocalDisk(t *testing.T, f fixture) {
	const callCount = 1000
	local, random, successCount := t.TempDir(), rand.New(rand.NewPCG(1, 2)), 0
	runShell(t, local, `chmod 755 ..; chmod 777 . "$1"; setfacl -m u:1:r . "$1"`, f.a)
	for index := range callCount {
		name := []string{"/a", "/b", "/a/c"}[random.IntN(3)]
		caller, call := []user{{}, {}, owner, member, otherUser}[random.IntN(5)], makeRandomPermissionCall(random)
		expected := caller.run(func() error { return call(local + name) })
		actual := caller.run(func() error { return call(f.a + name) })
		// If a call has two reasons to fail, POSIX allows either errno.
		require.Equal(t, expected == nil, actual == nil, "call %d: expected %v, got %v", index, expected, actual)
		require.Equal(t, describePermissions(local+name), describePermissions(f.b+name), "call %d", index)
		if actual == nil {
			successCount++
		}
	}
	require.Greater(t, successCount, callCount/10)
}

func testCopiesKeepTheACL(t *testing.T, f fixture) {
	runShell(t, f.a, `
		install -m 600 /dev/null "$1/private"; chgrp 5000 "$1/private"; setfacl -m u:1003:rw "$1/private"
		cp -a "$1/private" copied; rsync -aA "$1/private" synced
		install -m 640 /dev/null plain; setfacl -d -m u:1002:rwx .`, t.TempDir())
	api := f.Connect(t)
	downloaded := t.TempDir() + "/downloaded"
	_, err := transfer.Get(t.Context(), api, []string{f.getNamespacePath("copied")}, downloaded, transfer.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 0o600, statPath(t, downloaded).Mode&0o777)
	_, err = transfer.Put(t.Context(), api, []string{f.a + "/copied"}, f.getNamespacePath("put"), transfer.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 0o600, statPath(t, f.b+"/put").Mode&0o777)
	for source, destination := range map[string]string{"copied": "cloned", "plain": "cloned_plain"} {
		_, err := api.Clone(t.Context(), f.getNamespacePath(source), f.getNamespacePath(destination))
		require.NoError(t, err)
		require.Equal(t, describePermissions(f.b+"/"+source), describePermissions(f.b+"/"+destination))
	}
	for _, name := range []string{"copied", "synced", "cloned"} {
		require.NoError(t, otherUser.open(f.b+"/"+name, os.O_RDWR), name)
		require.ErrorIs(t, member.open(f.b+"/"+name, os.O_RDONLY), unix.EACCES, name)
		_, err := api.WithUser(otherUser.toClientUser()).ReadFile(t.Context(), f.getNamespacePath(name))
		require.NoError(t, err, name)
		_, err = api.WithUser(member.toClientUser()).ReadFile(t.Context(), f.getNamespacePath(name))
		require.ErrorIs(t, err, unix.EACCES, name)
		names, err := api.ListXattrs(t.Context(), f.getNamespacePath(name))
		require.NoError(t, err)
		require.Equal(t, []string{posix.AccessACLXattr}, names)
	}
}

func testRemovedACLEntryEndsLeasedLookups(t *testing.T, f fixture) {
	runShell(t, f.a, "mkdir -p cohort/run; touch cohort/run/file; chmod 700 cohort")
	for _, directory := range []string{f.a, f.b} {
		runShell(t, directory, "setfacl -m u:1002:rx,u:1003:rx cohort")
		for range 50 {
			require.NoError(t, otherUser.open(f.b+"/cohort/run/file", os.O_RDONLY))
		}
		runShell(t, directory, "setfacl -x u:1003 cohort")
		require.ErrorIs(t, otherUser.open(f.b+"/cohort/run/file", os.O_RDONLY), unix.EACCES)
		require.NoError(t, member.open(f.b+"/cohort/run/file", os.O_RDONLY))
	}
}

func testRootOfUserNamespaceOverridesOnlyMappedFiles(t *testing.T, f fixture) {
	require.Equal(t, "layer\ndenied\n", runShell(t, f.a, `
		mkdir image; echo layer > image/file; echo genome > foreign
		chown -R 1001:1001 image; chown 1002:1002 foreign; chmod 0 image/file image foreign
		setpriv --reuid 1001 --regid 1001 --clear-groups unshare --map-root-user \
			sh -ec 'cat image/file; rm image/file; cat foreign || echo denied'`))
}
