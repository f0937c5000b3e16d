package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// TestSharedDescriptor checks which closes of an inherited descriptor save it.
func TestSharedDescriptor(t *testing.T) {
	runCases(t, startCluster(t),
		testEveryWriterWaitsForTheSharedSave,
		testHelperPublishesNothingAfterManyWriters,
		testHelperPublishesNothingAfterOpeningThreadExits,
	)
}

func testEveryWriterWaitsForTheSharedSave(t *testing.T, f fixture) {
	program := startSteppedProgram(t, f.a, `
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for _ in range(2):
    if os.fork() == 0:
        os.write(log, b"record;")
        send_line("written")
        wait_for_resume()
        os.close(log)
        send_line("closed")
        os._exit(0)
signal.pause()`)
	program.requireLine("written")
	program.requireLine("written")
	resumeStorage := f.pauseStorageNodes(t)
	for range 2 {
		program.resumeProgram()
		program.requireNoLine()
	}
	resumeStorage()
	program.requireLine("closed")
	require.Equal(t, "record;record;", loadFile(t, f.b+"/log"))
	program.requireLine("closed")
}

// requireHelperPublishesNothing runs a helper process after setup has written to "file" without a save.
func requireHelperPublishesNothing(t *testing.T, f fixture, setup string) {
	a, b := f.getPaths("file")
	saveFile(t, a, "previous")
	startSteppedProgram(t, f.a, setup+`
subprocess.run(["true"], check=True)
send_line("the helper has exited")
signal.pause()`).requireLine("the helper has exited")
	require.Equal(t, "previous", loadFile(t, b))
}

func testHelperPublishesNothingAfterManyWriters(t *testing.T, f fixture) {
	requireHelperPublishesNothing(t, f, `
output = os.open("file", os.O_WRONLY | os.O_TRUNC)
reader, writer = os.pipe()
for offset in range(20):
    if os.fork() == 0:
        os.pwrite(output, b"x", offset)
        os.write(writer, b".")
        signal.pause()
    os.read(reader, 1)`)
}

func testHelperPublishesNothingAfterOpeningThreadExits(t *testing.T, f fixture) {
	requireHelperPublishesNothing(t, f, `
outputs = []
opener = threading.Thread(target=lambda: outputs.append(os.open("file", os.O_WRONLY | os.O_TRUNC)))
opener.start()
opener.join()
while os.path.exists("/proc/self/task/%d" % opener.native_id):
    time.sleep(0.01)
os.write(outputs[0], b"half")`)
}

// /proc shows a thread in an fsync of the descriptor, as it does for one that is stopped while it returns. That
// says nothing about the thread's next fsync.
func TestEveryFsyncOnAGatewaySaves(t *testing.T) {
	f := startGatewayFixture(t)
	a, b := f.getPaths("file")
	file, other := openFile(t, a, os.O_WRONLY|os.O_CREATE), openFile(t, b+".other", os.O_WRONLY|os.O_CREATE)
	descriptor := int(other.Fd())
	writeString(t, other, "other")
	resumeStorage := f.pauseStorageNodes(t)
	threadIDs, results, isWritten := make(chan int), make(chan error, 2), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		results <- unix.Fsync(descriptor)
		<-isWritten
		results <- unix.Fsync(descriptor)
	}()
	waitForSystemCall(t, fmt.Sprint("/proc/self/task/", <-threadIDs), unix.SYS_FSYNC)
	// dup3 replaces the descriptor, and then waits for the save of the other file.
	go func() { results <- unix.Dup3(int(file.Fd()), descriptor, unix.O_CLOEXEC) }()
	waitUntil(t, "the descriptor is replaced", func() bool {
		target, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
		require.NoError(t, err)
		return !strings.Contains(target, ".other")
	})
	require.NoError(t, unix.Fsync(descriptor))
	resumeStorage()
	require.NoError(t, errors.Join(<-results, <-results))
	writeString(t, file, "acknowledged")
	close(isWritten)
	require.NoError(t, <-results)
	require.Equal(t, "acknowledged", loadFile(t, b))
}

// startGatewayFixture returns a fixture whose first mount is that of a gateway.
func startGatewayFixture(t *testing.T) fixture {
	return newFixture(t, testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure:  func(node localcluster.Node, file *config.File) { file.Mount.Gateway = node.Name == "mount0" },
	}))
}

// Samba copies from another file system with pread and pwrite, and no fsync.
func TestGatewaySavesAWriteWithoutFsync(t *testing.T) {
	a, b := startGatewayFixture(t).getPaths("file")
	writeStringAt(t, openFile(t, a, os.O_RDWR|os.O_CREATE), "acknowledged", 0)
	require.Equal(t, "acknowledged", loadFile(t, b))
}

func TestGatewayHandlesSeeATruncationByPath(t *testing.T) {
	a, b := startGatewayFixture(t).getPaths("file")
	require.NoError(t, os.WriteFile(b, []byte(strings.Repeat("old ", 100_000)), 0o644))
	writer, reader := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDONLY)
	requireContents := func(expected string) {
		for _, file := range []*os.File{writer, reader} {
			contents, err := io.ReadAll(io.NewSectionReader(file, 0, 20))
			require.NoError(t, err)
			require.Equal(t, expected, string(contents))
			size, err := file.Seek(0, io.SeekEnd)
			require.NoError(t, err)
			require.EqualValues(t, len(expected), size)
		}
	}
	for _, expected := range []string{"old", "old\x00\x00", ""} {
		require.NoError(t, os.Truncate(a, int64(len(expected))))
		requireContents(expected)
	}
	writeStringAt(t, writer, "new", 0)
	require.Equal(t, "new", loadFile(t, b))

	// The truncation of another mount's version must not move the handles to that version.
	require.NoError(t, os.WriteFile(b, []byte("other"), 0o644))
	require.NoError(t, os.Truncate(a, 4))
	requireContents("new")
	require.Equal(t, "othe", loadFile(t, a))
}

func TestGatewayKeepsATruncationByPathDuringWrites(t *testing.T) {
	const header, expected = "head;", "head;\x00N"
	a, b := startGatewayFixture(t).getPaths("file")
	saveFile(t, a, header)
	writer, headerWriter := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	repeatInBackground(t, func() error { _, err := headerWriter.WriteAt([]byte(header), 0); return err })
	actual := expected
	for deadline := time.Now().Add(raceDuration); actual == expected && time.Now().Before(deadline); {
		writeStringAt(t, writer, "old;", int64(len(header)))
		require.NoError(t, os.Truncate(a, int64(len(header))))
		writeStringAt(t, writer, "N", int64(len(header))+1)
		actual = loadFile(t, b)
	}
	require.Equal(t, expected, actual)
}

func TestSendfileOnAGatewayEndsAtAnotherHandlesTruncation(t *testing.T) {
	f := startGatewayFixture(t)
	for name, truncate := range map[string]func(writer *os.File) error{
		"truncate":  func(writer *os.File) error { return os.Truncate(writer.Name(), 3) },
		"ftruncate": func(writer *os.File) error { return writer.Truncate(3) },
		"O_TRUNC":   func(writer *os.File) error { return os.WriteFile(writer.Name(), []byte("012"), 0o644) },
	} {
		path, _ := f.getPaths(name)
		saveFile(t, path, "0123456789")
		writer, reader := openFile(t, path, os.O_RDWR), openFile(t, path, os.O_RDONLY)
		_, err := reader.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		require.NoError(t, truncate(writer))
		require.EqualValues(t, 3, statFile(t, reader).Size)
		output := openFile(t, t.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
		_, err = syscall.Sendfile(int(output.Fd()), int(reader.Fd()), new(int64), 100)
		require.NoError(t, err)
		assert.Equal(t, "012", loadFile(t, output.Name()), name)
	}
}
