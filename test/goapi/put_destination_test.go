package goapi

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/tools/transfer"
)

// writeLocalSource returns the path of a new local file of alice's group that contains "new".
func (f *fixture) writeLocalSource(mode fs.FileMode) string {
	source := f.TempDir() + "/file"
	require.NoError(f, errors.Join(os.WriteFile(source, []byte("new"), 0o600), os.Chmod(source, mode),
		os.Chown(source, -1, int(alice.GID))))
	return source
}

func (f *fixture) putAs(user client.User, source, name string) error {
	options := transfer.Options{Recursive: true}
	return getError(transfer.Put(f.Context(), f.WithUser(user), []string{source}, f.getPath(name), options))
}

// encodeReaderACL returns the ACL of a file with mode 0640 that user can read too.
func encodeReaderACL(user client.User) posix.ACL {
	return posix.EncodeACL(posix.ACLEntry{Tag: posix.TagOwner, Access: posix.Read | posix.Write},
		posix.ACLEntry{Tag: posix.TagUser, Access: posix.Read, ID: user.UID},
		posix.ACLEntry{Tag: posix.TagOwningGroup, Access: posix.Read},
		posix.ACLEntry{Tag: posix.TagMask, Access: posix.Read}, posix.ACLEntry{Tag: posix.TagOther})
}

func TestPutRespectsWriteProtection(t *testing.T) {
	f := newFixture(t)
	source := f.writeLocalSource(0o444)
	f.writeAs(alice, "file", 0o444, "raw")
	require.NoError(t, os.Chtimes(source, time.Time{}, time.Unix(1, 0)))
	require.ErrorIs(t, f.putAs(alice, source, "."), syscall.EACCES)
	require.NoError(t, f.Chtimes(t.Context(), f.getPath("file"), time.Time{}, time.Unix(1, 0)))
	require.ErrorIs(t, f.putAs(bob, source, "."), syscall.EACCES)
	require.NoError(t, f.Link(t.Context(), f.getPath("file"), f.getPath("link")))
	require.ErrorIs(t, f.putAs(bob, source, "."), syscall.EACCES)
	f.requireText("file", "raw")
	require.NoError(t, f.putAs(client.User{}, source, "file"))
	f.requireText("link", "new")
	require.Equal(t, alice.UID, f.statPath("file").Sys().(*client.Attributes).UID)
}

func TestPutOfReadOnlyDirectoryLeavesModeOfAnotherUser(t *testing.T) {
	f, source := newFixture(t), t.TempDir()
	f.makeDirectoryAs(alice, "project", 0o755)
	require.NoError(t, os.Chmod(source, 0o555))
	require.NoError(t, f.putAs(client.User{}, source+"/.", "project"))
	require.Equal(t, fs.ModeDir|0o755, f.statPath("project").Mode())
}

// callbackWriter calls itself for each write.
type callbackWriter func() error

func (w callbackWriter) Write(data []byte) (int, error) { return len(data), w() }

func TestPutIsNotRedirectedByChangeOfItsPath(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	f.writeText("existing/file", "old")
	f.makeDirectoryAs(alice, "absent", 0o755)
	for _, name := range []string{"existing", "absent"} {
		directory := f.getPath(name)
		replaceDirectory := sync.OnceValue(func() error {
			return errors.Join(f.Rename(ctx, directory, directory+".done"), f.Mkdir(ctx, directory, 0o755),
				f.WriteFile(ctx, directory+"/file", []byte("secret"), 0o600))
		})
		options := transfer.Options{Progress: callbackWriter(replaceDirectory)}
		_, err := transfer.Put(ctx, f.Client, []string{f.writeLocalSource(0o644)}, directory, options)
		require.NoError(t, err)
		require.Equal(t, modelNode{0o600, "secret"}, f.readTree(name)["file"])
		require.Equal(t, map[string]modelNode{".": {fs.ModeDir | 0o755, ""}, "file": {0o644, "new"}},
			f.readTree(name+".done"))
	}
}

func TestPutOfStreamSurvivesRenameOfAncestor(t *testing.T) {
	f := newFixture(t)
	f.makeDirectoryAs(alice, "run", 0o755)
	input, result := f.startPut(t.Context(), "run/log", "first")
	f.renamePath("run", "done")
	require.NoError(t, errors.Join(input.Close(), <-result))
	f.requireText("done/log", "first")
}

func TestPutWritesThroughDanglingLinkThatIsItsArgument(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.Symlink(t.Context(), "target", f.getPath("link")))
	require.NoError(t, f.putAs(alice, f.writeLocalSource(0o644), "link"))
	f.requireText("target", "new")
}

func TestCopiesOmitTemporaryNamesOfRunningPut(t *testing.T) {
	f, local := newFixture(t), t.TempDir()
	f.writeText("tree/file", "saved")
	input, result := f.startPut(t.Context(), "tree/log", "first")
	f.requireCommand("clone", f.getPath("tree"), f.getPath("copy"))
	f.requireCommand("get", "-r", f.getPath("tree/."), local)
	require.NoError(t, errors.Join(input.Close(), <-result))
	require.Len(t, f.readTree("copy"), 2)
	entries, err := os.ReadDir(local)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestPutOfStreamKeepsGroupRights(t *testing.T) {
	f := newFixture(t)
	_, err := transfer.PutStream(t.Context(), f.WithUser(alice), strings.NewReader("new"), f.getPath("out"), 0o640)
	require.NoError(t, err)
	require.EqualValues(t, 0o640, f.statPath("out").Mode())
}

func TestPutAndGetApplyDefaultACL(t *testing.T) {
	f, local := newFixture(t), t.TempDir()
	acl := posix.EncodeACL(posix.ACLEntry{Tag: posix.TagOwner, Access: posix.Read | posix.Write | posix.Execute},
		posix.ACLEntry{Tag: posix.TagOwningGroup}, posix.ACLEntry{Tag: posix.TagOther})
	f.writeText("public/file", "new")
	source := strings.TrimSuffix(f.writeLocalSource(0o664), "file")
	require.NoError(t, errors.Join(os.Chmod(source, 0o750), syscall.Setxattr(local, posix.DefaultACLXattr, acl, 0),
		f.SetXattr(t.Context(), f.root, posix.DefaultACLXattr, acl)))
	for range 2 {
		require.NoError(t, f.putAs(alice, source+".", "copy"))
		require.Equal(t, map[string]modelNode{".": {fs.ModeDir | 0o700, ""}, "file": {0o600, "new"}},
			f.readTree("copy"))
	}
	f.requireCommand("get", "-r", f.getPath("public"), local)
	info, err := os.Stat(local + "/public/file")
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestPutGivesNamedReaderNoPrivateContents(t *testing.T) {
	f := newFixture(t)
	f.writeAs(alice, "file", 0o600, "template")
	require.NoError(t, f.SetXattr(t.Context(), f.getPath("file"), posix.AccessACLXattr, encodeReaderACL(bob)))
	require.NoError(t, f.putAs(alice, f.writeLocalSource(0o640), "file"))
	f.requireText("file", "new")
	require.EqualValues(t, 0o640, f.statPath("file").Mode())
	require.ErrorIs(t, getError(f.WithUser(bob).ReadFile(t.Context(), f.getPath("file"))), fs.ErrPermission)
}

func TestContentsOfDirectoryMustNotCollideWithOtherSource(t *testing.T) {
	f := newFixture(t)
	f.writeText("a/out/result", "a")
	f.writeText("b/out/result", "b")
	for first, second := range map[string]string{"a/out/.": "b/out/result", "a/out": "b/."} {
		f.requireFailure("would both be copied", "get", "-r", f.getPath(first), f.getPath(second), t.TempDir())
	}
}
