package gateway

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hirochachacha/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// maxSharedFileBytes exceeds the size of every file of TestHandlesOfOneFile.
const maxSharedFileBytes = 1 << 20

// sharedFile is one file, as SMB clients and another mount reach it.
type sharedFile struct {
	t                *testing.T
	server           *sambaServer
	name, remotePath string
}

// openHandle opens the file on a new connection.
func (f sharedFile) openHandle(flags int) *smb2.File {
	handle, err := f.server.connectShare(f.t).OpenFile(f.name, flags, 0o666)
	require.NoError(f.t, err)
	return handle
}

func (f sharedFile) writeText(handle *smb2.File, text string, offset int64) {
	_, err := handle.WriteAt([]byte(text), offset)
	require.NoError(f.t, err)
}

func (f sharedFile) requireFailedWrite(handle *smb2.File, text string, offset int64) {
	_, err := handle.WriteAt([]byte(text), offset)
	require.ErrorContains(f.t, err, "I/O error")
}

func (f sharedFile) saveRemotely(flags int, text string) {
	file, err := os.OpenFile(f.remotePath, os.O_WRONLY|flags, 0o666)
	require.NoError(f.t, err)
	_, err = file.WriteString(text)
	require.NoError(f.t, errors.Join(err, file.Chmod(0o777), file.Close()))
}

func (f sharedFile) readRemotely() string {
	content, err := os.ReadFile(f.remotePath)
	require.NoError(f.t, err)
	return string(content)
}

func readText(t require.TestingT, handle *smb2.File) string {
	buffer := make([]byte, maxSharedFileBytes)
	count, err := handle.ReadAt(buffer, 0)
	if !errors.Is(err, io.EOF) {
		require.NoError(t, err)
	}
	return string(buffer[:count])
}

func TestHandlesOfOneFile(t *testing.T) {
	t.Parallel()
	_, gatewayPath, readerPath := startCluster(t)
	server := startSamba(t, gatewayPath, getPackagedSettings(t))
	for name, check := range map[string]func(*testing.T, sharedFile){
		"OverlappingEdits":          checkOverlappingEdits,
		"PipelinedWrites":           checkPipelinedWrites,
		"ConcurrentOpensAndWrites":  checkConcurrentOpensAndWrites,
		"ReaderDuringRemoteRewrite": checkReaderDuringRemoteRewrite,
		"ReaderDuringRemoteAppend":  checkReaderDuringRemoteAppend,
		"SendfileAfterGrowth":       checkSendfileAfterGrowth,
		"AttributesAcrossClose":     checkAttributesAcrossClose,
		"WriterDuringRemoteRewrite": checkWriterDuringRemoteRewrite,
		"WritersAroundRemoteSave":   checkWritersAroundRemoteSave,
		"UnusedWriterKeepsVersion":  checkUnusedWriterKeepsItsVersion,
		"LockMovesOnlyItsHandle":    checkLockMovesOnlyItsHandle,
		"UpdateAfterClosedRewrite":  checkUpdateAfterClosedRewrite,
		"RewriteBesideClosedEditor": checkRewriteBesideClosedEditor,
		"MergeMovesOnlyWriters":     checkMergeMovesOnlyWriters,
		"MergeKeepsWritersTogether": checkMergeKeepsWritersTogether,
		"OutdatedOverwriteFails":    checkOutdatedOverwriteFails,
		"OutdatedLockedWriteFails":  checkOutdatedLockedOverwriteFails,
		"OutdatedTruncationApplies": checkOutdatedTruncationApplies,
		"EmptyVersionIsTruncated":   checkEmptyVersionIsTruncated,
		"GroupsWriteInOrder":        checkGroupsWriteInOrder,
	} {
		t.Run(name, func(t *testing.T) {
			file := sharedFile{t, server, name, filepath.Join(readerPath, name)}
			file.saveRemotely(os.O_CREATE, "AAAA")
			check(t, file)
		})
	}
}

// checkOverlappingEdits compares every handle and the other mount with a model after each random edit.
func checkOverlappingEdits(t *testing.T, file sharedFile) {
	const editCount, maxEditBytes = 40, 100_000
	handles := []*smb2.File{file.openHandle(os.O_RDONLY), file.openHandle(os.O_RDWR), file.openHandle(os.O_RDWR)}
	model, random := make([]byte, maxSharedFileBytes), rand.New(rand.NewPCG(1, 1))
	size := copy(model, "AAAA")
	for index := range editCount {
		writer, offset := handles[1+random.IntN(2)], random.IntN(maxEditBytes)
		if random.IntN(4) == 0 {
			require.NoError(t, writer.Truncate(int64(offset)))
			size = offset
			clear(model[size:])
		} else {
			data := generateContent(byte(index), 1+random.IntN(maxEditBytes))
			file.writeText(writer, string(data), int64(offset))
			size = max(size, offset+copy(model[offset:], data))
		}
		require.True(t, file.readRemotely() == string(model[:size]), "the other mount differs after edit %d", index)
		for handleIndex, handle := range handles {
			require.True(t, readText(t, handle) == string(model[:size]),
				"handle %d differs after edit %d", handleIndex, index)
		}
	}
}

// checkConcurrentOpensAndWrites has each writer update a common header and its own records.
func checkConcurrentOpensAndWrites(t *testing.T, file sharedFile) {
	const writerCount, recordCount, recordBytes = 4, 64, 1000
	expected := generateContent(1, (1+recordCount)*recordBytes)
	var writers errgroup.Group
	for writerIndex := range writerCount {
		share := file.server.connectShare(t)
		writers.Go(func() error {
			for record := 1 + writerIndex; record <= recordCount; record += writerCount {
				handle, err := share.OpenFile(file.name, os.O_WRONLY, 0o666)
				if err != nil {
					return err
				}
				_, recordErr := handle.WriteAt(expected[record*recordBytes:][:recordBytes], int64(record*recordBytes))
				_, headerErr := handle.WriteAt(expected[:recordBytes], 0)
				if err := errors.Join(recordErr, headerErr, handle.Close()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	require.True(t, bytes.Equal(expected, []byte(file.readRemotely())), "an acknowledged record is missing")
}

func checkReaderDuringRemoteRewrite(t *testing.T, file sharedFile) {
	reader := file.openHandle(os.O_RDONLY)
	file.saveRemotely(os.O_TRUNC, "CCCCCC")
	require.Equal(t, "CCCCCC", readText(t, file.openHandle(os.O_RDONLY)))
	file.writeText(file.openHandle(os.O_WRONLY), "G", 0)
	require.Equal(t, "GCCCCC", file.readRemotely())
	require.Equal(t, "AAAA", readText(t, reader))
}

func checkReaderDuringRemoteAppend(t *testing.T, file sharedFile) {
	reader := file.openHandle(os.O_RDONLY)
	require.Equal(t, "AAAA", readText(t, reader))
	file.saveRemotely(os.O_APPEND, "CC")
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.Equal(attempt, "AAAACC", readText(attempt, reader))
	}, startTimeout, pollInterval)
}

// checkSendfileAfterGrowth reads as Samba does with "use sendfile", which stops at the kernel's size.
func checkSendfileAfterGrowth(t *testing.T, file sharedFile) {
	source, err := os.Open(filepath.Join(file.server.sharePath, file.name))
	require.NoError(t, err)
	defer source.Close()
	destination, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	require.NoError(t, err)
	defer destination.Close()
	requireSentBytes := func(t require.TestingT, expectedCount int) {
		count, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), new(int64), maxSharedFileBytes)
		require.NoError(t, err)
		require.Equal(t, expectedCount, count)
	}
	requireSentBytes(t, 4)
	file.saveRemotely(os.O_APPEND, "CC")
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { requireSentBytes(attempt, 6) },
		startTimeout, pollInterval)
	file.writeText(file.openHandle(os.O_WRONLY), "GGGG", 4)
	requireSentBytes(t, 8)
}

// checkAttributesAcrossClose makes the comparison on which Samba's durable reconnect depends.
func checkAttributesAcrossClose(t *testing.T, file sharedFile) {
	path := filepath.Join(file.server.sharePath, file.name)
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	_, err = writer.WriteAt([]byte("GG"), 100_000)
	var before, after unix.Stat_t
	require.NoError(t, errors.Join(err, writer.Sync(), unix.Fstat(int(writer.Fd()), &before), writer.Close()))
	require.NoError(t, unix.Stat(path, &after))
	require.Equal(t, before, after)
}

// checkWriterDuringRemoteRewrite expects that the later of the two writers wins as a whole.
func checkWriterDuringRemoteRewrite(t *testing.T, file sharedFile) {
	writer := file.openHandle(os.O_WRONLY)
	file.writeText(writer, "GG", 0)
	file.saveRemotely(os.O_TRUNC, "CCCCCC")
	require.Equal(t, "CCCCCC", readText(t, file.openHandle(os.O_RDONLY)))
	file.writeText(writer, "GG", 2)
	require.Equal(t, "GGGG", file.readRemotely())
}

// checkWritersAroundRemoteSave expects that each group of handles has its own version, and undoes no remote save.
func checkWritersAroundRemoteSave(t *testing.T, file sharedFile) {
	earlierWriter := file.openHandle(os.O_RDWR)
	file.writeText(earlierWriter, "G", 0)
	file.saveRemotely(os.O_TRUNC, "CCCCCC")
	laterWriter := file.openHandle(os.O_RDWR)
	file.writeText(file.openHandle(os.O_WRONLY), "TT", 3)
	require.Equal(t, "CCCTTC", readText(t, laterWriter))
	require.Equal(t, "GAAA", readText(t, earlierWriter))
	file.requireFailedWrite(earlierWriter, "G", 2)
	require.Equal(t, "CCCTTC", file.readRemotely())
	file.writeText(laterWriter, "T", 5)
	require.Equal(t, "CCCTTT", file.readRemotely())
}

// checkUnusedWriterKeepsItsVersion appends as an SMB client does, at the size that its open has returned.
func checkUnusedWriterKeepsItsVersion(t *testing.T, file sharedFile) {
	earlierWriter := file.openHandle(os.O_RDWR)
	file.saveRemotely(os.O_TRUNC, "CCCCCC")
	laterWriter := file.openHandle(os.O_RDWR)
	file.requireFailedWrite(earlierWriter, "G", 4)
	require.Equal(t, "CCCCCC", file.readRemotely())
	file.writeText(laterWriter, "TTT", 1)
	require.Equal(t, "CTTTCC", file.readRemotely())
	require.Equal(t, "AAAAG", readText(t, earlierWriter))
}

// checkLockMovesOnlyItsHandle locks as Samba does with "posix locking".
func checkLockMovesOnlyItsHandle(t *testing.T, file sharedFile) {
	reader := file.openHandle(os.O_RDONLY)
	holder, err := os.OpenFile(filepath.Join(file.server.sharePath, file.name), os.O_RDWR, 0)
	require.NoError(t, err)
	file.saveRemotely(os.O_TRUNC, "CCCCCC")
	require.NoError(t, unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	_, err = holder.WriteAt([]byte("TGT"), 1)
	require.NoError(t, errors.Join(err, holder.Close()))
	require.Equal(t, "AAAA", readText(t, reader))
	require.Equal(t, "CTGTCC", file.readRemotely())
}

// checkUpdateAfterClosedRewrite has idle handles that keep the working copy of a finished upload.
func checkUpdateAfterClosedRewrite(t *testing.T, file sharedFile) {
	for _, uploadFlags := range []int{os.O_WRONLY | os.O_TRUNC, os.O_WRONLY} {
		file.saveRemotely(os.O_TRUNC, "AAAA")
		file.openHandle(os.O_RDONLY)
		file.openHandle(os.O_RDWR)
		upload := file.openHandle(uploadFlags)
		file.writeText(upload, "UUUU", 0)
		require.NoError(t, upload.Close())
		updater := file.openHandle(os.O_RDWR)
		file.saveRemotely(os.O_TRUNC, "CCCCCC")
		file.requireFailedWrite(updater, "G", 1)
		require.Equal(t, "CCCCCC", file.readRemotely())
	}
}

// checkRewriteBesideClosedEditor expects that the close of an earlier editor does not end a later rewrite.
func checkRewriteBesideClosedEditor(t *testing.T, file sharedFile) {
	editor := file.openHandle(os.O_RDWR)
	file.writeText(editor, "G", 1)
	upload := file.openHandle(os.O_WRONLY | os.O_TRUNC)
	file.writeText(upload, "UU", 0)
	require.NoError(t, editor.Close())
	file.saveRemotely(os.O_TRUNC, "CCCCCC")
	file.writeText(upload, "V", 2)
	require.Equal(t, "UUV", file.readRemotely())
}

// checkMergeMovesOnlyWriters merges a fill of a hole, and an update of other bytes than the other mount's.
func checkMergeMovesOnlyWriters(t *testing.T, file sharedFile) {
	for _, original := range []string{"\x00\x00\x00", "AAA"} {
		file.saveRemotely(os.O_TRUNC, strings.Trim(original, "\x00"))
		require.NoError(t, os.Truncate(file.remotePath, int64(len(original))))
		reader, writableReader := file.openHandle(os.O_RDONLY), file.openHandle(os.O_RDWR)
		writer := file.openHandle(os.O_RDWR)
		file.saveRemotely(0, "C")
		file.writeText(writer, "G", 1)
		require.Equal(t, "CG"+original[2:], file.readRemotely())
		require.Equal(t, "CG"+original[2:], readText(t, writer))
		require.Equal(t, original, readText(t, reader))
		text := readText(t, writableReader)
		require.Contains(t, []string{original, "CG" + original[2:]}, text)
		knownbug.ExpectFailure(t, "kernels-10", text != original, "a writable handle got the other mount's bytes")
	}
}

// checkMergeKeepsWritersTogether has a handle whose first write follows the merge, and covers the previous version.
func checkMergeKeepsWritersTogether(t *testing.T, file sharedFile) {
	first, second := file.openHandle(os.O_RDWR), file.openHandle(os.O_RDWR)
	file.saveRemotely(os.O_APPEND, "CC")
	file.writeText(first, "GGG", 6)
	require.Equal(t, "AAAACCGGG", readText(t, second))
	file.writeText(second, "TTTTT", 0)
	file.writeText(second, "T", 8)
	require.Equal(t, "TTTTTCGGT", file.readRemotely())
	require.Equal(t, "TTTTTCGGT", readText(t, first))
}
