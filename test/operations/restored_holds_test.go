package operations

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredClusterHoldsUnreleasedBackups(t *testing.T) {
	f := startSmallFixture(t)
	files := f.Connect(t)
	writeFiles(t, files, "/older", 3)
	olderPath, olderID := f.createBackup()
	writeFiles(t, files, "/newer", 2)
	require.NoError(t, errors.Join(files.RemoveAll(t.Context(), "/older"), files.Close()))
	f.collectGarbage("--retention", "0s")
	newerPath, newerID := f.createBackup()

	f.restoreBackup(newerPath)
	f.requireHealthy()
	require.Regexp(t, "(?s)"+olderID+".*"+newerID, f.RequireCommand("backup", "list"))
	files = f.Connect(t)
	require.NoError(t, errors.Join(files.RemoveAll(t.Context(), "/newer"), files.Close()))
	require.Zero(t, f.collectGarbage("--retention", "0s"))

	f.restoreBackup(olderPath)
	f.requireFiles("/older", 3)
}
