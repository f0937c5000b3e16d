package posix

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestMappedMerges checks that the stores to a mapping merge like writes, although the kernel writes back whole pages.
func TestMappedMerges(t *testing.T) {
	runCases(t, startCluster(t),
		testStoresUnderRecordLocksMerge,
		testStoreConflictsWithAWriteToItsPage,
		testStoreToEveryPageIsNoRewrite,
		testStoreToEveryPageBesideAnotherMachine,
		testPreadSeesOwnStore,
		testStoreOfUnchangedValuesMixesNoVersions,
		testMappedCountersInOnePageLoseNoIncrement,
		testFlockMovesAMapping,
		testFlockMixesNoVersionIntoDirtyPages,
	)
}

func testStoresUnderRecordLocksMerge(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "......")
	files := []*os.File{openFile(t, a, os.O_RDWR), openFile(t, b, os.O_RDWR)}
	for index, record := range []string{"A.A", "BB"} {
		requireProcessLock(t, files[index], unix.F_WRLCK, 3*int64(index), 3)
		copy(mapFile(t, files[index], 6, unix.PROT_READ|unix.PROT_WRITE)[3*index:], record)
	}
	for _, file := range files {
		requireProcessLock(t, file, unix.F_UNLCK, 0, 0)
	}
	require.Equal(t, "A.ABB.", loadFile(t, a))
}

// storeAndWriteInOnePage returns an open that has stored "A" at offset 0, and one that has written "B" at offset 2.
func storeAndWriteInOnePage(t *testing.T, path string, size int) []*os.File {
	saveFile(t, path, strings.Repeat(".", size))
	files := []*os.File{openFile(t, path, os.O_RDWR), openFile(t, path, os.O_WRONLY)}
	mapFile(t, files[0], 3, unix.PROT_READ|unix.PROT_WRITE)[0] = 'A'
	writeStringAt(t, files[1], "B", 2)
	return files
}

func testStoreConflictsWithAWriteToItsPage(t *testing.T, f fixture) {
	// The write changes only its own byte, but the store counts as a write of all of the page.
	for firstIndex, expected := range []string{"A.B", "..B"} {
		a, b := f.getPaths(strconv.Itoa(firstIndex))
		files := storeAndWriteInOnePage(t, a, 2*os.Getpagesize())
		require.NoError(t, files[firstIndex].Sync())
		require.ErrorIs(t, files[1-firstIndex].Sync(), []error{nil, unix.EIO}[firstIndex])
		require.Equal(t, expected, loadFile(t, b)[:3])
	}
}

// The mount receives the same requests as in testStoreOfUnchangedValuesMixesNoVersions.
func testStoreToEveryPageIsNoRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	files := storeAndWriteInOnePage(t, a, 3)
	require.NoError(t, files[1].Sync())
	require.ErrorIs(t, files[0].Sync(), unix.EIO)
	require.Equal(t, "..B", loadFile(t, b))
	require.Equal(t, "A..", loadUnpublishedRevision(t, f))
}

func testStoreToEveryPageBesideAnotherMachine(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "...")
	mapped, writer := openFile(t, a, os.O_RDWR), openFile(t, b, os.O_WRONLY)
	mapFile(t, mapped, 3, unix.PROT_READ|unix.PROT_WRITE)[0] = 'A'
	writeStringAt(t, writer, "B", 2)
	require.NoError(t, writer.Close())
	knownbug.ExpectFailure(t, "mount-29", mapped.Sync() == nil && loadFile(t, b) == "A..",
		"a store undid another machine's write to the file's only page")
}

func testStoreOfUnchangedValuesMixesNoVersions(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "1000")
	mapping := mapFile(t, openFile(t, a, os.O_RDWR), 4, unix.PROT_READ|unix.PROT_WRITE)
	require.Equal(t, "1000", string(mapping))
	writer := openFile(t, a, os.O_WRONLY)
	writeString(t, writer, "25")
	require.NoError(t, writer.Close())
	copy(mapping, "1001")
	require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), unix.EIO)
	require.Equal(t, "2500", loadFile(t, b))
	require.Equal(t, "1001", loadUnpublishedRevision(t, f))
}

// Each process opens another version, so those of one mount have separate pages of one working copy. A
// counter alternates between two values, so that a store often equals an outdated byte.
func testMappedCountersInOnePageLoseNoIncrement(t *testing.T, f fixture) {
	const incrementCount = 25
	mounts := []string{f.a, f.b, f.a, f.b}
	saveFile(t, f.a+"/file", strings.Repeat("000 0\n", len(mounts)+1))
	var programs []*steppedProgram
	for index, mount := range mounts {
		programs = append(programs, startSteppedProgram(t, mount, `
descriptor = os.open("file", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
for iteration in range(int(sys.argv[2])):
    for offset in (0, 6 * int(sys.argv[1])):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 6, offset)
        count, parity = map(int, mapping[offset:offset + 6].split())
        for _ in range(20):
            mapping[offset:offset + 6] = b"%03d %d\n" % (count + 1, 1 - parity)
            time.sleep(0.0002)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 6, offset)
    if iteration == 0:
        send_line("started")
        wait_for_resume()
send_line("finished")
`, strconv.Itoa(index+1), strconv.Itoa(incrementCount)))
		programs[index].requireLine("started")
	}
	for _, program := range programs {
		program.resumeProgram()
	}
	for _, program := range programs {
		program.requireLine("finished")
	}
	formatCounter := func(count int) string { return fmt.Sprintf("%03d %d\n", count, count%2) }
	require.Equal(t,
		formatCounter(len(mounts)*incrementCount)+strings.Repeat(formatCounter(incrementCount), len(mounts)),
		loadFile(t, f.b+"/file"))
}

func testFlockMovesAMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("counter")
	saveFile(t, a, "0")
	var files []*os.File
	var mappings [][]byte
	for _, path := range []string{a, a, b} {
		file := openFile(t, path, os.O_RDWR)
		require.Equal(t, "0", readWholeFile(t, file))
		files, mappings = append(files, file), append(mappings, mapFile(t, file, 1, unix.PROT_READ|unix.PROT_WRITE))
	}
	for _, index := range []int{2, 0, 2, 1, 2} {
		require.NoError(t, tryFlock(files[index], unix.LOCK_EX))
		mappings[index][0]++
		require.NoError(t, tryFlock(files[index], unix.LOCK_UN))
	}
	require.Equal(t, "5", loadFile(t, a))
}

func testFlockMixesNoVersionIntoDirtyPages(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "0000")
	file := openFile(t, a, os.O_RDWR)
	copy(mapFile(t, file, 4, unix.PROT_READ|unix.PROT_WRITE), "A00A")
	saveFile(t, b, "BBBB")
	require.NoError(t, tryFlock(file, unix.LOCK_EX))
	require.NoError(t, file.Sync())
	require.Equal(t, "A00A", loadFile(t, b))
}

func testPreadSeesOwnStore(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "...")
	older, newer := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	writeStringAt(t, older, "A", 0)
	require.NoError(t, older.Sync())
	writeStringAt(t, newer, "C", 2)
	require.NoError(t, newer.Sync())
	require.Equal(t, "A.C", string(mapFile(t, newer, 3, unix.PROT_READ|unix.PROT_WRITE)))
	mapFile(t, older, 3, unix.PROT_READ|unix.PROT_WRITE)[1] = 'B'
	require.NoError(t, older.Sync())
	require.Equal(t, "ABC", loadFile(t, b))
	require.Equal(t, "ABC", readWholeFile(t, older))
}
