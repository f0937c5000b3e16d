package gateway

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/hirochachacha/go-smb2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These cases of TestHandlesOfOneFile write through a handle that has missed a write of another client of the gateway.

// openOnMount opens the file on the gateway's mount, as Samba does.
func (f sharedFile) openOnMount() *os.File {
	file, err := os.OpenFile(filepath.Join(f.server.sharePath, f.name), os.O_RDWR, 0)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { file.Close() })
	return file
}

// openLockedRange locks as Samba does with "posix locking". The SMB client of the tests cannot lock.
func (f sharedFile) openLockedRange(start, length int64) *os.File {
	holder := f.openOnMount()
	require.NoError(f.t, unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLK,
		&unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: length}))
	return holder
}

func requireWrite(t *testing.T, destination io.WriterAt, text string, offset int64) {
	_, err := destination.WriteAt([]byte(text), offset)
	require.NoError(t, err)
}

// splitGroups are the ways to save "AAAACCGG" so that the handles that were open before stay on "AAAA".
var splitGroups = map[string]func(sharedFile) io.WriterAt{
	"lock before the append": func(f sharedFile) io.WriterAt {
		defer f.saveRemotely(os.O_APPEND, "CC")
		return f.openLockedRange(6, 2)
	},
	"lock after the append": func(f sharedFile) io.WriterAt {
		f.saveRemotely(os.O_APPEND, "CC")
		return f.openLockedRange(6, 2)
	},
	"open after the append": func(f sharedFile) io.WriterAt {
		f.saveRemotely(os.O_APPEND, "CC")
		return f.openHandle(os.O_RDWR)
	},
}

// forEachSplit runs check on a new file for each of splitGroups. outdated is on "AAAA", and current on "AAAACCGG".
func (f sharedFile) forEachSplit(check func(t *testing.T, file sharedFile, outdated *smb2.File, current io.WriterAt)) {
	for name, openCurrent := range splitGroups {
		f.t.Run(name, func(t *testing.T) {
			file := sharedFile{t, f.server, f.name + name, f.remotePath + name}
			file.saveRemotely(os.O_CREATE, "AAAA")
			outdated := file.openHandle(os.O_RDWR)
			current := openCurrent(file)
			requireWrite(t, current, "GG", 6)
			require.Equal(t, "AAAACCGG", file.readRemotely())
			buffer := make([]byte, 6) // Samba refuses a read of the locked range.
			count, _ := outdated.ReadAt(buffer, 0)
			require.Equal(t, "AAAA", string(buffer[:count]))
			check(t, file, outdated, current)
		})
	}
}

func checkOutdatedOverwriteFails(_ *testing.T, file sharedFile) {
	file.forEachSplit(func(t *testing.T, file sharedFile, outdated *smb2.File, _ io.WriterAt) {
		file.requireFailedWrite(outdated, "TTTTT", 0)
		require.Equal(t, "AAAACCGG", file.readRemotely())
	})
}

func checkOutdatedTruncationApplies(_ *testing.T, file sharedFile) {
	file.forEachSplit(func(t *testing.T, file sharedFile, outdated *smb2.File, current io.WriterAt) {
		require.NoError(t, outdated.Truncate(0))
		file.writeText(outdated, "TT", 0)
		require.Equal(t, "TT", file.readRemotely())
		_, err := current.WriteAt([]byte("g"), 7)
		require.Error(t, err)
		require.Equal(t, "TT", file.readRemotely())
	})
}

// checkGroupsWriteInOrder has overlapping writes of two groups, between which no other mount saves.
func checkGroupsWriteInOrder(_ *testing.T, file sharedFile) {
	file.forEachSplit(func(t *testing.T, file sharedFile, outdated *smb2.File, current io.WriterAt) {
		file.writeText(outdated, "TTTT", 0)
		require.Equal(t, "TTTTCCGG", file.readRemotely())
		requireWrite(t, current, "g", 0)
		require.Equal(t, "gTTTCCGG", file.readRemotely())
		file.writeText(outdated, "t", 1)
		require.Equal(t, "gtTTCCGG", file.readRemotely())
	})
}

func checkOutdatedLockedOverwriteFails(t *testing.T, file sharedFile) {
	outdated := file.openLockedRange(0, 5)
	file.saveRemotely(os.O_APPEND, "CC")
	file.writeText(file.openHandle(os.O_RDWR), "GG", 6)
	_, err := outdated.WriteAt([]byte("TTTTT"), 0)
	require.ErrorIs(t, err, unix.EIO)
	require.Equal(t, "AAAACCGG", file.readRemotely())
}

// checkEmptyVersionIsTruncated uses the gateway's mount, because Samba can omit a truncation to the present size.
func checkEmptyVersionIsTruncated(t *testing.T, shared sharedFile) {
	for name, saveData := range map[string]func(sharedFile){
		"append":  func(f sharedFile) { f.saveRemotely(os.O_APPEND, "CCCC") },
		"rewrite": func(f sharedFile) { f.saveRemotely(os.O_TRUNC, "CCCC") },
		"append and write of another group": func(f sharedFile) {
			f.saveRemotely(os.O_APPEND, "CC")
			f.writeText(f.openHandle(os.O_RDWR), "GG", 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			file := sharedFile{t, shared.server, shared.name + name, shared.remotePath + name}
			file.saveRemotely(os.O_CREATE, "")
			outdated := file.openOnMount()
			saveData(file)
			require.NoError(t, outdated.Truncate(0))
			require.Empty(t, file.readRemotely())
			requireWrite(t, outdated, "TT", 0)
			require.Equal(t, "TT", file.readRemotely())
		})
	}

	// A truncation that has removed nothing does not permit the replacement of a later save.
	shared.saveRemotely(os.O_TRUNC, "")
	writer := shared.openOnMount()
	require.NoError(t, writer.Truncate(0))
	shared.saveRemotely(os.O_APPEND, "CCCC")
	requireWrite(t, writer, "TT", 4)
	require.Equal(t, "CCCCTT", shared.readRemotely())
}
