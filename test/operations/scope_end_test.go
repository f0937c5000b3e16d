package operations

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func (f fixture) connectWithScope(name string, flags ...string) *client.Client {
	directory, result := f.runJoin(name, append([]string{"client"}, flags...)...)
	require.Zero(f.t, result.ExitCode, result.Stderr)
	scoped, err := client.Connect(f.t.Context(), client.Options{ConfigFile: directory + "/mount.toml"})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { scoped.Close() })
	return scoped
}

func TestScopeCoversNoArchivedFileAfterQuotaRemove(t *testing.T) {
	f, ctx := startSmallFixture(t), t.Context()
	files := f.Connect(t)
	writeFiles(t, files, "/sequencer", 1)
	f.RequireCommand("quota", "set", "/sequencer", "--bytes", "0")
	scoped := f.connectWithScope("sequencer", "--project", "/sequencer")
	require.NoError(t, errors.Join(files.Link(ctx, "/sequencer/0", "/archived"), files.Remove(ctx, "/sequencer/0")))
	f.RequireCommand("quota", "remove", "/sequencer")
	_, err := scoped.ReadFile(ctx, "/archived")
	require.ErrorIs(t, err, syscall.EACCES)
}

func TestScopedCreateFindsExistingName(t *testing.T) {
	f, ctx := startSmallFixture(t), t.Context()
	writeFiles(t, f.Connect(t), "/runs", 1)
	f.RequireCommand("quota", "set", "/runs", "--bytes", "0")
	scoped, viewer := f.connectWithScope("sequencer", "--project", "/runs"), f.connectWithScope("viewer", "--read-only")
	require.NoError(t, scoped.MkdirAll(ctx, "/runs", 0o755))
	require.ErrorIs(t, scoped.MkdirAll(ctx, "/other", 0o755), syscall.EACCES)
	require.ErrorIs(t, viewer.Mkdir(ctx, "/runs", 0o755), syscall.EEXIST)
	require.ErrorIs(t, viewer.Mkdir(ctx, "/other", 0o755), syscall.EROFS)
	file, err := viewer.OpenFile(ctx, "/runs/0", os.O_RDONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = viewer.OpenFile(ctx, "/runs/0", os.O_WRONLY|os.O_CREATE, 0o644)
	require.ErrorIs(t, err, syscall.EROFS)
}

func TestAuditRecordsNameASplitDirectory(t *testing.T) {
	f, auditPath := startAuditedFixture(t)
	ctx := t.Context()
	f.growUntilSplit("/archive")
	writer := f.Connect(t)
	require.NoError(t, errors.Join(writer.Symlink(ctx, "target", "/archive/kept"),
		writer.Symlink(ctx, "target", "/archive/deleted"), writer.Chmod(ctx, "/archive", 0o755)))
	files := f.Connect(t) // It does not know the layout yet.
	require.NoError(t, files.Remove(ctx, "/archive/deleted"))
	otherUser := files.WithUser(client.User{UID: 54321, GID: 54321})
	require.ErrorIs(t, otherUser.Remove(ctx, "/archive/kept"), syscall.EACCES)
	require.ErrorIs(t, otherUser.Rename(ctx, "/archive/kept", "/archive/moved"), syscall.EACCES)
	info, err := files.Stat(ctx, "/archive")
	require.NoError(t, err)
	inode := info.Sys().(*client.Attributes).Inode

	type auditRecord struct {
		Name, Outcome string
		Directory     uint64
		NewDirectory  uint64 `json:"new_directory"`
	}
	contents, err := os.ReadFile(auditPath)
	require.NoError(t, err)
	records := make(map[auditRecord]bool)
	for line := range strings.Lines(string(contents)) {
		if record := decodeOutput[auditRecord](t, line); record.Name != "" && record.Outcome != "unknown" {
			records[record] = true
		}
	}
	require.Equal(t, map[auditRecord]bool{
		{"deleted", "succeeded", inode, 0}: true,
		{"kept", "refused", inode, 0}:      true,
		{"kept", "refused", inode, inode}:  true,
	}, records)
}

func TestScopeStaysEndedAfterAnotherQuotaSet(t *testing.T) {
	f, ctx := startSmallFixture(t), t.Context()
	writeFiles(t, f.Connect(t), "/project", 1)
	var endedClients []*client.Client
	for _, name := range []string{"first", "second", "third"} {
		f.RequireCommand("quota", "set", "/project", "--bytes", "0")
		scoped := f.connectWithScope(name, "--project", "/project")
		f.RequireCommand("quota", "set", "/project", "--bytes", "1GiB")
		_, err := scoped.ReadFile(ctx, "/project/0")
		require.NoError(t, err)
		for _, ended := range endedClients {
			_, err := ended.ReadFile(ctx, "/project/0")
			require.ErrorIs(t, err, syscall.EACCES)
		}
		f.RequireCommand("quota", "remove", "/project")
		endedClients = append(endedClients, scoped)
	}
}

func TestScopeStaysEndedAfterARestore(t *testing.T) {
	f := startSmallFixture(t)
	files := f.Connect(t)
	writeFiles(t, files, "/project", 1)
	require.NoError(t, files.Close())
	f.RequireCommand("quota", "set", "/project", "--bytes", "0")
	f.RequireCommand("quota", "remove", "/project")
	path, _ := f.createBackup()
	f.RequireCommand("quota", "set", "/project", "--bytes", "0")
	directory, result := f.runJoin("lost", "client", "--project", "/project")
	require.Zero(t, result.ExitCode, result.Stderr)
	f.restoreBackup(path)
	f.requireHealthy()
	f.RequireCommand("quota", "set", "/project", "--bytes", "0")
	require.Contains(t, f.RunCommand("cat", "/project/0", "--config", directory+"/mount.toml").Stderr,
		"permission denied")
}
