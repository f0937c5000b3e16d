package posix

import (
	"errors"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestOwnMapping checks that the calls of an open agree with its own mapping.
func TestOwnMapping(t *testing.T) {
	runCases(t, startCluster(t),
		testSeekFindsStoresInAHole, testSeekKeepsAPaddedLastPage, testLoadPublishesNoWrite,
		testWriteBeforeAMappingWithoutRequests, testRewriterWithAMappingKeepsItsVersion,
		testFaultRepeatsNoTruncation, testMappingThatWouldMissStoresFaults, testSaveKeepsOwnStore,
		testMappingBesideAnIndependentWriterIsRefused, testMappingShowsOwnEarlierWrite,
		testMappingAfterARewriteBesideAnIdleOpen)
}

func testSeekFindsStoresInAHole(t *testing.T, f fixture) {
	const offset, length = 64 * kibibyte, 128 * kibibyte
	for name, whence := range map[string]int{"data": unix.SEEK_DATA, "hole": unix.SEEK_HOLE} {
		a, _ := f.getPaths(name)
		file := openFile(t, a, os.O_RDWR|os.O_CREATE)
		require.NoError(t, file.Truncate(mebibyte))
		copy(mapFile(t, file, mebibyte, unix.PROT_READ|unix.PROT_WRITE)[offset:], strings.Repeat("x", length))
		start, expected := 0, offset
		if whence == unix.SEEK_HOLE {
			start, expected = offset, offset+length
		}
		actual, err := file.Seek(int64(start), whence)
		require.NoError(t, err, name)
		require.EqualValues(t, expected, actual, name)
	}
}

// A pipe keeps a reference to the page, as a preempted reader does. So it shows a later write only without an eviction.
func testSeekKeepsAPaddedLastPage(t *testing.T, f fixture) {
	const lastPageOffset, size = mebibyte, mebibyte + 2
	file := openFile(t, f.a+"/file", os.O_RDWR|os.O_CREATE)
	require.NoError(t, file.Truncate(size))
	mapping := mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE)
	mapping[lastPageOffset] = 'S'
	pipeReader, pipeWriter, err := os.Pipe()
	require.NoError(t, err)
	defer pipeReader.Close()
	_, err = unix.Splice(int(file.Fd()), new(int64(lastPageOffset)), int(pipeWriter.Fd()), nil, 2, 0)
	require.NoError(t, errors.Join(err, pipeWriter.Close()))

	seekOffset := func(start int64, whence int) int {
		offset, err := file.Seek(start, whence)
		require.NoError(t, err)
		return int(offset)
	}
	require.Equal(t, 0, seekOffset(0, unix.SEEK_HOLE))
	require.Equal(t, lastPageOffset, seekOffset(0, unix.SEEK_DATA))
	require.Equal(t, size, seekOffset(lastPageOffset, unix.SEEK_HOLE))
	writeStringAt(t, file, "W", lastPageOffset+1)
	spliced, err := io.ReadAll(pipeReader)
	require.NoError(t, err)
	require.Equal(t, "SW", string(spliced))
}

func testWriteBeforeAMappingWithoutRequests(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "..")
	writer := openFile(t, a, os.O_RDWR)
	writeStringAt(t, writer, "W", 0)
	mapping := mapFile(t, writer, 2, unix.PROT_READ|unix.PROT_WRITE)
	require.Equal(t, "W.", string(mapFile(t, openFile(t, a, os.O_RDWR), 2, unix.PROT_READ)))
	mapping[1] = 'S'
	require.NoError(t, writer.Close())
	require.Equal(t, "WS", loadFile(t, b))
}

func testMappingShowsOwnEarlierWrite(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "..")
	writer := openFile(t, a, os.O_RDWR)
	writeStringAt(t, writer, "W", 0)
	require.Equal(t, "..", string(mapFile(t, openFile(t, a, os.O_RDWR), 2, unix.PROT_READ)))
	actual := string(mapFile(t, writer, 2, unix.PROT_READ|unix.PROT_WRITE))
	require.Equal(t, "W.", actual)
}

func testMappingThatWouldMissStoresFaults(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "....")
	workers := []*os.File{openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)}
	for _, worker := range workers {
		writeString(t, worker, "H")
	}
	for index, worker := range workers {
		mapping := mapFile(t, worker, 4, unix.PROT_READ|unix.PROT_WRITE)
		require.Equal(t, index > 0, raisesFault(func() { mapping[1+index] = '1' + byte(index) }))
	}
	require.NoError(t, workers[0].Close())
	for _, worker := range workers[1:] {
		require.ErrorIs(t, worker.Close(), unix.EIO)
	}
	require.Equal(t, "H1..", loadFile(t, b))
}

func raisesFault(accessMemory func()) (hasFaulted bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _, hasFaulted = recover().(interface{ Addr() uintptr }) }()
	accessMemory()
	return false
}

func testSaveKeepsOwnStore(t *testing.T, f fixture) {
	for name, flags := range map[string]int{"fault": 0, "populate": unix.MAP_POPULATE} {
		a, b := f.getPaths(name)
		saveFile(t, a, "0")
		writer := openFile(t, a, os.O_RDWR)
		writeString(t, writer, "1")
		require.Equal(t, "0", string(mapFile(t, openFile(t, a, os.O_RDWR), 1, unix.PROT_READ)))
		mapping, err := unix.Mmap(int(writer.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|flags)
		require.NoError(t, err)
		mapping[0] = '0'
		require.NoError(t, unix.Munmap(mapping))
		require.NoError(t, writer.Sync(), name)
		require.NoError(t, writer.Close(), name)
		require.Equal(t, "0", loadFile(t, b), name)
	}
}

func testMappingBesideAnIndependentWriterIsRefused(t *testing.T, f fixture) {
	for name, statement := range map[string]string{
		"unmapped":  "",
		"sendfile":  `os.sendfile(os.open("/dev/null", os.O_WRONLY), writer, 0, 2)`,
		"read-only": "mmap.mmap(writer, 0, access=mmap.ACCESS_READ)[0]",
		"private":   "mmap.mmap(writer, 0, access=mmap.ACCESS_COPY)[0]",
	} {
		a, b := f.getPaths(name)
		saveFile(t, a, "..")
		writer := startSteppedProgram(t, f.a, `
writer = os.open(sys.argv[1], os.O_RDWR)
os.write(writer, b"W")
send_line("written")
wait_for_resume()
`+statement+`
os.close(writer)`, name)
		writer.requireLine("written")
		_, err := unix.Mmap(int(openFile(t, a, os.O_RDWR).Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.ErrorIs(t, err, unix.ENODEV)
		writer.resumeProgram()
		writer.waitForExit()
		require.Equal(t, "W.", loadFile(t, b), name)
	}
}

func testRewriterWithAMappingKeepsItsVersion(t *testing.T, f fixture) {
	for name, protection := range map[string]int{"read": unix.PROT_READ, "write": unix.PROT_READ | unix.PROT_WRITE} {
		a, b := f.getPaths(name)
		saveFile(t, a, "...")
		rewriter, other := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
		writeString(t, other, "YYY")
		writeString(t, rewriter, "X")
		require.NoError(t, rewriter.Sync())
		require.NoError(t, other.Sync())
		require.Equal(t, "YYY", string(mapFile(t, other, 3, unix.PROT_READ)))
		require.Equal(t, "X..", string(mapFile(t, rewriter, 3, protection)))
		writeString(t, rewriter, "XX")
		require.NoError(t, rewriter.Sync())
		require.Equal(t, "XXX", loadFile(t, b), name)
	}
}

func testFaultRepeatsNoTruncation(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, strings.Repeat(".", 2*os.Getpagesize()))
	startSteppedProgram(t, f.a, `
first = os.open("file", os.O_RDWR | os.O_TRUNC)
os.ftruncate(first, 2 * mmap.PAGESIZE)
for descriptor, page in (os.open("file", os.O_RDWR), 1), (first, 0):
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[page * mmap.PAGESIZE] = ord(str(page))
        mapping.flush()
    os.close(descriptor)`).waitForExit()
	content := loadFile(t, b)
	require.Equal(t, "01", string([]byte{content[0], content[os.Getpagesize()]}))
}

func testLoadPublishesNoWrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "...")
	loader, rewriter := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	writeString(t, loader, "X")
	writeString(t, rewriter, "YYY")
	require.Equal(t, "YYY", string(mapFile(t, rewriter, 3, unix.PROT_READ)))
	require.Equal(t, "X..", string(mapFile(t, loader, 3, unix.PROT_READ)))
	require.NoError(t, rewriter.Close())
	require.Equal(t, "YYY", loadFile(t, b))
}

func testMappingAfterARewriteBesideAnIdleOpen(t *testing.T, f fixture) {
	for _, rewrite := range []string{"ne", "new", "newer"} {
		a, b := f.getPaths(rewrite)
		saveFile(t, a, "old")
		holder := startSteppedProgram(t, f.a, `
holder = os.open(sys.argv[1], os.O_RDWR)
send_line("opened")
wait_for_resume()
send_line(os.read(holder, 10).decode())`, rewrite)
		holder.requireLine("opened")
		saveFile(t, b, rewrite)
		mapping := mapFile(t, openFile(t, a, os.O_RDWR), len(rewrite), unix.PROT_READ|unix.PROT_WRITE)
		require.Equal(t, rewrite, string(mapping))
		holder.resumeProgram()
		holder.requireLine(rewrite)
		holder.waitForExit()
	}
}
