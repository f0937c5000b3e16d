package gateway

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGatewayClaimsTheFilesOfASharedDirectory(t *testing.T) {
	cluster, gatewayPath, otherPath := startCluster(t)
	cluster.RequireCommand("shared", "set", otherPath)
	for first, second := range map[string]string{gatewayPath: otherPath, otherPath: gatewayPath} {
		writer, err := os.Create(first + "/file")
		require.NoError(t, err)
		require.ErrorIs(t, os.WriteFile(second+"/file", nil, 0o644), unix.EBUSY)
		require.NoError(t, writer.Close())
	}
}

// The test makes the calls of one SMB open, with another mount's save between the fstat and the reopen.
func TestClaimingOpenGetsNoOutdatedVersion(t *testing.T) {
	cluster, gatewayPath, otherPath := startCluster(t)
	cluster.RequireCommand("shared", "set", otherPath)
	require.NoError(t, os.WriteFile(otherPath+"/file", []byte("old"), 0o644))
	runtime.LockOSThread() // The renamed thread ends with the test.
	require.NoError(t, os.WriteFile("/proc/thread-self/comm", []byte("smbd"), 0))
	beginOpen := func() (descriptorPath string) {
		reference, err := unix.Open(gatewayPath+"/file", unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { unix.Close(reference) })
		require.NoError(t, unix.Fstat(reference, new(unix.Stat_t)))
		return fmt.Sprint("/proc/self/fd/", reference)
	}

	descriptorPath := beginOpen()
	require.NoError(t, os.WriteFile(otherPath+"/file", []byte("newer"), 0o644))
	_, err := os.OpenFile(descriptorPath, os.O_RDWR, 0)
	require.ErrorIs(t, err, unix.EBUSY)

	require.NoError(t, os.WriteFile(otherPath+"/file", []byte("newest"), 0o644), "the refused open kept its claim")
	file, err := os.OpenFile(beginOpen(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, "newest", string(content))
}
