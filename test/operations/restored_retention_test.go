package operations

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestUptimeBeforeARestoreDoesNotAgeTheBackupsHistory(t *testing.T) {
	// An attempt whose own steps outlast the retention proves nothing.
	for retention := 12 * time.Second; !checkHistoryAgeAfterRestore(t, retention); retention *= 2 {
		require.Less(t, retention, time.Minute, "every attempt took longer than its retention")
	}
}

// checkHistoryAgeAfterRestore returns false if the deleted file has expired at a true age of at least retention.
func checkHistoryAgeAfterRestore(t *testing.T, retention time.Duration) bool {
	configure := func(_ localcluster.Node, file *config.File) {
		file.Meta.Retention = &config.Duration{Duration: retention}
	}
	// With one metadata node, the first leaders of both clusters have the same term.
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, Configure: configure}), t}
	files := f.Connect(t)
	writeFiles(t, files, "/data", 1)
	deletionTime := time.Now()
	require.NoError(t, errors.Join(files.Remove(t.Context(), "/data/0"), files.Close()))
	f.collectGarbage()
	path, _ := f.createBackup()
	ageAtBackup := time.Since(deletionTime)

	f.replaceMetadataNodes()
	time.Sleep(retention + ageAtBackup)
	restoreTime := time.Now()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	f.collectGarbage()
	result := f.RunCommand("restore", "/data/0")
	age := ageAtBackup + time.Since(restoreTime)
	require.True(t, result.ExitCode == 0 || age >= retention, "after %v: %s", age, result.Stderr)
	return result.ExitCode == 0
}
