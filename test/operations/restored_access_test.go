package operations

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func startSmallFixture(t *testing.T) fixture {
	t.Parallel()
	return fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}), t}
}

func (f fixture) restoreBackup(path string) {
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
}

func TestRestoredClusterReusesNoProjectID(t *testing.T) {
	f, projects := startSmallFixture(t), make(map[uint64]bool)
	createProject := func() {
		files, path := f.Connect(t), fmt.Sprint("/data/runs/", len(projects))
		require.NoError(t, files.MkdirAll(t.Context(), path, os.ModePerm))
		f.RequireCommand("quota", "set", path, "--bytes", "0")
		project, err := files.GetProjectID(t.Context(), path)
		require.NoError(t, err)
		require.NotContains(t, projects, project, "the scope of a lost project would cover %s", path)
		projects[project] = true
		require.NoError(t, files.Close())
	}
	createProject()
	// The second backup is of a restored cluster, and is restored twice.
	for _, restoreCount := range []int{1, 2} {
		path, _ := f.createBackup()
		createProject()
		for range restoreCount {
			f.restoreBackup(path)
			createProject()
		}
	}
}

func TestRestoreKeepsCertificateRecords(t *testing.T) {
	f := startSmallFixture(t)
	_, result := f.runJoin("alice", "admin")
	require.Zero(t, result.ExitCode, result.Stderr)
	path, _ := f.createBackup()
	f.restoreBackup(path)
	require.Regexp(t, `alice +admin +valid`, f.RequireCommand("certificate", "list"))
	_, result = f.runJoin("alice", "client")
	require.Contains(t, result.Stderr, "belongs to a certificate with the role admin")
	f.RequireCommand("certificate", "revoke", "alice", "--yes")
}
