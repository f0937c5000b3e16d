package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TestSaveOrder checks that the appends, truncations and disjoint writes of one mount do not undo each other.
func TestSaveOrder(t *testing.T) {
	runCases(t, startCluster(t),
		testHeaderSavesKeepAppends,
		testTruncateByPathKeepsDisjointWrites,
		testTruncationRemovesEarlierAppends,
		testAppendFollowsUnsavedTruncation,
		testCloseOfDuplicateDoesNotSplitAppend,
	)
}

// repeatConcurrently calls action in a loop until the returned function is called.
func repeatConcurrently(t *testing.T, action func() error) (stopLoop func()) {
	var isStopped atomic.Bool
	var loop errgroup.Group
	loop.Go(func() (err error) {
		for err == nil && !isStopped.Load() {
			err = action()
		}
		return err
	})
	stopLoop = func() {
		isStopped.Store(true)
		require.NoError(t, loop.Wait())
	}
	t.Cleanup(stopLoop)
	return stopLoop
}

func writeThroughNewOpen(path string, flags int, content string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(content)
	return errors.Join(err, file.Close())
}

func testHeaderSavesKeepAppends(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	expected := "header;"
	saveFile(t, a, expected)
	stopHeaderSaves := repeatConcurrently(t, func() error { return writeThroughNewOpen(a, 0, "header;") })
	for index := range 60 {
		record := fmt.Sprint(index, ";")
		appendToFile(t, a, record)
		expected += record
	}
	stopHeaderSaves()
	require.Equal(t, expected, loadFile(t, b))
}

func testTruncateByPathKeepsDisjointWrites(t *testing.T, f fixture) {
	for _, opensEarly := range []bool{true, false} {
		a, b := f.getPaths(fmt.Sprint(opensEarly))
		saveFile(t, a, "")
		if !opensEarly {
			require.NoError(t, os.Truncate(a, 8))
		}
		first, second := openFile(t, a, os.O_WRONLY), openFile(t, a, os.O_WRONLY)
		writeStringAt(t, first, "AAAA", 0)
		require.NoError(t, os.Truncate(a, 8))
		if !opensEarly {
			second = openFile(t, a, os.O_WRONLY)
		}
		writeStringAt(t, second, "BBBB", 4)
		writeStringAt(t, first, "CC", 8)
		require.NoError(t, errors.Join(second.Close(), first.Close()))
		require.Equal(t, "AAAABBBBCC", loadFile(t, b))
	}
}

// runWithEachTruncation runs check with each way to empty a file. truncateFile returns the function that saves it.
func runWithEachTruncation(
	t *testing.T, f fixture, check func(t *testing.T, a, b string, truncateFile func() func() error),
) {
	for _, call := range []string{"O_TRUNC", "ftruncate", "truncate"} {
		t.Run(call, func(t *testing.T) {
			a, b := f.getPaths(call)
			saveFile(t, a, "saved;")
			check(t, a, b, func() func() error {
				switch call {
				case "O_TRUNC":
					return openFile(t, a, os.O_WRONLY|os.O_TRUNC).Close
				case "ftruncate":
					file := openFile(t, a, os.O_WRONLY)
					require.NoError(t, file.Truncate(0))
					return file.Close
				default:
					err := os.Truncate(a, 0)
					return func() error { return err }
				}
			})
		})
	}
}

func testTruncationRemovesEarlierAppends(t *testing.T, f fixture) {
	runWithEachTruncation(t, f, func(t *testing.T, a, b string, truncateFile func() func() error) {
		appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
		writeString(t, appender, "before;")
		require.Equal(t, "saved;before;", loadFile(t, a))
		require.NoError(t, truncateFile()())
		writeString(t, appender, "after")
		require.NoError(t, appender.Close())
		require.Equal(t, "after", loadFile(t, b))
	})
}

func testAppendFollowsUnsavedTruncation(t *testing.T, f fixture) {
	runWithEachTruncation(t, f, func(t *testing.T, a, b string, truncateFile func() func() error) {
		appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
		saveTruncation := truncateFile()
		writeString(t, appender, "after")
		require.NoError(t, errors.Join(appender.Close(), saveTruncation()))
		require.Equal(t, "after", loadFile(t, b))
	})
}

func testCloseOfDuplicateDoesNotSplitAppend(t *testing.T, f fixture) {
	const recordBytes, recordCount = 6 * mebibyte, 5
	a, b := f.getPaths("file")
	descriptor := int(openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND).Fd())
	stopCloses := repeatConcurrently(t, func() error {
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return errors.Join(err, unix.Close(duplicate), writeThroughNewOpen(a, os.O_APPEND, ";"))
	})
	for range recordCount {
		count, err := unix.Write(descriptor, bytes.Repeat([]byte("x"), recordBytes))
		require.NoError(t, err)
		require.Equal(t, recordBytes, count)
	}
	stopCloses()
	require.NoError(t, unix.Fsync(descriptor))
	content := loadFile(t, b)
	require.Equal(t, recordCount*recordBytes, strings.Count(content, "x"))
	for records := range strings.SplitSeq(content, ";") {
		require.Zero(t, len(records)%recordBytes, "length of a part of a record")
	}
}
