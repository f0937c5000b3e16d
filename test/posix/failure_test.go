package posix

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	sessionTimeout = 4 * time.Second
	clientTimeout  = 5 * time.Second
)

// TestFailures checks what programs see when nodes fail. Each case restores the cluster.
func TestFailures(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{
		StorageCount: 5,
		MountCount:   2,
		Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.SessionTimeout = config.Duration{Duration: sessionTimeout}
			file.Client.Timeout = config.Duration{Duration: clientTimeout}
		},
	})
	runCases(t, cluster,
		testReadContinuesWithoutTwoStorageNodes,
		testAttributesSurviveMetadataFailover,
		testOpenFileOutlivesSessionTimeoutAndCollection,
		testLocksEndWithKilledMount,
		testLockThatIsClosedDuringAnOutageEnds,
		testHandleThatLostItsLockCannotCommit,
	)
}

func testReadContinuesWithoutTwoStorageNodes(t *testing.T, f fixture) {
	a, b := f.getPaths("index")
	content := makeRandomContent(64 * mebibyte)
	saveFile(t, a, content)
	reader := openFile(t, b, os.O_RDONLY)
	loaded := make([]byte, len(content))
	_, err := io.ReadFull(reader, loaded[:100])
	require.NoError(t, err)
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)[:2]))
	defer f.StartStoppedNodes()
	count, err := reader.Read(loaded[100:])
	require.NoError(t, err)
	requireSameBytes(t, content, string(loaded[:100+count]))
}

// tar fails if the ctime of a file differs before and after it reads the file.
func testAttributesSurviveMetadataFailover(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "content")
	loadFile(t, b) // The first read advances the atime.
	expected := statPath(t, b)
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		require.NoError(t, f.KillNodes([]localcluster.Node{node}))
		require.Equal(t, "content", loadFile(t, b))
		require.Equal(t, expected, statPath(t, b))
		f.StartStoppedNodes()
	}
}

func testOpenFileOutlivesSessionTimeoutAndCollection(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	content := makeRandomContent(5 * mebibyte)
	saveFile(t, a, content)
	reader, writer := openFile(t, b, os.O_RDONLY), openFile(t, a+".unsaved", os.O_WRONLY|os.O_CREATE)
	unsaved := makeRandomContent(5 * mebibyte)
	writeString(t, writer, unsaved)
	saveFile(t, a, "replacement")
	time.Sleep(sessionTimeout + time.Second)
	f.RequireCommand("gc", "run", "--retention", "0s")
	requireSameBytes(t, content, readWholeFile(t, reader))
	require.NoError(t, writer.Close())
	requireSameBytes(t, unsaved, loadFile(t, b+".unsaved"))
}

func testLocksEndWithKilledMount(t *testing.T, f fixture) {
	a, b := f.getPaths("lock")
	holder, waiter := openFile(t, a, os.O_RDWR|os.O_CREATE), openFile(t, b, os.O_RDWR)
	require.NoError(t, setRangeLock(holder, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	require.ErrorIs(t, setRangeLock(waiter, unix.F_SETLK, unix.F_WRLCK, 0, 0), unix.EAGAIN)
	require.NoError(t, f.KillNodes([]localcluster.Node{f.getMountNode(0)}))
	defer f.StartStoppedNodes()
	require.NoError(t, setRangeLock(waiter, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
}

// The outage expires no session, so only a repeated unlock can end the lock.
func testLockThatIsClosedDuringAnOutageEnds(t *testing.T, f fixture) {
	a, b := f.getPaths("lock")
	holder, waiter := openFile(t, a, os.O_RDWR|os.O_CREATE), openFile(t, b, os.O_RDWR)
	require.NoError(t, setRangeLock(holder, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	require.NoError(t, holder.Close())
	time.Sleep(clientTimeout + time.Second) // Outlasts any attempt that RELEASE makes.
	f.StartStoppedNodes()
	waitUntil(t, "the lock is free", func() bool {
		return setRangeLock(waiter, unix.F_SETLK, unix.F_WRLCK, 0, 0) == nil
	})
}

func testHandleThatLostItsLockCannotCommit(t *testing.T, f fixture) {
	a, b := f.getPaths("database")
	first, second := openFile(t, a, os.O_RDWR|os.O_CREATE), openFile(t, b, os.O_RDWR)
	require.NoError(t, setRangeLock(first, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	writeString(t, first, "from the paused mount")
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, setRangeLock(second, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
		writeString(t, second, "from the new holder")
		require.NoError(t, second.Close())
	})
	require.Error(t, first.Close())
	require.Equal(t, "from the new holder", loadFile(t, b))
}

// runWhilePaused runs action while a mount's process is stopped.
func runWhilePaused(t *testing.T, f fixture, mountIndex int, action func()) {
	require.NoError(t, f.SignalNode(f.getMountNode(mountIndex), syscall.SIGSTOP))
	defer func() { require.NoError(t, f.SignalNode(f.getMountNode(mountIndex), syscall.SIGCONT)) }()
	action()
}

func TestFullStoresGiveENOSPC(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		StorageCount: 3,
		MountCount:   2,
		Configure:    func(_ localcluster.Node, file *config.File) { file.Storage.Capacity.Bytes = 128 * mebibyte },
	}))
	a, b := f.getPaths("file")
	saveFile(t, a, "previous")
	writer := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	_, err := writer.WriteString(makeRandomContent(256 * mebibyte))
	require.ErrorIs(t, err, unix.ENOSPC)
	require.Equal(t, 1, f.readMetric(t, 0, "vulcan_client_failed_writers_total"))
	require.ErrorIs(t, writer.Sync(), unix.ENOSPC)
	require.ErrorIs(t, writer.Close(), unix.ENOSPC)
	require.Equal(t, "previous", loadFile(t, b))
}
