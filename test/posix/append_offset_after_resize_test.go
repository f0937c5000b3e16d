package posix

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestAppendOffsetAfterAResize(t *testing.T) {
	runCases(t, startCluster(t),
		testAppendOffsetCountsFromASavedResize,
		testAppendOffsetCountsFromUnsavedResizes,
		testAppendOffsetCountsFromAnotherOpensWrites,
		testAppendOffsetIgnoresAnUnsavedRewrite,
		testAppenderThatHasReadKeepsItsVersion,
		testAppendOffsetCountsFromAnotherMountsSave,
		testAppendOffsetCountsFromTheOldSize,
	)
}

func requireAppendOffset(t *testing.T, appender *os.File, expectedSize int) {
	t.Helper()
	writeString(t, appender, "new;")
	require.Equal(t, expectedSize+len("new;"), seekFile(t, appender, io.SeekCurrent))
}

func testAppendOffsetCountsFromASavedResize(t *testing.T, f fixture) {
	for name, accessMode := range map[string]int{"write-only": os.O_WRONLY, "read-write": os.O_RDWR} {
		a, b := f.getPaths(name)
		saveFile(t, a, "old;old;")
		appender := openFile(t, a, accessMode|os.O_APPEND)
		for _, isByPath := range []bool{false, true} {
			for _, size := range []int{4, 20, 0} {
				if isByPath {
					require.NoError(t, os.Truncate(a, int64(size)))
				} else {
					resizer := openFile(t, a, os.O_WRONLY)
					require.NoError(t, resizer.Truncate(int64(size)))
					require.NoError(t, resizer.Close())
				}
				requireAppendOffset(t, appender, size)
			}
		}
		require.NoError(t, appender.Close())
		require.Equal(t, "new;", loadFile(t, b))
	}
}

func testAppendOffsetCountsFromUnsavedResizes(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old;old;")
	appender, resizer := openFile(t, a, os.O_WRONLY|os.O_APPEND), openFile(t, a, os.O_WRONLY)
	for _, size := range []int{4, 20, 0} {
		require.NoError(t, resizer.Truncate(int64(size)))
		_, err := appender.Stat()
		require.NoError(t, err)
		requireAppendOffset(t, appender, size)
	}
	require.NoError(t, resizer.Truncate(1))
	require.NoError(t, unix.Fallocate(int(openFile(t, a, os.O_WRONLY).Fd()), 0, 0, 2))
	require.Equal(t, 2, seekFile(t, appender, io.SeekEnd))
	requireAppendOffset(t, appender, 2)
	require.NoError(t, appender.Close())
	require.Equal(t, "n\x00new;", loadFile(t, b))
}

func testAppendOffsetCountsFromAnotherOpensWrites(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	writer, appender := openFile(t, a, os.O_WRONLY|os.O_CREATE), openFile(t, a, os.O_WRONLY|os.O_APPEND)
	writeString(t, writer, "unsaved;")
	requireAppendOffset(t, appender, len("unsaved;"))
	require.NoError(t, errors.Join(appender.Sync(), writer.Close()))
	saveFile(t, a, "saved;")
	requireAppendOffset(t, appender, len("saved;"))
	require.NoError(t, appender.Close())

	appender, writer = openFile(t, a, os.O_RDWR|os.O_APPEND), openFile(t, a, os.O_WRONLY)
	require.Equal(t, "saved;new;", readWholeFile(t, appender))
	writeStringAt(t, writer, "end;", 10)
	require.NoError(t, writer.Close())
	requireAppendOffset(t, appender, len("saved;new;end;"))
	require.NoError(t, appender.Close())
	require.Equal(t, "saved;new;end;new;", loadFile(t, b))
}

func testAppendOffsetIgnoresAnUnsavedRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old;old;")
	appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
	writeString(t, openFile(t, a, os.O_WRONLY|os.O_TRUNC), "ha")
	requireAppendOffset(t, appender, len("old;old;"))
	require.NoError(t, appender.Close())
	require.Equal(t, "old;old;new;", loadFile(t, b))
}

func testAppenderThatHasReadKeepsItsVersion(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "old;old;")
	appender := openFile(t, a, os.O_RDWR|os.O_APPEND)
	require.Equal(t, "old;old;", readWholeFile(t, appender))
	require.NoError(t, os.Truncate(a, 4))
	require.Equal(t, "old;old;", sendWholeFile(t, appender))
}

func testAppendOffsetCountsFromAnotherMountsSave(t *testing.T, f fixture) {
	for name, flags := range map[string]int{
		"write-only": os.O_WRONLY, "read-write": os.O_RDWR, "creator": os.O_WRONLY | os.O_CREATE,
	} {
		a, b := f.getPaths(name)
		if flags&os.O_CREATE == 0 {
			saveFile(t, a, "old;")
		}
		appender := openFile(t, a, flags|os.O_APPEND)
		for _, changeFile := range []func(){
			func() { appendToFile(t, b, "remote;") },
			func() { require.NoError(t, os.Truncate(b, 2)) },
			func() { saveFile(t, b, "a longer rewrite;") },
			func() { saveFile(t, b, "short;") },
			func() { emptyFile(t, b) },
			func() { require.NoError(t, os.Truncate(b, 20)) },
		} {
			changeFile()
			previous := loadFile(t, b)
			requireAppendOffset(t, appender, len(previous))
			require.NoError(t, appender.Sync())
			require.Equal(t, previous+"new;", loadFile(t, b), name)
		}
	}

	a, b := f.getPaths("unsaved appends")
	appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	requireAppendOffset(t, appender, 0)
	appendToFile(t, b, "remote;")
	requireAppendOffset(t, appender, len("remote;new;"))
	requireAppendOffset(t, appender, len("remote;new;new;"))
	require.NoError(t, appender.Sync())
	requireAppendOffset(t, appender, len("remote;new;new;new;"))
}

func testAppendOffsetCountsFromTheOldSize(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old;old;")
	appender := openFile(t, a, os.O_RDWR|os.O_APPEND)
	require.NoError(t, openFile(t, a, os.O_WRONLY).Truncate(4))
	writeString(t, appender, "new;")
	offset := seekFile(t, appender, io.SeekCurrent)
	require.NoError(t, appender.Close())
	require.Equal(t, "old;new;", loadFile(t, b))
	require.Contains(t, []int{8, 12}, offset)
	knownbug.ExpectFailure(t, "append-offset-after-resize", offset == 12, "the offset is 12 instead of 8")
}
