package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func testOpenOnOtherMountAfterUnmapSeesMappedWrites(t *testing.T, f fixture) {
	const size = 256 << 10
	writerPath, readerPath := f.getPaths("file")
	saveFile(t, writerPath, makeRandomContent(size))
	for range 10 {
		file := openFile(t, writerPath, os.O_RDWR)
		mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		expected := makeRandomContent(size)
		copy(mapping, expected)
		statPath(t, readerPath) // The other mount may lease the state.
		require.NoError(t, unix.Munmap(mapping))
		requireSameBytes(t, expected, loadFile(t, readerPath))
		writerPath, readerPath = readerPath, writerPath
	}
}

func testGoClientAfterUnmapSeesMappedWrites(t *testing.T, f fixture) {
	const size = 256 << 10
	writerPath, _ := f.getPaths("file")
	api := f.Connect(t)
	saveFile(t, writerPath, makeRandomContent(size))
	for range 10 {
		file := openFile(t, writerPath, os.O_RDWR)
		mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		expected := makeRandomContent(size)
		copy(mapping, expected)
		require.NoError(t, unix.Munmap(mapping))
		actual, err := api.ReadFile(t.Context(), f.getNamespacePath("file"))
		require.NoError(t, err)
		requireSameBytes(t, expected, string(actual))
	}
}

func testWritebackOfMappingInUsePublishesNothing(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old old")
	file := openFile(t, a, os.O_RDWR)
	var mappings [2][]byte
	for index := range mappings {
		var err error
		mappings[index], err = unix.Mmap(int(file.Fd()), 0, 7, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	copy(mappings[0], "new")
	require.NoError(t, unix.Munmap(mappings[0]))
	require.Equal(t, "old old", loadFile(t, b))
	copy(mappings[1][4:], "new")
	require.NoError(t, unix.Munmap(mappings[1]))
	require.Equal(t, "new new", loadFile(t, b))
}

func testOpenOnOtherMountAfterUnmapSeesEarlierWriteback(t *testing.T, f fixture) {
	const size = 4 * mebibyte
	a, b := f.getPaths("file")
	saveFile(t, a, makeRandomContent(size))
	file := openFile(t, a, os.O_RDWR)
	var mappings [2][]byte
	for index := range mappings {
		var err error
		mappings[index], err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	expected := makeRandomContent(size)
	copy(mappings[0], expected)
	require.NoError(t, unix.Munmap(mappings[0])) // This leaves no dirty page for the last munmap.
	time.Sleep(time.Second)                      // The lock of that writeback ends after 250 ms.
	require.NoError(t, unix.Munmap(mappings[1]))
	requireSameBytes(t, expected, loadFile(t, b))
}
