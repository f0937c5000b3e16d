package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestConfirmedSaves checks that a call which reports a save has committed it, and that no other call saves.
func TestConfirmedSaves(t *testing.T) {
	runCases(t, startCluster(t),
		testFsyncSavesAlthoughAnotherHolderIsKilled,
		testSaveOfKilledMappingKeepsNewerVersion,
		testMappingWithoutDescriptorReplacesEarlierSave,
		testMappingWithoutDescriptorKeepsALongerSave,
		testHandOffAfterAnotherSaveKeepsWrittenBytes,
		testSynchronousDescriptorSavesEveryChange,
		testReaderSyncPublishesNoBackwardRewrite,
		testUnlockPublishesNoOtherFile,
	)
}

func testFsyncSavesAlthoughAnotherHolderIsKilled(t *testing.T, f fixture) {
	wrapper := startSteppedProgram(t, f.a, `
output = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
if os.fork() == 0:
    os.write(output, b"worker")
    send_line("written")
    wait_for_resume()
    os.fsync(output)
    send_line("saved")
    os._exit(0)
os.wait()`)
	wrapper.requireLine("written")
	saveFile(t, f.b+"/file", "earlier")
	resumeStorage := f.pauseStorageNodes(t)
	wrapper.resumeProgram()
	wrapper.requireNoLine()
	wrapper.killProcess()
	resumeStorage()
	wrapper.requireLine("saved")
	require.Equal(t, "worker", loadFile(t, f.b+"/file"))
}

// mapWithoutDescriptor uses libc, because Python's mmap keeps a duplicate of the descriptor.
const mapWithoutDescriptor = `
output = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(output, 6)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, ctypes.c_size_t(6), mmap.PROT_WRITE, mmap.MAP_SHARED, output, ctypes.c_long(0))
os.close(output)
ctypes.memmove(address, os.urandom(6), 6)
send_line("stored")
wait_for_resume()
ctypes.memmove(address, b"mapped", 6)`

func testSaveOfKilledMappingKeepsNewerVersion(t *testing.T, f fixture) {
	const metric = "vulcan_client_discarded_saves_total"
	job := startSteppedProgram(t, f.a, mapWithoutDescriptor)
	job.requireLine("stored")
	discardedCount, resumeStorage := f.readMetric(t, 0, metric), f.pauseStorageNodes(t)
	restarted := openFile(t, f.b+"/file", os.O_WRONLY)
	job.killProcess()
	require.NoError(t, restarted.Truncate(3)) // A version that consists of a hole needs no storage node.
	require.NoError(t, restarted.Close())
	resumeStorage()
	waitUntil(t, "the save of the mapping has ended", func() bool {
		return f.readMetric(t, 0, metric) > discardedCount || statPath(t, f.b+"/file").Size != 3
	})
	require.Equal(t, "\x00\x00\x00", loadFile(t, f.a+"/file"))
}

func testMappingWithoutDescriptorReplacesEarlierSave(t *testing.T, f fixture) {
	job := startSteppedProgram(t, f.a, mapWithoutDescriptor)
	job.requireLine("stored")
	saveFile(t, f.b+"/file", "before")
	job.resumeProgram()
	job.waitForExit()
	waitUntil(t, "the mapping is saved", func() bool { return loadFile(t, f.b+"/file") == "mapped" })
}

// The mapping has only filled a hole, and does not cover the other version.
func testMappingWithoutDescriptorKeepsALongerSave(t *testing.T, f fixture) {
	job := startSteppedProgram(t, f.a, mapWithoutDescriptor)
	job.requireLine("stored")
	saveFile(t, f.b+"/file", "earlier")
	job.resumeProgram()
	job.waitForExit()
	require.Equal(t, "mapped", loadUnpublishedRevision(t, f))
	require.Equal(t, "earlier", loadFile(t, f.b+"/file"))
}

func testHandOffAfterAnotherSaveKeepsWrittenBytes(t *testing.T, f fixture) {
	// Bytes from before the other mount's save are not handed off, so their save would remove the child's append.
	for writeTime, expected := range map[string]string{"before": "other;footer", "after": "result;footer"} {
		job := startSteppedProgram(t, f.a, `
name = sys.argv[1]
output = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
if name == "before":
    os.write(output, b"result;")
send_line("opened")
wait_for_resume()
if name == "after":
    os.write(output, b"result;")
subprocess.run(["sh", "-c", "printf footer >>" + name], check=True)
try:
    os.close(output)
    assert name == "after"
except OSError as error:
    import errno
    assert name == "before" and error.errno == errno.EIO`, writeTime)
		job.requireLine("opened")
		_, b := f.getPaths(writeTime)
		saveFile(t, b, "other;")
		job.resumeProgram()
		job.waitForExit()
		require.Equal(t, expected, loadFile(t, b), "a write %s the other save", writeTime)
	}
}

func testSynchronousDescriptorSavesEveryChange(t *testing.T, f fixture) {
	saveFile(t, f.a+"/source", "AAAA")
	source := openFile(t, f.a+"/source", os.O_RDONLY)
	for _, call := range []struct {
		name, expected string
		changeFile     func(descriptor int) error
	}{
		{"ftruncate", "00", func(descriptor int) error { return unix.Ftruncate(descriptor, 2) }},
		{"fallocate", "0000\x00", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 5) }},
		{"copy_file_range", "AAAA", func(descriptor int) error {
			_, err := unix.CopyFileRange(int(source.Fd()), nil, descriptor, nil, 4, 0)
			return err
		}},
	} {
		t.Run(call.name, func(t *testing.T) {
			a, b := f.getPaths(call.name)
			saveFile(t, a, "0000")
			require.NoError(t, call.changeFile(int(openFile(t, a, os.O_WRONLY|os.O_SYNC).Fd())))
			require.Equal(t, call.expected, loadFile(t, b))
		})
	}
}

func testReaderSyncPublishesNoBackwardRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "0000")
	writeStringAt(t, openFile(t, a, os.O_WRONLY), "AAAA", 4)
	require.ErrorIs(t, openFile(t, a, os.O_RDONLY).Sync(), unix.EIO)
	require.Equal(t, "0000", loadFile(t, b))
}

func testUnlockPublishesNoOtherFile(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "00000000")
	writeString(t, openFile(t, a, os.O_WRONLY), "AAAA")
	lock := openFile(t, a+".lock", os.O_WRONLY|os.O_CREATE)
	for _, lockType := range []int16{unix.F_WRLCK, unix.F_UNLCK, unix.F_WRLCK} {
		require.NoError(t, setRangeLock(lock, unix.F_SETLK, lockType, 0, 0))
	}
	require.NoError(t, lock.Close())
	require.Equal(t, "00000000", loadFile(t, b))
}
