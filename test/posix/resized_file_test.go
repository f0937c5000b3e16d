package posix

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestReadsOfResizedFiles checks that the page cache shows only bytes of a version after another mount's resize.
func TestReadsOfResizedFiles(t *testing.T) {
	runCases(t, startCluster(t),
		testReadWriteDescriptorReadsNoZerosAfterShrinking,
		testMappingHasZerosBeyondTheEndAfterGrowth,
	)
}

// Before Linux 6.6 such a descriptor uses the page cache, and a read within the cached size sends no GETATTR.
func testReadWriteDescriptorReadsNoZerosAfterShrinking(t *testing.T, f fixture) {
	const oldSize, newSize, readSize = 1 << 20, 1<<19 + 100, 200
	shrinkers := map[string]func(path string){
		"truncate": func(path string) { require.NoError(t, os.Truncate(path, newSize)) },
		"rewrite":  func(path string) { saveFile(t, path, strings.Repeat("x", newSize)) },
	}
	for name, shrinkFile := range shrinkers {
		for _, firstCall := range []string{"none", "earlier read", "lock"} {
			for _, offset := range []int{newSize - readSize/2, newSize + readSize, oldSize - readSize} {
				a, b := f.getPaths(name + firstCall + strconv.Itoa(offset))
				saveFile(t, b, strings.Repeat("x", oldSize))
				file, buffer := openFile(t, a, os.O_RDWR), make([]byte, readSize)
				if firstCall != "none" {
					_, err := file.ReadAt(buffer, 0)
					require.NoError(t, err)
				}
				shrinkFile(b)
				validCounts := []int{max(newSize-offset, 0)}
				if firstCall == "lock" {
					require.NoError(t, setRangeLock(file, unix.F_SETLK, unix.F_WRLCK, 0, 0))
				} else {
					validCounts = append(validCounts, readSize) // The version of the open.
				}
				count, err := unix.Pread(int(file.Fd()), buffer, int64(offset))
				require.NoError(t, err, a)
				require.Contains(t, validCounts, count, a)
				require.Equal(t, strings.Repeat("x", count), string(buffer[:count]), a)
			}
		}
	}
}

// Each append ends one byte after a page boundary, where a partial FUSE_NOTIFY_STORE would validate the whole page.
func testMappingHasZerosBeyondTheEndAfterGrowth(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	pageSize := os.Getpagesize()
	saveFile(t, b, "x")
	reader := openFile(t, a, os.O_RDONLY)
	for pageCount := 2; pageCount <= 20; pageCount++ {
		appendToFile(t, b, strings.Repeat("x", pageSize))
		size := (pageCount-1)*pageSize + 1
		waitUntil(t, "the reader has the new size", func() bool { return statFile(t, reader).Size == int64(size) })
		requireSameBytes(t, strings.Repeat("x", size)+string(make([]byte, pageSize-1)),
			string(mapFile(t, reader, pageCount*pageSize, unix.PROT_READ)))
	}
}
