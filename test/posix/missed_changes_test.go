package posix

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestMissedChanges checks that a save fails if it would drop a resize, or a write of its own.
func TestMissedChanges(t *testing.T) {
	runCases(t, startCluster(t),
		testRewriteFailsAfterALaterResize,
		testRewriteSupersedesAnEarlierResize,
		testRewriteFailsAfterAResizeAndAnUpdate,
		testOverwriteFailsAfterARemoteSaveAndAResize,
		testLogContinuesAfterCopyAndTruncate,
		testEmptyingKeepsUnsavedOutput,
		testRewriteReplacesOutputThatSurvivedItsEmptying,
		testWriteOfOldBytesAfterAMissedSaveFails,
	)
}

func testRewriteFailsAfterALaterResize(t *testing.T, f fixture) {
	expectedContents := map[string]string{"shorter": "ol", "by path": "o", "longer": "old;\x00\x00"}
	for name, expected := range expectedContents {
		a, b := f.getPaths(name)
		saveFile(t, a, "old;")
		resizer, rewriter := openFile(t, a, os.O_WRONLY), openFile(t, a, os.O_WRONLY|os.O_TRUNC)
		writeString(t, rewriter, "new;")
		if size := int64(len(expected)); name == "by path" {
			require.NoError(t, os.Truncate(a, size))
		} else {
			require.NoError(t, resizer.Truncate(size))
		}
		require.NoError(t, resizer.Close())
		require.ErrorIs(t, rewriter.Close(), unix.EIO, name)
		require.Equal(t, expected, loadFile(t, b), name)
	}
}

func testRewriteFailsAfterAResizeAndAnUpdate(t *testing.T, f fixture) {
	for mountIndex, name := range []string{"same mount", "other mount"} {
		a, b := f.getPaths(name)
		saveFile(t, a, "old;")
		rewriter := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
		writeString(t, rewriter, "new;")
		require.NoError(t, os.Truncate(a, 2))
		updater := openFile(t, []string{a, b}[mountIndex], os.O_WRONLY)
		writeString(t, updater, "O")
		require.NoError(t, updater.Close())
		require.ErrorIs(t, rewriter.Close(), unix.EIO, name)
		require.Equal(t, "Ol", loadFile(t, b), name)
	}
}

func testOverwriteFailsAfterARemoteSaveAndAResize(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old;")
	rewriter := openFile(t, a, os.O_WRONLY)
	writeString(t, rewriter, "new;")
	saveFile(t, b, "remote;")
	require.NoError(t, os.Truncate(a, 2))
	require.ErrorIs(t, rewriter.Close(), unix.EIO)
	require.Equal(t, "re", loadFile(t, b))
}

// emptyFile truncates path as logrotate's copytruncate does.
func emptyFile(t *testing.T, path string) {
	rotator := openFile(t, path, os.O_RDWR)
	require.NoError(t, rotator.Truncate(0))
	require.NoError(t, rotator.Close())
}

func testLogContinuesAfterCopyAndTruncate(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	job := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	for index, line := range []string{"one;", "two;", "end;"} {
		writeString(t, job, line)
		require.NoError(t, job.Sync())
		require.Equal(t, strings.Repeat("\x00", index*len(line))+line, loadFile(t, b))
		emptyFile(t, a)
	}
	require.NoError(t, job.Close())
	require.Empty(t, loadFile(t, b))
}

func testEmptyingKeepsUnsavedOutput(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	saveFile(t, a, "previous run;")
	job := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	for index, line := range []string{"one;", "two;"} {
		writeString(t, job, line)
		emptyFile(t, a)
		require.NoError(t, job.Sync())
		require.Equal(t, strings.Repeat("\x00", index*len(line))+line, loadFile(t, b))
	}
}

func testRewriteReplacesOutputThatSurvivedItsEmptying(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	saveFile(t, a, "old;old;")
	job := openFile(t, a, os.O_WRONLY)
	writeStringAt(t, job, "end;", 8)
	rewriter := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, rewriter.Sync())
	writeString(t, rewriter, "new;")
	require.NoError(t, job.Close())
	require.NoError(t, rewriter.Close())
	require.Equal(t, "new;", loadFile(t, b))
}

func testRewriteSupersedesAnEarlierResize(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old;")
	resizer := openFile(t, a, os.O_WRONLY)
	require.NoError(t, resizer.Truncate(10))
	rewriter := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	writeString(t, rewriter, "new;")
	require.NoError(t, resizer.Close())
	require.NoError(t, rewriter.Close())
	require.Equal(t, "new;", loadFile(t, b))
}

func testWriteOfOldBytesAfterAMissedSaveFails(t *testing.T, f fixture) {
	for name, advanceChangeTime := range map[string]func(path string){
		"save":  func(path string) { saveFile(t, path, "new;") },
		"touch": func(path string) { require.NoError(t, unix.Utimes(path, nil)) },
		"chmod": func(path string) { require.NoError(t, os.Chmod(path, 0o600)) },
	} {
		a, b := f.getPaths(name)
		saveFile(t, a, "old;")
		writer := openFile(t, a, os.O_RDWR)
		require.Equal(t, "old;", readWholeFile(t, writer))
		saveFile(t, b, "new;")
		writeStringAt(t, writer, "o", 0)
		advanceChangeTime(b)
		require.ErrorIs(t, writer.Close(), unix.EIO, name)
		require.Equal(t, "new;", loadFile(t, b))
	}
}

func TestBytesThatAGatewayReaderHasSeenNeverMove(t *testing.T) {
	const byteCount = 400
	a, b := startGatewayFixture(t).getPaths("log")
	saveFile(t, a, ";")
	reader := openFile(t, a, os.O_RDONLY)
	local, remote := openFile(t, a, os.O_WRONLY|os.O_APPEND), openFile(t, b, os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	stopLocal := repeatConcurrently(t, func() error { _, err := local.WriteString("a"); return err })
	stopRemote := repeatConcurrently(t, func() error { _, err := remote.WriteString("b"); return err })
	var followed strings.Builder
	for buffer := make([]byte, byteCount); followed.Len() < byteCount && !t.Failed(); {
		count, err := reader.Read(buffer)
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
		}
		followed.Write(buffer[:count])
	}
	stopLocal()
	stopRemote()
	require.Equal(t, loadFile(t, b)[:followed.Len()], followed.String())
}
