package posix

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestUnsavedExtensions checks what the readers of a mount see and save of its writers' unsaved bytes.
func TestUnsavedExtensions(t *testing.T) {
	runCases(t, startCluster(t),
		testReaderSeesAppendsFromAfterItsLookup,
		testFollowersThatOpenDuringAppendsReachTheEnd,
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

func testFollowersThatOpenDuringAppendsReachTheEnd(t *testing.T, f fixture) {
	for round := range 10 {
		a, b := f.getPaths(fmt.Sprint(round))
		appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		stopAppends := repeatConcurrently(t, func() error { _, err := appender.WriteString("local;"); return err })
		follower := openFile(t, a, os.O_RDONLY)
		appendToFile(t, b, "remote;")
		stopAppends()
		content := readRemainingBytes(t, follower)
		require.NoError(t, appender.Close())
		requireSameBytes(t, loadFile(t, b), content)
	}
}

func testFollowerSeesFirstRemoteAppend(t *testing.T, f fixture) {
	for index, records := range [][2]string{{"local;", ""}, {"", "local;"}} {
		a, b := f.getPaths(fmt.Sprint(index))
		appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writeString(t, appender, records[0])
		follower := openFile(t, a, os.O_RDONLY)
		writeString(t, appender, records[1])
		require.Equal(t, "local;", readRemainingBytes(t, follower))
		appendToFile(t, b, "remote;")
		require.NoError(t, appender.Close())
		require.Equal(t, "remote;", readRemainingBytes(t, follower))
		require.Equal(t, "local;remote;", loadFile(t, b))
	}
}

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
		require.ErrorIs(t, openFile(t, a, os.O_RDONLY).Sync(), []error{nil, unix.EIO}[gapBytes])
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
