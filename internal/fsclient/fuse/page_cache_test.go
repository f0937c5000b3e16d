package fuse

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindPartlyStoredPage(t *testing.T) {
	pageSize := int64(os.Getpagesize())
	for _, test := range []struct {
		offset, length int64
		expected       bool
	}{{pageSize - 1, 1, false}, {pageSize, 1, true}, {pageSize + 1, 1, false}, {5, pageSize, true}} {
		pageOffset, isPartial := findPartlyStoredPage(test.offset, test.length)
		require.Equal(t, pageSize, pageOffset, "%+v", test)
		require.Equal(t, test.expected, isPartial, "%+v", test)
	}
}

func TestAliasLookupIgnoresTheSearchPath(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("PATH", directory)
	require.NoError(t, lookUpInChildProcess(directory))
	require.Error(t, lookUpInChildProcess(filepath.Join(directory, "absent")))
}
