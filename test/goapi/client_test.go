// Package goapi tests the public Go API and the file commands on real clusters.
package goapi

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.RunWithSharedCluster(m)
}

var (
	alice = client.User{UID: 1001, GID: 1001}
	bob   = client.User{UID: 1002, GID: 1002}
)

// fixture is a world-writable directory of the shared cluster, and a root client.
type fixture struct {
	*testing.T
	*client.Client
	root string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return newSerialFixture(t)
}

// newSerialFixture is for tests with a timeout on a quota change, which would queue behind those of parallel tests.
func newSerialFixture(t *testing.T) *fixture {
	f := &fixture{T: t, root: "/" + strings.ReplaceAll(t.Name(), "/", "-") + time.Now().Format("-150405.000000")}
	f.Client = f.connectClient()
	require.NoError(t, f.Mkdir(t.Context(), f.root, 0o777))
	return f
}

// connectClient returns a root client with its own session and caches.
func (f *fixture) connectClient() *client.Client {
	connected, err := client.Connect(f.Context(), client.Options{})
	require.NoError(f, err)
	f.Cleanup(func() { connected.Close() })
	return connected.WithUser(client.User{})
}

func (f *fixture) getPath(name string) string {
	return f.root + "/" + name
}

// writeText also creates the file's ancestors.
func (f *fixture) writeText(name, contents string) {
	f.Helper()
	require.NoError(f, f.MkdirAll(f.Context(), path.Dir(f.getPath(name)), 0o755))
	require.NoError(f, f.WriteFile(f.Context(), f.getPath(name), []byte(contents), 0o644))
}

func (f *fixture) requireText(name, expected string) {
	f.Helper()
	actual, err := f.ReadFile(f.Context(), f.getPath(name))
	require.NoError(f, err)
	require.True(f, expected == string(actual), "%s has %.40q, expected %.40q", name, actual, expected)
}

func (f *fixture) statPath(name string) fs.FileInfo {
	f.Helper()
	info, err := f.Lstat(f.Context(), f.getPath(name))
	require.NoError(f, err)
	return info
}

func (f *fixture) openFile(user *client.Client, name string, flags int) *client.File {
	f.Helper()
	file, err := user.OpenFile(f.Context(), f.getPath(name), flags, 0o644)
	require.NoError(f, err)
	f.Cleanup(file.Discard)
	return file
}

func generateText(length int) string {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(rand.Uint32())
	}
	return string(data)
}

// getError drops the value of a call that is expected to fail.
func getError[Value any](_ Value, err error) error {
	return err
}

func TestFSPassesStandardLibraryChecks(t *testing.T) {
	f := newFixture(t)
	f.writeText("a/b/reads.fq", generateText(3000))
	f.writeText("a/empty", "")
	require.NoError(t, f.Symlink(t.Context(), "b/reads.fq", f.getPath("a/link")))
	view, err := fs.Sub(f.FS(t.Context()), f.root[1:])
	require.NoError(t, err)
	require.NoError(t, fstest.TestFS(view, "a/b/reads.fq", "a/empty", "a/link"))
}

func TestPathResolution(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	f.writeText("a/b/file", "contents")
	for name, target := range map[string]string{
		"relative": "a/b", "absolute": f.getPath("a/b"), "loop": "loop", "dangling": "a/new",
	} {
		require.NoError(t, f.Symlink(ctx, target, f.getPath(name)))
	}
	for _, name := range []string{
		"a//b/./file", "relative/file", "absolute/file", "relative/../b/file", "../.." + f.getPath("a/b/file"),
	} {
		f.requireText(name, "contents")
	}
	for name, expected := range map[string]syscall.Errno{
		"loop": syscall.ELOOP, "dangling": syscall.ENOENT, "a/b/file/": syscall.ENOTDIR, "a/b/file/..": syscall.ENOTDIR,
		strings.Repeat("n", 256): syscall.ENAMETOOLONG,
	} {
		require.ErrorIs(t, getError(f.Stat(ctx, f.getPath(name))), expected, name)
	}
	require.True(t, os.IsNotExist(getError(f.Stat(ctx, ""))))
	require.ErrorIs(t, f.RemoveAll(ctx, "/"), syscall.EINVAL)
	require.ErrorIs(t, f.MkdirAll(ctx, f.getPath("a/b/file"), 0o755), syscall.ENOTDIR)

	f.writeText("dangling", "through the link")
	f.requireText("a/new", "through the link")
}

func TestTrailingSlashRequiresDirectory(t *testing.T) {
	f := newFixture(t)
	ctx, file, link, absent := t.Context(), f.getPath("directory/file"), f.getPath("link"), f.getPath("absent")
	f.writeText("directory/file", "contents")
	require.NoError(t, f.Symlink(ctx, "directory", link))
	for index, err := range []error{
		f.Unlink(ctx, file+"/"), f.Remove(ctx, file+"/"), f.RemoveAll(ctx, file+"/"), f.RemoveAll(ctx, link+"/"),
		f.Rename(ctx, file+"/", absent), f.Rename(ctx, file, absent+"/"),
		f.Exchange(ctx, f.getPath("directory"), link+"/"),
	} {
		require.ErrorIs(t, err, syscall.ENOTDIR, "call %d", index)
	}
	for index, err := range []error{
		f.Symlink(ctx, "target", absent+"/"), f.Link(ctx, file, absent+"/"), getError(f.Clone(ctx, file, absent+"/")),
	} {
		require.ErrorIs(t, err, syscall.ENOENT, "call %d", index)
	}
	require.NoError(t, f.Mkdir(ctx, absent+"/", 0o755))
	require.NoError(t, f.Rename(ctx, f.getPath("directory/"), absent+"/"))
	f.requireText("absent/file", "contents")
	require.NoError(t, f.RemoveAll(ctx, absent+"/"))
}

func TestUnsavedChangesStayPrivate(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "first")
	reader, writer := f.openFile(f.Client, "file", os.O_RDONLY), f.openFile(f.Client, "file", os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, getError(io.WriteString(writer, "second")))
	f.requireText("file", "first")
	require.NoError(t, writer.Sync())
	require.NoError(t, getError(io.WriteString(writer, " discarded")))
	writer.Discard()
	f.requireText("file", "second")

	contents, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "first", string(contents))
	require.ErrorIs(t, getError(reader.Write(contents)), syscall.EBADF)
	require.ErrorIs(t, getError(writer.Write(contents)), fs.ErrClosed)
}

func TestPermissionsAreChecked(t *testing.T) {
	f := newFixture(t)
	ctx, owner, other := t.Context(), f.WithUser(alice), f.WithUser(bob)
	require.NoError(t, owner.MkdirAll(ctx, f.getPath("private/inner"), 0o700))
	require.NoError(t, owner.WriteFile(ctx, f.getPath("public"), []byte("text"), 0o444))
	require.NoError(t, owner.Chmod(ctx, f.getPath("private/inner"), 0o777))
	// The users share a lease cache, which the owner fills.
	for range 50 {
		require.NoError(t, owner.WriteFile(ctx, f.getPath("private/inner/file"), nil, 0o666))
		require.ErrorIs(t, getError(other.Stat(ctx, f.getPath("private/inner/file"))), fs.ErrPermission)
	}
	require.NoError(t, getError(other.ReadFile(ctx, f.getPath("public"))))
	require.ErrorIs(t, other.WriteFile(ctx, f.getPath("public"), nil, 0o644), fs.ErrPermission)
	require.ErrorIs(t, other.Truncate(ctx, f.getPath("public"), 0), fs.ErrPermission)
	require.ErrorIs(t, other.Chmod(ctx, f.getPath("public"), 0o666), fs.ErrPermission)
	require.ErrorIs(t, getError(other.ReadDir(ctx, f.getPath("private"))), fs.ErrPermission)

	require.NoError(t, owner.Chmod(ctx, f.getPath("private"), 0o744))
	entries, err := other.ReadDir(ctx, f.getPath("private"))
	require.NoError(t, err)
	require.Equal(t, "inner", entries[0].Name())
	require.ErrorIs(t, getError(entries[0].Info()), fs.ErrPermission)
}

func TestAttributesAndXattrs(t *testing.T) {
	f := newFixture(t)
	ctx, file, modificationTime := t.Context(), f.getPath("file"), time.Unix(1700000000, 123456789)
	f.writeText("file", "text")
	require.NoError(t, f.Chown(ctx, file, 7, -1))
	require.NoError(t, f.Chmod(ctx, file, 0o750|fs.ModeSetgid))
	require.NoError(t, f.Chtimes(ctx, file, time.Time{}, modificationTime))
	info := f.statPath("file")
	require.Equal(t, 0o750|fs.ModeSetgid, info.Mode())
	require.Equal(t, modificationTime, info.ModTime())
	require.EqualValues(t, 7, info.Sys().(*client.Attributes).UID)

	require.NoError(t, f.SetXattr(ctx, file, "user.sample", []byte("NA12878")))
	names, err := f.ListXattrs(ctx, file)
	require.NoError(t, err)
	require.Equal(t, []string{"user.sample"}, names)
	require.NoError(t, f.RemoveXattr(ctx, file, "user.sample"))
	require.ErrorIs(t, getError(f.GetXattr(ctx, file, "user.sample")), syscall.ENODATA)
}
