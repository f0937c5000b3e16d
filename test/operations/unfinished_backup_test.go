package operations

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/tools/backupfile"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// observedOutput calls beforeFirstWrite when the backup's blocks are held, and no shard has been read.
type observedOutput struct {
	contents         bytes.Buffer
	beforeFirstWrite func()
}

func (o *observedOutput) Write(data []byte) (int, error) {
	if hook := o.beforeFirstWrite; hook != nil {
		o.beforeFirstWrite = nil
		hook()
	}
	return o.contents.Write(data)
}

func (*observedOutput) Sync() error { return nil }

func (o *observedOutput) Reset() error {
	o.contents.Reset()
	return nil
}

func (f fixture) readBackupList() []backupfile.Summary {
	return decodeOutput[[]backupfile.Summary](f.t, f.RequireCommand("backup", "list", "--json"))
}

func TestBackupIsPartialUntilItsFileIsComplete(t *testing.T) {
	f := startSmallFixture(t)
	_, err := backupfile.Create(t.Context(), clientcore.Get(f.Connect(t)).Control, &observedOutput{
		beforeFirstWrite: func() { require.True(t, f.readBackupList()[0].IsPartial) },
	})
	require.NoError(t, err)
	require.False(t, f.readBackupList()[0].IsPartial)
}

func TestBackupSurvivesANodeThatStopsDuringTheRead(t *testing.T) {
	f := startFixtureWithShards(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/data", 5)
	f.requireHealthy()
	output := &observedOutput{beforeFirstWrite: func() {
		require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
		f.StartStoppedNodes()
		f.requireHealthy()
	}}
	summary, err := backupfile.Create(t.Context(), clientcore.Get(files).Control, output)
	require.NoError(t, err)
	backups := f.readBackupList()
	require.Len(t, backups, 1)
	require.Equal(t, summary.ID, backups[0].ID)
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, output.contents.Bytes(), 0o600))
	f.restoreBackup(path)
	f.requireFiles("/data", 5)
}
