package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const expiryCacheBytes = 64 * mebibyte

// TestSaveAfterSessionExpiry checks G5 with a block that was uploaded before
// its mount was paused past the session timeout.
func TestSaveAfterSessionExpiry(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.SessionTimeout = config.Duration{Duration: 4 * time.Second}
			file.Client.CacheSize = config.ByteSize{Bytes: expiryCacheBytes}
		},
	})
	runCases(t, cluster, testSaveSucceedsIfItsBlocksRemain, testSaveUploadsSweptBlocksFromTheCache,
		testSaveFailsIfItsBlocksWereSwept, testSaveAfterALostLockIsInHistory)
}

// writeAcrossExpiry overwrites a file through the first mount, runs action while
// that mount's session is expired, and returns the result of close.
func writeAcrossExpiry(t *testing.T, f fixture, content string, action func()) error {
	saveFile(t, f.a+"/file", "previous")
	uploadedBytes := f.readMetric(t, 0, uploadedBytesMetric)
	writer := openFile(t, f.a+"/file", os.O_WRONLY|os.O_TRUNC)
	writeString(t, writer, content)
	waitUntil(t, "all blocks but the last are uploaded", func() bool {
		return f.readMetric(t, 0, uploadedBytesMetric) >= uploadedBytes+len(content)-mebibyte
	})

	// The second mount gets this lock when the session of the first has ended.
	lock := openFile(t, f.a+"/lock", os.O_RDWR|os.O_CREATE)
	require.NoError(t, setRangeLock(lock, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, setRangeLock(openFile(t, f.b+"/lock", os.O_RDWR), unix.F_SETLKW, unix.F_WRLCK, 0, 0))
		action()
	})
	require.NoError(t, lock.Close()) // Until then, the former holder can save nothing.
	return writer.Close()
}

func testSaveSucceedsIfItsBlocksRemain(t *testing.T, f fixture) {
	content := makeRandomContent(5 * mebibyte)
	require.NoError(t, writeAcrossExpiry(t, f, content, func() {}))
	f.RequireCommand("gc", "run", "--retention", "0s")
	requireSameBytes(t, content, loadFile(t, f.b+"/file"))
}

func writeAcrossSweep(t *testing.T, f fixture, content string) error {
	// A `vulcan gc run` child would hang while it closes its copies of the
	// paused mount's descriptors.
	file, endpoint := f.NewAdminEndpoint(t)
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	return writeAcrossExpiry(t, f, content, func() {
		_, err := control.CollectGarbage(t.Context(), nil, func(controlclient.Collection) {})
		require.NoError(t, err)
	})
}

func testSaveUploadsSweptBlocksFromTheCache(t *testing.T, f fixture) {
	content := makeRandomContent(5 * mebibyte)
	require.NoError(t, writeAcrossSweep(t, f, content))
	f.RequireCommand("gc", "run", "--retention", "0s")
	requireSameBytes(t, content, loadFile(t, f.b+"/file"))
}

func testSaveFailsIfItsBlocksWereSwept(t *testing.T, f fixture) {
	require.ErrorIs(t, writeAcrossSweep(t, f, makeRandomContent(2*expiryCacheBytes+mebibyte)), unix.EIO)
	require.Equal(t, "previous", loadFile(t, f.b+"/file"))
}

func testSaveAfterALostLockIsInHistory(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "previous")
	writer := openFile(t, f.a+"/file", os.O_RDWR)
	require.NoError(t, setRangeLock(writer, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	writeString(t, writer, "PRE")
	runWhilePaused(t, f, 0, func() {
		next := openFile(t, f.b+"/file", os.O_RDWR)
		require.NoError(t, setRangeLock(next, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
		require.NoError(t, next.Close())
	})
	require.ErrorIs(t, writer.Close(), unix.EIO)
	require.Equal(t, "PREvious", loadUnpublishedRevision(t, f))
	require.Equal(t, "previous", loadFile(t, f.b+"/file"))
}

// Nothing holds a removed directory, so the mount is left with its only record.
func TestCollectedDirectoryKeepsItsAttributes(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("directory")
	require.NoError(t, os.Mkdir(a, 0o755))
	directory := openFile(t, a, os.O_RDONLY)
	require.NoError(t, os.Remove(b))
	waitUntil(t, "the directory is reclaimed", func() bool {
		f.RequireCommand("gc", "run", "--retention", "0s")
		_, err := unix.Flistxattr(int(directory.Fd()), nil)
		return errors.Is(err, unix.ESTALE)
	})
	require.NoError(t, directory.Chmod(0o705))
	status := statFile(t, directory)
	require.EqualValues(t, unix.S_IFDIR|0o705, status.Mode)
	require.Zero(t, status.Nlink)

	output := runShell(t, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), directory.Fd()),
		`setpriv --reuid 1000 --regid 1000 --clear-groups sh -c 'ls . && ! chmod 777 . 2>&1'`)
	require.Contains(t, output, "Operation not permitted")
}
