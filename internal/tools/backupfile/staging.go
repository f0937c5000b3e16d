package backupfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
)

// temporaryPrefix begins the name of a file that is being written. Its writer holds an flock on it.
const temporaryPrefix = ".vulcan-incomplete-backup-"

// WriteFile replaces the file at path with the output of write, which must sync it, unless write fails.
// It first removes the temporary files that killed commands have left in that directory.
func WriteFile(path string, write func(*os.File) error) error {
	directory := filepath.Dir(path)
	removeAbandonedFiles(directory)
	file, err := os.CreateTemp(directory, temporaryPrefix)
	if err != nil {
		return err
	}
	defer file.Close()
	_ = lockFile(file) // A file system without locks refuses those of removeAbandonedFiles too.
	if err = write(file); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return durablefile.SyncName(path)
}

func lockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// removeAbandonedFiles ignores errors, because another user's file must not prevent a backup.
func removeAbandonedFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), temporaryPrefix) || !entry.Type().IsRegular() {
			continue
		}
		if file, err := os.OpenFile(filepath.Join(directory, entry.Name()), os.O_RDWR, 0); err == nil {
			if lockFile(file) == nil {
				_ = os.Remove(file.Name())
			}
			file.Close()
		}
	}
}
