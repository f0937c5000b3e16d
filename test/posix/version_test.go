package posix

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TestReaders covers F1 and F5, and open after save.
func TestReaders(t *testing.T) {
	runCases(t, startCluster(t),
		testOpenAfterCloseSeesNewSizeAndBytes,
		testHandlesOnDifferentVersionsShareNoPages,
		testTruncateByPathLeavesReadersIntact,
		testReadersOfOneVersionShareThePageCache,
		testConcurrentRewritesAreNeverMixed,
		testReaderFollowsRemoteAppends,
		testTailNeverSeesZerosOrGaps,
		testReopenedDescriptorRevalidates,
		testReopenJustAfterLookupRevalidates,
		testReopenAfterIdenticalFailedOpenRevalidates,
		testOpenAfterMovedAppendSeesSavedSize,
		testOpenByNameReadsMetadataOnce,
		testBindMountedFileRevalidates,
		testBindMountedFileRevalidatesAfterStatByName,
		testUnsavedBytesAreVisibleOnTheWritersMountOnly,
		testLocalReaderNeverSeesALaterOverwrite,
		testUnsavedRewriteIsInvisible,
		testLocalReaderFollowsUnsavedAndSavedAppends,
	)
}

func testOpenAfterCloseSeesNewSizeAndBytes(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	expected := ""
	for round := range 50 {
		line := fmt.Sprintf("line %d\n", round)
		appendToFile(t, a, line)
		expected += line
		require.EqualValues(t, len(expected), statPath(t, b).Size)
		require.Equal(t, expected, loadFile(t, b))
		openFile(t, b, os.O_RDONLY) // A reader of each older version stays open.
	}
}

func testHandlesOnDifferentVersionsShareNoPages(t *testing.T, f fixture) {
	a, b := f.getPaths("reference")
	for _, writerPath := range []string{a, b} {
		first, second := makeRandomContent(mebibyte), makeRandomContent(mebibyte/2)
		saveFile(t, a, first)
		oldFile := openFile(t, b, os.O_RDONLY)
		oldMapping := mapFile(t, oldFile, len(first), unix.PROT_READ)
		require.Equal(t, first[:100], string(oldMapping[:100]))

		saveFile(t, writerPath, second)
		newFile := openFile(t, b, os.O_RDONLY)
		requireSameBytes(t, second, string(mapFile(t, newFile, len(second), unix.PROT_READ)))
		requireSameBytes(t, first, string(oldMapping))
		requireSameBytes(t, second, readWholeFile(t, newFile))
		requireSameBytes(t, first, readWholeFile(t, oldFile))
		require.Equal(t, statFile(t, oldFile).Ino, statFile(t, newFile).Ino)
	}
}

func testTruncateByPathLeavesReadersIntact(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	content := makeRandomContent(64 * kibibyte)
	saveFile(t, a, content)
	mapping := mapFile(t, openFile(t, a, os.O_RDONLY), len(content), unix.PROT_READ)
	require.NoError(t, os.Truncate(a, 10))
	requireSameBytes(t, content, string(mapping))
	require.Equal(t, content[:10], loadFile(t, a))
	require.Equal(t, content[:10], loadFile(t, b))
}

func testReadersOfOneVersionShareThePageCache(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	content := makeRandomContent(256 * kibibyte)
	saveFile(t, a, content)
	requireSameBytes(t, content, loadFile(t, b))
	readCount := f.countRequests(t, 1, "read")
	require.NoError(t, os.Link(a, a+".link"))
	requireSameBytes(t, content, loadFile(t, b))
	requireSameBytes(t, content, loadFile(t, b+".link"))
	require.Equal(t, readCount, f.countRequests(t, 1, "read"))
}

// Every version is a run of one byte value, whose length follows from the value.
func testConcurrentRewritesAreNeverMixed(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	makeVersion := func(value byte) []byte { return bytes.Repeat([]byte{value}, 20_000+100*int(value)) }
	require.NoError(t, os.WriteFile(a, makeVersion(0), 0o644))
	var group errgroup.Group
	for index, path := range []string{a, a, a, b} {
		group.Go(func() error {
			for round := range 60 {
				if err := os.WriteFile(path, makeVersion(byte(index*60+round)), 0o644); err != nil {
					return err
				}
			}
			return nil
		})
		group.Go(func() error {
			for range 300 {
				if info, err := os.Stat(path); err != nil || info.Size() < 20_000 {
					return fmt.Errorf("stat gave %v: %w", info, err)
				}
				if content, err := os.ReadFile(path); err != nil || len(content) == 0 ||
					!bytes.Equal(content, makeVersion(content[0])) {
					return fmt.Errorf("read %d bytes that are not one whole version: %w", len(content), err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func testReaderFollowsRemoteAppends(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	saveFile(t, a, "one\n")
	reader := openFile(t, b, os.O_RDONLY)
	require.Equal(t, "one\n", readWholeFile(t, reader))
	appendToFile(t, a, "two\n")
	waitUntil(t, "the reader sees the append", func() bool { return readWholeFile(t, reader) != "one\n" })
	require.Equal(t, "one\ntwo\n", readWholeFile(t, reader))

	saveFile(t, a, "a longer replacement\n")
	require.NoError(t, os.Chmod(a, 0o600))
	waitUntil(t, "fstat is refreshed", func() bool { return statFile(t, reader).Mode&0o777 == 0o600 })
	require.Equal(t, "one\ntwo\n", readWholeFile(t, reader))
}

func testTailNeverSeesZerosOrGaps(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	line := strings.Repeat("x", 999) + "\n"
	const lineCount = 300
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	readers := []*os.File{openFile(t, a, os.O_RDONLY), openFile(t, b, os.O_RDONLY)}
	var group errgroup.Group
	group.Go(func() error {
		for range lineCount {
			if _, err := writer.WriteString(line); err != nil {
				return err
			}
			if err := writer.Sync(); err != nil {
				return err
			}
		}
		return nil
	})
	waitUntil(t, "both readers have every line", func() bool {
		isComplete := true
		for _, reader := range readers {
			content := readWholeFile(t, reader)
			requireSameBytes(t, strings.Repeat(line, len(content)/len(line)), content)
			isComplete = isComplete && len(content) == lineCount*len(line)
		}
		return isComplete
	})
	require.NoError(t, group.Wait())
}

func testReopenedDescriptorRevalidates(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	anchor := fmt.Sprintf("/proc/self/fd/%d", openFile(t, b, unix.O_PATH).Fd())
	require.Equal(t, "old", loadFile(t, anchor))
	saveFile(t, a, "new and longer")
	waitUntil(t, "the reader's RELEASE has arrived", func() bool {
		content, err := os.ReadFile(anchor)
		if err != nil {
			require.ErrorIs(t, err, unix.ESTALE)
			return false
		}
		require.Equal(t, "new and longer", string(content))
		return true
	})
}

// The kernel sends LOOKUP and OPEN for these calls, as for one open by name.
func testReopenJustAfterLookupRevalidates(t *testing.T, f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for round := range 20 {
		a, b := f.getPaths(fmt.Sprint("file", round))
		saveFile(t, a, "old")
		writer := openFile(t, a, os.O_WRONLY|os.O_APPEND)
		writeString(t, writer, " and new")
		var anchor *os.File
		if round%2 == 0 {
			anchor = openFile(t, b, unix.O_PATH)
		} else {
			anchor = openFile(t, b, os.O_RDONLY)
			statPath(t, b)
		}
		require.NoError(t, writer.Close())
		require.Equal(t, "old and new", loadFile(t, fmt.Sprintf("/proc/self/fd/%d", anchor.Fd())), "round %d", round)
	}
}

// Both opens have the same registers, and the first fails in the kernel after its LOOKUP.
func testReopenAfterIdenticalFailedOpenRevalidates(t *testing.T, f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	pathBuffer := make([]byte, unix.PathMax)
	for round := range 20 {
		a, b := f.getPaths(fmt.Sprint("file", round))
		saveFile(t, a, "old")
		writer := openFile(t, a, os.O_WRONLY)
		writeString(t, writer, "new")
		for _, path := range []string{b + "/", fmt.Sprint("/proc/self/fd/", openFile(t, b, unix.O_PATH).Fd())} {
			copy(pathBuffer, path+"\x00")
			descriptor, _, errno := unix.Syscall6(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(&pathBuffer[0])),
				unix.O_CLOEXEC, 0, 0, 0)
			if path == b+"/" {
				require.Equal(t, unix.ENOTDIR, errno)
				require.NoError(t, writer.Close())
				continue
			}
			require.Zero(t, errno)
			reader := os.NewFile(descriptor, path)
			require.Equal(t, "new", readWholeFile(t, reader), "round %d", round)
			require.NoError(t, reader.Close())
		}
	}
}

// The kernel's size of the appender's node omits the other mount's bytes. The reopen
// reaches that node without new attributes, as does a LOOKUP that races with the close.
func testOpenAfterMovedAppendSeesSavedSize(t *testing.T, f fixture) {
	for round := range 20 {
		a, b := f.getPaths(fmt.Sprint("log", round))
		appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		reference := openFile(t, fmt.Sprint("/proc/self/fd/", appender.Fd()), unix.O_PATH)
		writeString(t, appender, "own,")
		appendToFile(t, b, "other,")
		require.NoError(t, appender.Close())
		require.Equal(t, "other,own,", loadFile(t, b))

		reader := openFile(t, fmt.Sprint("/proc/self/fd/", reference.Fd()), os.O_RDONLY)
		appendToFile(t, b, "later")
		size, err := reader.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		require.GreaterOrEqual(t, int(size), len("other,own,"), "round %d", round)
	}
}

func testOpenByNameReadsMetadataOnce(t *testing.T, f fixture) {
	const openCount, readCountMetric = 200, `vulcan_client_metadata_call_seconds_count{kind="read"}`
	a, b := f.getPaths("file")
	saveFile(t, a, "content")
	statPath(t, b)
	initialCount := f.readMetric(t, 1, readCountMetric)
	for range openCount {
		descriptor, err := unix.Open(b, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(descriptor))
	}
	// A thread that is preempted, and an expired directory lease, each add a read.
	require.Less(t, f.readMetric(t, 1, readCountMetric)-initialCount, openCount*3/2)
}

func testBindMountedFileRevalidates(t *testing.T, f fixture) {
	requireRoot(t)
	a, b := f.getPaths("file")
	saveFile(t, a, "the first version")
	target := filepath.Join(t.TempDir(), "bound")
	saveFile(t, target, "")
	require.NoError(t, unix.Mount(b, target, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(target, unix.MNT_DETACH)) }()
	for _, content := range []string{"short", "the third and longest version"} {
		saveFile(t, a, content)
		require.Equal(t, content, runShell(t, "/", `cat "$1"`, target))
	}
	runShell(t, "/", `echo -n written > "$1"`, target)
	require.Equal(t, "written", loadFile(t, a))
}

// A stat by name and an open of a bind mount send the same requests as an open by name.
func testBindMountedFileRevalidatesAfterStatByName(t *testing.T, f fixture) {
	requireRoot(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for round := range 20 {
		a, b := f.getPaths(fmt.Sprint("file", round))
		saveFile(t, a, "old")
		target := filepath.Join(t.TempDir(), "bound")
		saveFile(t, target, "")
		require.NoError(t, unix.Mount(b, target, "", unix.MS_BIND, ""))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(target, unix.MNT_DETACH)) })
		writer := openFile(t, a, os.O_WRONLY)
		writeString(t, writer, "new and longer")
		statPath(t, b)
		require.NoError(t, writer.Close())
		require.Equal(t, "new and longer", loadFile(t, target))
	}
}

func testUnsavedBytesAreVisibleOnTheWritersMountOnly(t *testing.T, f fixture) {
	a, b := f.getPaths("output")
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeString(t, writer, "unsaved")
	require.EqualValues(t, 7, statPath(t, a).Size)
	require.Equal(t, "unsaved", loadFile(t, a))
	require.Empty(t, loadFile(t, b))

	writeStringAt(t, writer, "end", mebibyte)
	runShell(t, f.a, "cp output copy")
	requireSameBytes(t, "unsaved"+strings.Repeat("\x00", mebibyte-7)+"end", loadFile(t, filepath.Join(f.b, "copy")))
}

func testLocalReaderNeverSeesALaterOverwrite(t *testing.T, f fixture) {
	a, _ := f.getPaths("output")
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeString(t, writer, "draft header, body")
	reader := openFile(t, a, os.O_RDONLY)
	writeStringAt(t, writer, "final", 0)
	require.Equal(t, "final header, body", loadFile(t, a))
	require.NoError(t, writer.Close())
	require.Equal(t, "draft header, body", readWholeFile(t, reader))
}

func testUnsavedRewriteIsInvisible(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "saved version")
	writer := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	writeString(t, writer, "half")
	require.Equal(t, "saved version", loadFile(t, a))
	require.EqualValues(t, 4, statFile(t, writer).Size)
}

func testLocalReaderFollowsUnsavedAndSavedAppends(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	reader := openFile(t, a, os.O_RDONLY)
	waitForContent := func(expected string) {
		waitUntil(t, "the reader has "+expected, func() bool { return readWholeFile(t, reader) == expected })
	}
	writeString(t, writer, "1")
	waitForContent("1")
	writeString(t, writer, "2")
	waitForContent("12")
	require.NoError(t, writer.Close())
	appendToFile(t, b, "3")
	waitForContent("123")
}
