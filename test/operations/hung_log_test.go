package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNodesWorkWhileTheirLogsHang(t *testing.T) {
	f := startFixture(t, 3)
	require.NoError(t, f.KillNodes(f.Nodes))
	for _, node := range f.Nodes {
		path := f.GetLogPath(node)
		require.NoError(t, os.Remove(path))
		require.NoError(t, unix.Mkfifo(path, 0o600))
		defer os.Remove(path)
		descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(descriptor)
		for err == nil {
			_, err = unix.Write(descriptor, make([]byte, os.Getpagesize()))
		}
		require.ErrorIs(t, err, unix.EAGAIN)
	}
	f.startNodes(f.Nodes)
	writeFiles(t, f.Connect(t), "/data", 5)
	f.requireHealthy()
}
