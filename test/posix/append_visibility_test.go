package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestUnsavedExtensions checks what the readers of a mount see and save of its writers' unsaved bytes.
func TestUnsavedExtensions(t *testing.T) {
	runCases(t, startCluster(t),
		testReaderSeesAppendsFromAfterItsLookup,
		testFollowerOfDisplacedAppendGetsESTALE,
		testFollowerSeesFirstRemoteAppend,
		testFollowerOfTwoMountsReachesTheEnd,
		testReaderSyncSavesWriterAtTheEnd,
	)
}

// The reopen of an O_PATH descriptor separates the lookup from the open.
func testReaderSeesAppendsFromAfterItsLookup(t *testing.T, f fixture) {
	a, _ := f.getPaths("log")
	saveFile(t, a, "")
	anchor := openFile(t, a, unix.O_PATH)
	for _, record := range []string{"first ", "second "} {
		writeString(t, openFile(t, a, os.O_WRONLY|os.O_APPEND), record)
	}
	content := loadFile(t, fmt.Sprint("/proc/self/fd/", anchor.Fd()))
	require.ElementsMatch(t, []string{"first", "second"}, strings.Fields(content))
}

func readRemainingBytes(t *testing.T, file *os.File) string {
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(content)
}

func testFollowerOfDisplacedAppendGetsESTALE(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	follower := openFile(t, a, os.O_RDONLY)
	writeString(t, appender, "local;")
	require.Equal(t, "local;", readRemainingBytes(t, follower))
	appendToFile(t, b, "remote;")
	require.NoError(t, appender.Close())
	buffer := make([]byte, 100)
	waitUntil(t, "a read at the end fails", func() bool {
		_, err := follower.Read(buffer)
		require.True(t, errors.Is(err, io.EOF) || errors.Is(err, unix.ESTALE), "error %v", err)
		return errors.Is(err, unix.ESTALE)
	})
	_, err := follower.Seek(0, io.SeekStart)
	require.NoError(t, err)
	count, err := follower.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "local;", string(buffer[:count]), "the follower keeps its bytes")
	require.Equal(t, "remote;local;", loadFile(t, a))
}

func testFollowerSeesFirstRemoteAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	follower := openFile(t, a, os.O_RDONLY)
	writeString(t, appender, "local;")
	content := readRemainingBytes(t, follower)
	appendToFile(t, b, "remote;")
	require.NoError(t, appender.Close())
	expected, isStale := loadFile(t, b), false
	waitUntil(t, "the follower reaches the end or gets ESTALE", func() bool {
		remainder, err := io.ReadAll(follower)
		if isStale = errors.Is(err, unix.ESTALE); !isStale {
			require.NoError(t, err)
		}
		content += string(remainder)
		return isStale || content == expected
	})
	// A periodic save of the local append before the remote one prevents the symptom.
	knownbug.ExpectIntermittentFailure(t, "recovery-2", isStale, "the follower gets ESTALE instead of the new bytes")
}

// Once a mount has seen another's append, it saves its own before a reader sees them.
func testFollowerOfTwoMountsReachesTheEnd(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeString(t, appender, "local;")
	appendToFile(t, b, "remote;")
	follower := openFile(t, a, os.O_RDONLY)
	require.Equal(t, "remote;local;", readRemainingBytes(t, follower))
	for range 3 {
		writeString(t, appender, "local;")
		require.Equal(t, "local;", readRemainingBytes(t, follower))
		appendToFile(t, b, "remote;")
		writeString(t, appender, "next;")
		require.Equal(t, "remote;next;", readRemainingBytes(t, follower))
	}
}

func testReaderSyncSavesWriterAtTheEnd(t *testing.T, f fixture) {
	for gapBytes, expected := range []string{"first;second", "first;"} {
		a, b := f.getPaths(fmt.Sprint(gapBytes))
		saveFile(t, a, "first;")
		writer := openFile(t, a, os.O_WRONLY)
		_, err := writer.Seek(int64(gapBytes), io.SeekEnd)
		require.NoError(t, err)
		writeString(t, writer, "second")
		require.NoError(t, openFile(t, a, os.O_RDONLY).Sync())
		require.Equal(t, expected, loadFile(t, b))
	}
}

func TestLogThatIsWrittenAfterSeekEndIsSaved(t *testing.T) {
	a, b := newFixture(t, startCluster(t)).getPaths("log")
	saveFile(t, a, "first\n")
	writer := openFile(t, a, os.O_WRONLY)
	_, err := writer.Seek(0, io.SeekEnd)
	require.NoError(t, err)
	writeString(t, writer, "second\n")
	waitUntil(t, "the log is saved", func() bool { return loadFile(t, b) == "first\nsecond\n" })
}
