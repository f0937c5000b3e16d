package multiraft

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// readCheckingFile stops the host when a table is unreadable, and makes the reader's client
// ask another replica. Pebble reports such an error only to that reader.
type readCheckingFile struct {
	vfs.File
	host *Host
}

func (f readCheckingFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if err == nil || errors.Is(err, io.EOF) || !f.host.isRunning.Load() {
		return count, err
	}
	f.host.fail(err)
	return count, errors.Join(fserr.New(fserr.Unavailable, "this replica's database is unreadable"), err)
}
