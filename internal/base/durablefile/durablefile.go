// Package durablefile replaces a local file atomically, so that the new
// contents survive a power loss.
package durablefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// ErrNameNotDurable means that the file was replaced, but a power loss can undo that.
var ErrNameNotDurable = errors.New("the new file may not survive a power loss")

// Write replaces the file at path with contents.
func Write(path string, contents []byte, permissions fs.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithPermissions(permissions))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It only removes the temporary file of a failed write.
	if _, err := file.Write(contents); err != nil {
		return err
	}
	// renameio syncs the contents, but not the new name.
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncName(path)
}

// SyncName makes the directory entry of path durable, or returns ErrNameNotDurable.
func SyncName(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		defer directory.Close()
		err = directory.Sync()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNameNotDurable, err)
	}
	return nil
}
