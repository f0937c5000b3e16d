package blockstore

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unreadableSectorFS calls onDamage when the read of a table gives EIO. Pebble reports only a wrong
// checksum as damage, and would fail the same read indefinitely.
type unreadableSectorFS struct {
	vfs.FS
	onDamage func()
}

func (wrapper unreadableSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := wrapper.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return unreadableSectorFile{file, wrapper.onDamage}, nil
}

func (wrapper unreadableSectorFS) Unwrap() vfs.FS { return wrapper.FS }

type unreadableSectorFile struct {
	vfs.File
	onDamage func()
}

func (file unreadableSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := file.File.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) {
		file.onDamage()
	}
	return count, err
}
