package posix

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// After an attribute reply that raises the size, Linux 6.1 and 6.12 wait for the lock of the last page, and then zero
// its end. A READ keeps that page locked here, because it waits for a sibling's READ and thus for paused storage nodes.
func TestRepliesDuringAnExtensionZeroNoBytes(t *testing.T) {
	cluster := startCluster(t)
	for name, statement := range map[string]string{
		"lookup":  "open_file()", // It stays open, because a close could wait for a save.
		"setattr": "os.fchmod(reader, 0o644)",
		"link":    `os.link("/proc/self/fd/%d" % reader, str(time.time_ns()), src_dir_fd=reader)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, cluster)
			a, b := f.getPaths("file")
			file := openFile(t, b, os.O_WRONLY|os.O_CREATE)
			// The data follows a hole, so that a store to offset 0 caches none of its blocks.
			_, err := file.WriteAt([]byte(strings.Repeat(name, mebibyte)[:3*os.Getpagesize()+100]), 32*mebibyte)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			program := startSteppedProgram(t, f.a, mappedWorkerPrelude+extensionBesideRepliesProgram, a, b, statement)
			program.requireLine("ready")
			resumeStorage := f.pauseStorageNodes(t)
			require.Equal(t, "written", runJobStep(program))
			resumeStorage()
			require.Equal(t, "0 0", runJobStep(program))
			program.waitForExit()
		})
	}
}

// extensionBesideRepliesProgram finally sends the number of written bytes that a read and the saved file lack.
const extensionBesideRepliesProgram = `
import concurrent.futures, itertools, multiprocessing
data_offset, tail_offset = 32 << 20, os.stat(path).st_size
connection, caller_connection = multiprocessing.Pipe()
def serve_calls():
    while caller_connection.recv():
        exec(sys.argv[3], globals())
        caller_connection.send(True)
def read_data(descriptor, length):
    for advice in os.POSIX_FADV_DONTNEED, os.POSIX_FADV_RANDOM:  # One READ then has exactly the requested pages.
        os.posix_fadvise(descriptor, data_offset, 0, advice)
    os.pread(descriptor, length, data_offset)
pool, futures, offsets = concurrent.futures.ThreadPoolExecutor(32), [], itertools.count(tail_offset, 10)
def start_write(writer): futures.append(pool.submit(os.pwrite, writer, b"W" * 10, next(offsets)))

reader, blocker, *writers = [open_file() for _ in range(4)]
mapping = mmap.mmap(reader, 0)
mapping[0] = ord("M")
for writer in writers: os.pwrite(writer, b"W" * 10, next(offsets))
send_line("ready")
wait_for_resume()
for arguments in (serve_calls,), (read_data, blocker, 1), (read_data, reader, tail_offset - data_offset):
    futures.append(pool.submit(*arguments))
    time.sleep(0.3)
for _ in range(10):
    # The notification of the first write's size waits 25 ms for the locked page, and delays that of the second.
    for writer in writers:
        start_write(writer)
        time.sleep(0.004)
    connection.send(True)
    if not connection.poll(1): break  # The reply has raised the size, and the call waits for the page.
    connection.recv()
    time.sleep(0.15)
start_write(writers[0])
concurrent.futures.wait(futures[-1:], 1)
send_line("written")
wait_for_resume()
connection.send(False)
for future in futures: future.result()
tail_size = next(offsets) - tail_offset
def count_missing_bytes(descriptor): return tail_size - os.pread(descriptor, tail_size, tail_offset).count(b"W")
unread_count = count_missing_bytes(reader)
mapping[tail_offset - 1] = ord("M")  # Its writeback has the whole page.
mapping.flush()
send_line("%d %d" % (unread_count, count_missing_bytes(os.open(remote_path, os.O_RDONLY))))`

func TestTruncationDropsTheStoresOfASibling(t *testing.T) {
	f := newFixture(t, startCluster(t))
	for index, preparation := range []string{"", `write_page(writer, 1, "W"); mapping[page_bytes]`} {
		truncation := `
mapped_descriptor, writer = open_file(), open_file()
mapping = mmap.mmap(mapped_descriptor, 0)
mapping[0] = ord("M")
` + preparation + `
mapping[2 * page_bytes] = ord("M")
os.ftruncate(writer, page_bytes)`
		require.Equal(t, "M", runMappedWorkers(t, f, fmt.Sprint("cut", index), truncation+`
assert os.pread(mapped_descriptor, 1, 2 * page_bytes) == b""
report_call(os.fsync, mapped_descriptor)`), preparation)
		// The extension races with the eviction of the sibling's pages.
		for round := range 5 {
			require.Equal(t, "MS\x00", runMappedWorkers(t, f, fmt.Sprint("extended", index, round), truncation+`
os.ftruncate(writer, 3 * page_bytes)
mapping[page_bytes] = ord("S")
report_call(os.fsync, mapped_descriptor)`), preparation)
		}
	}
}
