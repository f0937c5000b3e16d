package procfs

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindProcessAcceptsEveryThread(t *testing.T) {
	tasks, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	require.Greater(t, len(tasks), 1)
	for _, task := range tasks {
		thread, err := strconv.Atoi(task.Name())
		require.NoError(t, err)
		require.EqualValues(t, os.Getpid(), FindProcess(ThreadID(thread)))
	}
	require.Zero(t, FindProcess(0))
}
