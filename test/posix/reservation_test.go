package posix

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReservations(t *testing.T) {
	runCases(t, startCluster(t),
		testOverwriteOfSparseFileNeedsNoQuota,
		testTruncatedLogFreesQuotaDespiteUnsavedAppends,
		testUnsavedRewriteCountsAfterItsBaseIsReplaced,
	)
}

func waitForUsage(t *testing.T, project string, mebibyteCount uint64) {
	waitUntil(t, "the project has the expected usage", func() bool {
		status := statFileSystem(t, project)
		return (status.Blocks-status.Bfree)*uint64(status.Frsize)/mebibyte == mebibyteCount
	})
}

func testOverwriteOfSparseFileNeedsNoQuota(t *testing.T, f fixture) {
	const dataBytes = 6 * mebibyte
	a, b := f.createProject(t)
	saveFile(t, a+"/image", makeRandomContent(dataBytes))
	require.NoError(t, os.Truncate(a+"/image", 20*mebibyte))
	file, content := openFile(t, a+"/image", os.O_WRONLY), makeRandomContent(dataBytes)
	writeString(t, file, content)
	require.NoError(t, file.Sync())
	require.NoError(t, errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, dataBytes), file.Close()))
	requireSameBytes(t, content, loadFile(t, b+"/image")[:dataBytes])

	// Repeated overwrites earn no quota for the hole.
	file = openFile(t, a+"/image", os.O_WRONLY)
	writeStringAt(t, file, content, 0)
	writeStringAt(t, file, content, 0)
	_, err := file.WriteAt([]byte(content), dataBytes)
	require.ErrorIs(t, err, unix.EDQUOT)
}

func testTruncatedLogFreesQuotaDespiteUnsavedAppends(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/log", makeRandomContent(6*mebibyte))
	log := openFile(t, a+"/log", os.O_WRONLY|os.O_APPEND)
	writeString(t, log, makeRandomContent(2*mebibyte))
	require.NoError(t, os.Truncate(b+"/log", 0))
	saveFile(t, b+"/result", makeRandomContent(7*mebibyte))
	require.NoError(t, log.Close())
	waitForUsage(t, b, 9)
}

func testUnsavedRewriteCountsAfterItsBaseIsReplaced(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/result", makeRandomContent(9*mebibyte))
	rewrite := openFile(t, a+"/result", os.O_WRONLY|os.O_TRUNC)
	writeString(t, rewrite, makeRandomContent(4*mebibyte))
	saveFile(t, b+"/result", "small")
	waitForUsage(t, b, 4)
	require.ErrorIs(t, os.WriteFile(b+"/other", make([]byte, 7*mebibyte), 0o644), unix.EDQUOT)
	_, err := rewrite.WriteString(makeRandomContent(4 * mebibyte))
	require.ErrorIs(t, err, unix.EDQUOT, "the replaced base is no longer credited")
}
