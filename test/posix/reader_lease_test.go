package posix

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestReadersOnOtherMounts(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testCopyCallsSeeAppendOnceItIsSaved,
		testSendfileOfCreatorAfterAppend,
		testPromptSaveIsNewerThanOutputOfOldVersion,
		testSaveKeepsWriteTimeWithoutLaterRead,
	)
}

// copyCalls return the bytes of source from offset on, through calls that stop at the kernel's size.
var copyCalls = map[string]func(t *testing.T, source *os.File, offset int64) string{
	"sendfile": func(t *testing.T, source *os.File, offset int64) string {
		destination := openFile(t, t.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
		_, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), &offset, kibibyte)
		require.NoError(t, err)
		return readWholeFile(t, destination)
	},
	"copy_file_range": func(t *testing.T, source *os.File, offset int64) string {
		destination := openFile(t, source.Name()+".copy", os.O_RDWR|os.O_CREATE|os.O_TRUNC)
		defer destination.Close()
		_, err := unix.CopyFileRange(int(source.Fd()), &offset, int(destination.Fd()), nil, kibibyte, 0)
		require.NoError(t, err)
		return readWholeFile(t, destination)
	},
	"splice": func(t *testing.T, source *os.File, offset int64) string {
		pipeReader, pipeWriter, err := os.Pipe()
		require.NoError(t, err)
		defer pipeReader.Close()
		_, err = unix.Splice(int(source.Fd()), &offset, int(pipeWriter.Fd()), nil, kibibyte, 0)
		require.NoError(t, err)
		require.NoError(t, pipeWriter.Close())
		content, err := io.ReadAll(pipeReader)
		require.NoError(t, err)
		return string(content)
	},
}

// From the third append on, the file is contended and has no state lease.
func testCopyCallsSeeAppendOnceItIsSaved(t *testing.T, f fixture) {
	const recordBytes, recordCount, reopenIndex, idleIndex = 700, 12, 6, 9
	for name, copyFrom := range copyCalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := f.getPaths(name)
			saveFile(t, a, "")
			reader := openFile(t, b, os.O_RDONLY)
			for index := range int64(recordCount) {
				switch index {
				case reopenIndex:
					require.NoError(t, reader.Close())
					a, b = b, a
					reader = openFile(t, b, os.O_RDONLY)
				case 0, idleIndex:
					time.Sleep(lease.DefaultDuration * 3 / 2) // The lease expires unless the mount extends it.
				}
				record := makeRandomContent(recordBytes)
				appendToFile(t, a, record)
				requireSameBytes(t, record, copyFrom(t, reader, index*recordBytes))
			}
		})
	}
}

func testSendfileOfCreatorAfterAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	creator := openFile(t, a, os.O_RDWR|os.O_CREATE)
	appendToFile(t, b, "saved")
	copied := copyCalls["sendfile"](t, creator, 0)
	require.Equal(t, "saved", readWholeFile(t, creator))
	if !systemcall.IsKernelAtLeast(6, 5) { // sendfile then uses the path of read, which refreshes the size.
		require.Equal(t, "saved", copied)
		return
	}
	require.Contains(t, []string{"", "saved"}, copied)
	knownbug.ExpectFailure(t, "clients4-2", copied == "", "sendfile missed a saved append")
}

func testPromptSaveIsNewerThanOutputOfOldVersion(t *testing.T, f fixture) {
	for name, c := range map[string]struct {
		oldContent, readerDirectory string
		beforeClose                 func(writer *os.File) error
	}{
		"NewFile":       {"", f.b, nil},
		"Rewrite":       {"old", f.b, nil},
		"SameMount":     {"old", f.a, nil},
		"RecalledLease": {"old", f.b, func(writer *os.File) error { return writer.Chmod(0o600) }},
		"ExpiredLease":  {"old", f.b, func(*os.File) error { time.Sleep(2 * lease.DefaultDuration); return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := f.getPaths(name)
			saveFile(t, a, c.oldContent)
			writer := openFile(t, a, os.O_WRONLY)
			writeString(t, writer, "new")
			statFile(t, writer)
			require.Equal(t, c.oldContent, loadFile(t, c.readerDirectory+"/"+name))
			saveFile(t, b+".output", c.oldContent)
			if c.beforeClose != nil {
				require.NoError(t, c.beforeClose(writer))
			}
			require.NoError(t, writer.Close())
			input, output := statPath(t, b), statPath(t, b+".output")
			require.Greater(t, input.Mtim.Nano(), output.Mtim.Nano())
		})
	}
}

// A workflow manager polls with stat, which must not make a data file newer than its index.
func testSaveKeepsWriteTimeWithoutLaterRead(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeString(t, writer, "content")
	expected := statFile(t, writer).Mtim
	statPath(t, b)
	require.NoError(t, writer.Close())
	require.Equal(t, expected, statPath(t, b).Mtim)

	writer = openFile(t, a, os.O_WRONLY)
	writeString(t, writer, "changed")
	require.NoError(t, unix.Futimes(int(writer.Fd()), []unix.Timeval{{Sec: 5}, {Sec: 7}}))
	require.Equal(t, "content", loadFile(t, b))
	require.NoError(t, writer.Close())
	require.Equal(t, unix.Timespec{Sec: 7}, statPath(t, b).Mtim, "a time that the writer has set survives a read")
}
