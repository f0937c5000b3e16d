package fuse

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAliasLookupIgnoresTheSearchPath(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("PATH", directory)
	require.NoError(t, lookUpInChildProcess(directory))
	require.Error(t, lookUpInChildProcess(filepath.Join(directory, "absent")))
}
