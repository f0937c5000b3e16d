package posix

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// TestOpensThatPrecedeAMapping checks read-write opens that have separate kernel inodes when one of them is mapped.
func TestOpensThatPrecedeAMapping(t *testing.T) {
	runCases(t, startCluster(t),
		testMappingsOfOneProcessExchangeStores,
		testMappingsAroundAHandOffExchangeStores,
		testCountersInOnePageOfTwoInodesLoseNoIncrement,
		testConcurrentCallsOnThreeInodesSeeEarlierOnes,
		testMsyncUndoesNoWriteOfAnotherInode,
		testRunningExtensionShowsNoPadding,
		testEarlierIndependentOpenWritesIntoAMapping,
		testEarlierReaderKeepsItsVersionBesideStores,
		testIncrementAfterAReadUndoesNoStore,
		testLaterOpenJoinsTheMappingOfAFormerSource,
		testFaultInTheMiddleSeesARecipientsSave,
		testReaderOfAMappingProcessSeesItsWorkersStores,
	)
}

func testMappingsOfOneProcessExchangeStores(t *testing.T, f fixture) {
	require.Equal(t, "012", runMappedWorkers(t, f, "file", `
descriptors = [open_file() for _ in range(3)]
for descriptor in descriptors: os.read(descriptor, 3 * page_bytes)
mappings = [mmap.mmap(descriptor, 0) for descriptor in descriptors]
for index, mapping in enumerate(mappings): mapping[index * page_bytes] = ord(str(index))
assert all(mapping[::page_bytes] == b"012" for mapping in mappings)
report_call(os.fsync, descriptors[0])`))
}

func testMappingsAroundAHandOffExchangeStores(t *testing.T, f fixture) {
	require.Equal(t, "HCP", runMappedWorkers(t, f, "file", `
import socket
holder, (parent_socket, child_socket) = open_file(), socket.socketpair()
write_page(holder, 0, "H")
if os.fork() == 0:
    descriptor = open_file()
    os.read(descriptor, 3 * page_bytes)
    child_socket.send(b"."); child_socket.recv(1)
    mapping = mmap.mmap(descriptor, 0)
    mapping[page_bytes] = ord("C")
    child_socket.send(b"."); child_socket.recv(1)
    os._exit(mapping[::page_bytes] != b"HCP")
parent_socket.recv(1)
os.read(holder, 3 * page_bytes)
parent_socket.send(b"."); parent_socket.recv(1)
mapping = mmap.mmap(holder, 0)
assert mapping[::page_bytes] == b"HC."
mapping[2 * page_bytes] = ord("P")
parent_socket.send(b".")
assert os.wait()[1] == 0
report_call(os.fsync, holder)`))
}

func testCountersInOnePageOfTwoInodesLoseNoIncrement(t *testing.T, f fixture) {
	require.Equal(t, "[1000, 1000]", runMappedWorkers(t, f, "file", `
with open(path, "wb") as file: file.write(bytes(16))
for index, descriptor in enumerate([open_file(), open_file()]):
    if os.fork() == 0:
        mapping = mmap.mmap(descriptor, 0)
        for _ in range(1000):
            memoryview(mapping).cast("Q")[index] += 1
            time.sleep(0.0001)
        mapping.flush()
        os._exit(0)
assert os.wait()[1] == os.wait()[1] == 0
with open(remote_path, "rb") as file: send_line(memoryview(file.read()).cast("Q").tolist())`))
}

// Each worker raises its own counter in the file, and then its copy in anonymous memory.
func testConcurrentCallsOnThreeInodesSeeEarlierOnes(t *testing.T, f fixture) {
	require.Equal(t, "True", runMappedWorkers(t, f, "file", `
import random
with open(path, "wb") as file: file.write(bytes(3))
expected = mmap.mmap(-1, 3)
for index, descriptor in enumerate([open_file() for _ in range(3)]):
    if os.fork() == 0:
        mapping = mmap.mmap(descriptor, 0)
        assert mapping[index] == 0
        for value in range(1, 256):
            minimums = expected[:]
            actual = os.pread(descriptor, 3, 0) if random.randrange(2) else mapping[:]
            assert all(map(int.__ge__, actual, minimums)), (actual, minimums)
            if random.randrange(2): os.pwrite(descriptor, bytes([value]), index)
            else: mapping[index] = value
            expected[index] = value
            if value % 51 == 0: mapping.flush()
        os._exit(0)
assert [os.wait()[1] for _ in range(3)] == [0] * 3
with open(remote_path, "rb") as file: send_line(file.read() == expected[:])`))
}

// Before Linux 6.16, the writeback of the msync can outlast the eviction that the write causes.
func testMsyncUndoesNoWriteOfAnotherInode(t *testing.T, f fixture) {
	require.Equal(t, "0", runMappedWorkers(t, f, "file", `
mapped_descriptor, writer = open_file(), open_file()
is_finished = mmap.mmap(-1, 1)
mapping = mmap.mmap(mapped_descriptor, 0)
mapping[0] = 0
mapping.flush()
if os.fork() == 0:
    while not is_finished[0]:
        mapping[0] ^= 1
        mapping.flush()
    os._exit(0)
for offset in range(1, 501): os.pwrite(writer, b"W", offset)
is_finished[0] = 1
assert os.wait()[1] == 0
send_line(str(500 - mapping[1:501].count(b"W")))`))
}

// An open or a stat must not raise the size of an inode whose last page still lacks the running write. Such a page
// repeats its zeros, unlike the evicted one of the known issue preempted-reader-copies-padding.
func testRunningExtensionShowsNoPadding(t *testing.T, f fixture) {
	require.Equal(t, "[0, 0, 0]", runMappedWorkers(t, f, "file", `
reader, writer = open_file(), open_file()
state = memoryview(mmap.mmap(-1, 16)).cast("Q")
mapping = mmap.mmap(reader, 0)
mapping[0] = ord("M")
state[0] = 3 * page_bytes
def check_tail():
    offset = state[0] - 1
    assert any(0 not in os.pread(reader, 100, offset) for _ in range(3)), offset
for step in check_tail, lambda: os.fstat(reader), lambda: os.close(open_file()):
    if os.fork() == 0:
        while not state[1]: step()
        os._exit(0)
for _ in range(300): state[0] += os.pwrite(writer, b"W" * 10, state[0])
state[1] = 1
send_line(str([os.wait()[1] for _ in range(3)]))`))
}

func testEarlierIndependentOpenWritesIntoAMapping(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "..")
	mapper := startSteppedProgram(t, f.a, `
descriptor = os.open("file", os.O_RDWR)
send_line(os.read(descriptor, 2).decode())
wait_for_resume()
mapping = mmap.mmap(descriptor, 0)
send_line(mapping[:].decode())
wait_for_resume()
mapping[1] = ord("S")
send_line(mapping[:].decode())
wait_for_resume()`)
	mapper.requireLine("..")
	writer := openFile(t, f.a+"/file", os.O_RDWR)
	require.Equal(t, "..", runJobStep(mapper))
	writeString(t, writer, "W")
	require.Equal(t, "WS", runJobStep(mapper))
	require.Equal(t, "WS", readWholeFile(t, writer))
	require.NoError(t, writer.Close())
	require.Equal(t, "WS", loadFile(t, f.b+"/file"))
}

func testEarlierReaderKeepsItsVersionBesideStores(t *testing.T, f fixture) {
	require.Equal(t, "...", runMappedWorkers(t, f, "file", `
reader = open_file()
content = os.read(reader, 1)
mapping = store_pages(mmap.mmap(open_file(), 0), "MMM")
send_line((content + os.read(reader, 3 * page_bytes))[::page_bytes].decode())`))
}

// The increment usually reaches the page that pread has cached, which lacks the store of the other mapping.
func testIncrementAfterAReadUndoesNoStore(t *testing.T, f fixture) {
	for index := range 10 {
		require.Contains(t, []string{"6..", "EIO 5.."}, runMappedWorkers(t, f, fmt.Sprint("file", index), `
reader = open_file()
os.read(reader, 1)
mapping = mmap.mmap(open_file(), 0)
mapping[0] = ord("5")
later_mapping = mmap.mmap(reader, 0)
os.pread(reader, 1, 0)
later_mapping[0] += 1
try: later_mapping.flush()
except OSError as error: result = errno.errorcode[error.errno] + " "
else: result = ""
mapping.flush()
send_line(result + read_saved())`))
	}
}

func testLaterOpenJoinsTheMappingOfAFormerSource(t *testing.T, f fixture) {
	require.Equal(t, "CPL", runMappedWorkers(t, f, "file", `
holder = open_file()
def write_in_child(index, value):
    if os.fork() == 0:
        write_page(open_file(), index, value)
        os._exit(0)
    assert os.wait()[1] == 0
write_in_child(0, "C")
mapping = mmap.mmap(holder, 0)
mapping[page_bytes] = ord("P")
later_mapping = mmap.mmap(open_file(), 0)
later_mapping[2 * page_bytes] = ord("L")
assert later_mapping[:] == mapping[:]
report_call(os.fsync, holder)`))
}

func testFaultInTheMiddleSeesARecipientsSave(t *testing.T, f fixture) {
	require.Equal(t, "C", runMappedWorkers(t, f, "file", `
holder, last_index = open_file(), 4095
write_page(holder, last_index, "P")
mapping = mmap.mmap(holder, 0)
if os.fork() == 0:
    write_page(os.open(path, os.O_WRONLY), last_index, "C")
    os._exit(0)
assert os.wait()[1] == 0
send_line(chr(mapping[-1]))`))
}

// The worker starts before the open, as those of joblib's pools do.
func testReaderOfAMappingProcessSeesItsWorkersStores(t *testing.T, f fixture) {
	require.Equal(t, "PW.", runMappedWorkers(t, f, "file", `
import socket
parent_socket, worker_socket = socket.socketpair()
if os.fork() == 0:
    worker_socket.recv(1)
    mapping = mmap.mmap(open_file(), 0)
    mapping[page_bytes] = ord("W")
    worker_socket.send(b"."); worker_socket.recv(1)
    os._exit(0)
mapping = mmap.mmap(open_file(), 0)
mapping[0] = ord("P")
with open(path) as file: assert file.read(1) == ".", "the open has published the stores of a single writer"
parent_socket.send(b"."); parent_socket.recv(1)
with open(path) as file: send_line(file.read()[::page_bytes])
parent_socket.send(b".")
os.wait()`))
}

// A process without CAP_SYS_PTRACE cannot read the mappings of one that has it.
func TestMappingsThatProcDoesNotShow(t *testing.T) {
	requireRoot(t)
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 2},
	})
	prefixMountCommands(t, cluster, "setpriv", "--bounding-set", "-sys_ptrace")
	cluster.StartStoppedNodes()
	runCases(t, cluster,
		testSynchronousOpenWritesIntoAReadOnlyMapping,
		testEarlierIndependentOpenWritesIntoAMapping,
		testMappingsOfOneProcessExchangeStores,
		testPagesInAPipeJoinNoOpens,
		testUntouchedMappingUndoesNoSave,
	)
}

// LMDB commits in this way.
func testSynchronousOpenWritesIntoAReadOnlyMapping(t *testing.T, f fixture) {
	require.Equal(t, "W", runMappedWorkers(t, f, "file", `
mapping = mmap.mmap(open_file(), 0, prot=mmap.PROT_READ)
writer = os.open(path, os.O_WRONLY | os.O_DSYNC)
assert mapping[0] == ord(".")
write_page(writer, 0, "W")
send_line(chr(mapping[0]))`))
}

func testUntouchedMappingUndoesNoSave(t *testing.T, f fixture) {
	require.Equal(t, "WM.", runMappedWorkers(t, f, "file", `
mapping = mmap.mmap(open_file(), 0)
writer = open_file()
write_page(writer, 0, "W")
store_pages(mapping, " M")
report_call(os.fsync, writer)`))
}

func testPagesInAPipeJoinNoOpens(t *testing.T, f fixture) {
	require.Equal(t, ".", runMappedWorkers(t, f, "file", `
source = open_file()
assert os.sendfile(os.pipe()[1], source, 0, 1) == 1
write_page(open_file(), 0, "W")
send_line(os.read(source, 1).decode())`))
}
