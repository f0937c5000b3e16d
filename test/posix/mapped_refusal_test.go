package posix

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestRefusedWritesBesideMappings checks what a working copy with unsaved stores saves after a quota refuses a write.
func TestRefusedWritesBesideMappings(t *testing.T) {
	runCases(t, startCluster(t), testRefusedRewriteWithStoresSavesNothing, testRefusedRewriteAfterUnmapSavesNothing,
		testRefusedWriteKeepsStoresOfAnotherProcess, testFaultAfterLargeWriteFailsNoSave,
		testChildCloseReportsDroppedStores)
}

const refusedWritePrelude = `
import errno
def open_mapping():
    descriptor = os.open(sys.argv[1], os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[0]
    return descriptor, mapping
def write_back_pages(descriptor):
    WRITE_AND_WAIT = 7
    assert ctypes.CDLL(None).sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), WRITE_AND_WAIT) == 0
def close_after_refusal(writer):
    try:
        while True:
            os.write(writer, os.urandom(500000))
    except OSError as error:
        assert error.errno == errno.EDQUOT
    try:
        os.close(writer)
        send_line("saved")
    except OSError as error:
        send_line(errno.errorcode[error.errno])
`

func testRefusedRewriteWithStoresSavesNothing(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	// After an earlier mapping, the writer's own mapping causes no request.
	for name, setup := range map[string]string{"first": "", "second": "earlier = open_mapping()"} {
		for suffix, writeback := range map[string]string{"": "", "-writeback": "write_back_pages(writer)"} {
			saveFile(t, a+"/"+name+suffix, "old")
			program := startSteppedProgram(t, a, refusedWritePrelude+setup+`
writer, mapping = open_mapping()
mapping[0] = 65
later = open_mapping()
`+writeback+`
close_after_refusal(writer)`, name+suffix)
			require.Equal(t, "EDQUOT", program.readLine(), name+suffix)
			requireSameBytes(t, "old", loadFile(t, b+"/"+name+suffix))
		}
	}
}

func testRefusedWriteKeepsStoresOfAnotherProcess(t *testing.T, f fixture) {
	for name, setup := range map[string]string{
		"no mapping":        "",
		"read-only mapping": `reading_mapping = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)`,
	} {
		t.Run(name, func(t *testing.T) { requireStoresSurviveRefusal(t, newFixture(t, f.Cluster), setup) })
	}
}

// requireStoresSurviveRefusal runs the Python statement setup in the process whose write the quota then refuses.
func requireStoresSurviveRefusal(t *testing.T, f fixture, setup string) {
	a, b := f.createProject(t)
	saveFile(t, a+"/file", "old")
	startSteppedProgram(t, a, refusedWritePrelude+`
descriptor, mapping = open_mapping()
mapping[0] = 65
write_back_pages(descriptor)
send_line("stored")
wait_for_resume()`, "file").requireLine("stored")
	startSteppedProgram(t, a, refusedWritePrelude+`
writer = os.open("file", os.O_RDWR)
`+setup+`
os.lseek(writer, 0, os.SEEK_END)
close_after_refusal(writer)`).requireLine("saved")
	require.Equal(t, "Ald", loadFile(t, b+"/file")[:3])
}

// Python's mmap.close would also close a duplicate of the descriptor, which saves the stores.
func testRefusedRewriteAfterUnmapSavesNothing(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/file", "old")
	mapInAnotherProcess := func() {
		startSteppedProgram(t, a, refusedWritePrelude+`
opened = open_mapping()
send_line("mapped")
wait_for_resume()`, "file").requireLine("mapped")
	}
	mapInAnotherProcess()
	writer := startSteppedProgram(t, a, refusedWritePrelude+`
libc, writer = ctypes.CDLL(None), os.open("file", os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 3, mmap.PROT_WRITE, mmap.MAP_SHARED, writer, ctypes.c_int64(0))
ctypes.memset(address, 65, 1)
send_line("stored")
wait_for_resume()
assert libc.munmap(ctypes.c_void_p(address), 3) == 0
close_after_refusal(writer)`)
	writer.requireLine("stored")
	mapInAnotherProcess()
	writer.resumeProgram()
	writer.requireLine("EDQUOT")
	requireSameBytes(t, "old", loadFile(t, b+"/file"))
}

func testFaultAfterLargeWriteFailsNoSave(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/file", "old")
	startSteppedProgram(t, a, refusedWritePrelude+`
other = os.open("file", os.O_RDWR)
mapping = mmap.mmap(other, 3)
writer = os.open("file", os.O_RDWR)
os.pwrite(writer, os.urandom(int(sys.argv[1])), mmap.PAGESIZE)
mapping[0] = 65
write_back_pages(other)
own_mapping = mmap.mmap(writer, 3)
own_mapping[0]
mapping.flush()
os.fsync(writer)`, strconv.Itoa(projectLimitBytes*5/8)).waitForExit()
	require.Equal(t, "Ald", loadFile(t, b+"/file")[:3])
}

func testChildCloseReportsDroppedStores(t *testing.T, f fixture) {
	a, _ := f.createProject(t)
	saveFile(t, a+"/file", "old")
	program := startSteppedProgram(t, a, refusedWritePrelude+`
descriptor, mapping = open_mapping()
later = open_mapping()
close_after_refusal(os.open(sys.argv[1], os.O_RDWR))
if os.fork() == 0:
    mapping[0] = 65
    try: os.close(descriptor)
    except OSError as error: send_line(errno.errorcode[error.errno])
    else: send_line("saved")
    os._exit(0)
os.wait()`, "file")
	program.requireLine("EDQUOT") // The rewrite's close.
	program.requireLine("EDQUOT") // The child's close.
}
