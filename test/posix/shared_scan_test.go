package posix

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// sharedScan is a group of opens of one cold file, which take turns to read its next range.
type sharedScan struct {
	fixture
	files   []*os.File
	content string
	offset  int
}

func startSharedScan(t *testing.T, f fixture) *sharedScan {
	scan := &sharedScan{fixture: f, content: strings.Repeat(makeRandomContent(4*mebibyte), 17)}
	a, b := f.getPaths("reference")
	saveFile(t, a, scan.content)
	for range 5 {
		scan.files = append(scan.files, openFile(t, b, os.O_RDONLY))
	}
	scan.readUpTo(t, 8*mebibyte)
	return scan
}

// readUpTo verifies the bytes up to the offset end, and waits until that has caused a batch.
func (s *sharedScan) readUpTo(t *testing.T, end int) {
	countBatches := func() int { return s.readMetric(t, 1, "vulcan_mount_page_batches_total") }
	batchCount := countBatches()
	buffer := make([]byte, mebibyte/8)
	for ; s.offset < end; s.offset += len(buffer) {
		_, err := s.files[s.offset/len(buffer)%len(s.files)].ReadAt(buffer, int64(s.offset))
		require.NoError(t, err)
		requireSameBytes(t, s.content[s.offset:][:len(buffer)], string(buffer))
	}
	waitUntil(t, "a batch is loaded", func() bool { return countBatches() > batchCount })
}

func TestPagesLoadedAheadOfASharedScanShowItsVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	for _, script := range []string{"true", "echo changed > reference", "rm reference"} {
		scan := startSharedScan(t, f)
		runShell(t, f.a, script)
		scan.readUpTo(t, len(scan.content))
		for _, file := range scan.files {
			_, err := file.ReadAt(make([]byte, 1), int64(len(scan.content)))
			require.ErrorIs(t, err, io.EOF)
			require.NoError(t, file.Close())
		}
		const describeFile = "test ! -e reference || cksum reference"
		require.Equal(t, runShell(t, f.a, describeFile), runShell(t, f.b, describeFile))
		runShell(t, f.a, "rm -f reference")
	}
}

// A child that held /dev/fuse would keep the callers of a killed mount waiting forever.
func TestChildOfAMountDoesNotInheritTheDevice(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	startSharedScan(t, f)
	mountID, err := f.GetPID(f.getMountNode(1))
	require.NoError(t, err)
	var descriptors []string
	childLists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", mountID))
	for _, path := range childLists {
		childIDs, _ := os.ReadFile(path) // The thread may have ended.
		for childID := range strings.FieldsSeq(string(childIDs)) {
			links, _ := filepath.Glob("/proc/" + childID + "/fd/*")
			descriptors = append(descriptors, links...)
		}
	}
	require.NotEmpty(t, descriptors)
	for _, path := range descriptors {
		target, _ := os.Readlink(path) // The descriptor may be closed by now.
		require.NotEqual(t, "/dev/fuse", target)
		require.NotEqual(t, ".pid", filepath.Ext(target))
	}
}

func TestWatchReportsOneOpenOfALongScan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	content, root := strings.Repeat(makeRandomContent(4*mebibyte), 17), filepath.Dir(f.b)
	for index, watchedPath := range []string{root, filepath.Join(root, "1")} {
		name := strconv.Itoa(index)
		saveFile(t, filepath.Join(filepath.Dir(f.a), name), content)
		watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		require.NoError(t, err)
		defer unix.Close(watcher)
		_, err = unix.InotifyAddWatch(watcher, watchedPath, unix.IN_OPEN|unix.IN_CLOSE_NOWRITE)
		require.NoError(t, err)
		file := openFile(t, filepath.Join(root, name), os.O_RDONLY)
		requireSameBytes(t, content, readWholeFile(t, file))
		// The loader starts in the background, and serves only an open file. It skips the second, which has a watch.
		waitUntil(t, "a batch is loaded", func() bool {
			return f.readMetric(t, 1, "vulcan_mount_page_batches_total") > 0
		})
		require.NoError(t, file.Close())
		events := make([]byte, 64*kibibyte)
		length, err := unix.Read(watcher, events)
		require.NoError(t, err)
		var masks []uint32
		for events = events[:length]; len(events) > 0; {
			masks = append(masks, binary.NativeEndian.Uint32(events[4:]))
			events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):]
		}
		require.Equal(t, []uint32{unix.IN_OPEN, unix.IN_CLOSE_NOWRITE}, masks, watchedPath)
	}
}
