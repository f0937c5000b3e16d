package procfs

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMappingSearchReadsEachProcessOnce(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer file.Close()
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &status))
	threads := make(chan ThreadID)
	startThread := func() ThreadID {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threads <- ThreadID(unix.Gettid())
			<-t.Context().Done()
		}()
		return <-threads
	}
	firstThread, secondThread := startThread(), startThread()

	var search MappingSearch
	isFound, isKnown := search.FindMappingOfWritableOpen(status.Dev, status.Ino, firstThread)
	require.True(t, isKnown && !isFound)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	// Some file systems show another device in /proc/PID/maps than in stat.
	device := listMappings(firstThread, status.Ino)[0].device

	isFound, isKnown = search.FindMappingOfWritableOpen(device, status.Ino, secondThread)
	require.True(t, isKnown && !isFound, "only a second read of the process would show the mapping")
	isFound, isKnown = new(MappingSearch).FindMappingOfWritableOpen(device, status.Ino, 0, secondThread)
	require.True(t, isKnown && isFound, "a new search")
}
