package lifecycle

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestTimeoutsAreRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, checkRequestTimeouts(directory))
	for _, name := range []string{"default_request_timeout", "max_request_timeout"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("30\n"), 0o644))
		require.ErrorContains(t, checkRequestTimeouts(directory), "fs.fuse."+name+" is 30")
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("0\n"), 0o644))
		require.NoError(t, checkRequestTimeouts(directory))
	}
}
