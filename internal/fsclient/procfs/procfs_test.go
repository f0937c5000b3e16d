package procfs

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestInstantOrder(t *testing.T) {
	for name, pair := range map[string][2]Instant{
		"ticks":      {{1, 900}, {2, 5}},
		"ids":        {{1, 5}, {1, 6}},
		"wraparound": {{1, 32767}, {1, 301}},
	} {
		require.True(t, pair[1].IsAfter(pair[0]), name)
		require.False(t, pair[0].IsAfter(pair[1]), name)
		require.False(t, pair[0].IsAfter(pair[0]), name)
	}
}

func TestChildStartsBetweenTwoInstants(t *testing.T) {
	command, before := exec.Command("sleep", "60"), ReadInstant()
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	after, child, self := ReadInstant(), ThreadID(command.Process.Pid), ThreadID(os.Getpid())
	require.True(t, ReadStart(child).IsAfter(before))
	require.False(t, ReadStart(child).IsAfter(after))
	require.Equal(t, []ThreadID{child, self}, ListAncestry(child)[:2])
	require.True(t, AreSeparateProcesses(child, self))
	require.False(t, AreSeparateProcesses(ThreadID(unix.Gettid()), self))
}

func TestOnlyASharedMappingCounts(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/file")
	require.NoError(t, err)
	defer file.Close()
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &status))
	for _, flag := range []int{unix.MAP_PRIVATE, unix.MAP_SHARED} {
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, flag)
		require.NoError(t, err)
		require.Equal(t, flag == unix.MAP_SHARED, HasSharedMapping(ThreadID(os.Getpid()), status.Ino))
		require.NoError(t, unix.Munmap(mapping))
	}
}
