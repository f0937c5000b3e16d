package posix

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestMappingsInASharedDirectory runs the patterns that give ENODEV, SIGBUS or EIO in any other directory.
func TestMappingsInASharedDirectory(t *testing.T) {
	runCases(t, startCluster(t),
		testSharedWorkersWithOneHeaderKeepTheirStores,
		testSharedWriterWithTheSameHeaderKeepsStores,
		testSharedMappingBesideAnIndependentWriter,
		testSharedStoreMergesWithAWriteToItsPage,
		testSharedFaultAfterLargeWriteFailsNoSave,
		testSharedLockedTruncationsBeforeAMapping,
	)
}

func testSharedWorkersWithOneHeaderKeepTheirStores(t *testing.T, f fixture) {
	f.markShared(t)
	require.Equal(t, "H123", runMappedWorkers(t, f, "file", `
workers = [open_file() for _ in range(3)]
for worker in workers: os.write(worker, b"H")
mappings = [mmap.mmap(worker, 0) for worker in workers]
for index, mapping in enumerate(mappings, 1): mapping[index] = ord(str(index))
os.close(workers[0])
with open(remote_path) as file: send_line(file.read(4))`))
}

func testSharedWriterWithTheSameHeaderKeepsStores(t *testing.T, f fixture) {
	f.markShared(t)
	for name, test := range map[string]struct{ statement, expected string }{
		"write":     {`write_page(writer, 1, "X")`, "HXM"},
		"truncate":  {`os.ftruncate(writer, page_bytes)`, "H"},
		"lock":      {`fcntl.flock(writer, fcntl.LOCK_EX); write_page(writer, 1, "X")`, "HXM"},
		"utime":     {"os.utime(path)", "H.M"},
		"fallocate": {"os.posix_fallocate(writer, 0, page_bytes)", "H.M"},
		"append":    {`fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND); os.write(writer, b"X")`, "H.MX"},
		"nothing":   {"", "H.M"},
	} {
		require.Equal(t, test.expected, runMappedWorkers(t, f, name, headerBeforeStores+`
os.fsync(writer)
`+test.statement+`
report_call(os.close, writer)`), name)
	}
}

func testSharedMappingBesideAnIndependentWriter(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("file")
	saveFile(t, a, "..")
	writer := startSteppedProgram(t, f.a, `
writer = os.open("file", os.O_RDWR)
os.write(writer, b"W")
send_line("written")
wait_for_resume()
os.close(writer)`)
	writer.requireLine("written")
	mapFile(t, openFile(t, a, os.O_RDWR), 2, unix.PROT_READ|unix.PROT_WRITE)[1] = 'S'
	writer.resumeProgram()
	writer.waitForExit()
	require.Equal(t, "WS", loadFile(t, b))
}

func testSharedStoreMergesWithAWriteToItsPage(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.getPaths("file")
	for _, file := range storeAndWriteInOnePage(t, a, 3) {
		require.NoError(t, file.Sync())
		require.Equal(t, "A.B", loadFile(t, b))
	}
}

func testSharedFaultAfterLargeWriteFailsNoSave(t *testing.T, f fixture) {
	f.markShared(t)
	a, b := f.createProject(t)
	saveFile(t, a+"/file", "old")
	startSteppedProgram(t, a, refusedWritePrelude+`
writer, other = os.open("file", os.O_RDWR), os.open("file", os.O_RDWR)
os.pwrite(writer, os.urandom(int(sys.argv[1])), mmap.PAGESIZE)
mapping = mmap.mmap(other, 3)
mapping[0] = 65
write_back_pages(other)
assert mmap.mmap(writer, 3)[0] == 65
os.fsync(writer)`, strconv.Itoa(projectLimitBytes*5/8)).waitForExit()
	require.Equal(t, "Ald", loadFile(t, b+"/file")[:3])
}

func testSharedLockedTruncationsBeforeAMapping(t *testing.T, f fixture) {
	f.markShared(t)
	runLockedTruncations(t, f, "rewrite", "reopen", "map")
}
