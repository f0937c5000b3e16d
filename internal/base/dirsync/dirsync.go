// Package dirsync makes the entries of a directory durable.
package dirsync

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sync makes the completed creates, renames and removals in the directory at path durable.
func Sync(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
