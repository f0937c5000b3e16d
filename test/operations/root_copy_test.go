package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetCopiesTheRootIntoAPathWithTrailingSlashes(t *testing.T) {
	f, local := startSmallFixture(t), t.TempDir()
	writeFiles(t, f.Connect(t), "/data", 1)
	f.RequireCommand("get", "-r", "/", local+"//")
	require.FileExists(t, local+"/data/0")
}
