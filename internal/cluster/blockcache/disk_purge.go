package blockcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
)

// erasureFileName is the file in the root that has the erasureID of the last purge.
const erasureFileName = "erasure-id"

// ErrDiskUnlocked means that another process has the cache's directory, or that the Disk is closed.
var ErrDiskUnlocked = errors.New("this process does not have the lock of the disk cache")

// Purge durably removes all blocks, unless erasureID is that of the last purge or 0. It removes all because
// the hashes of dropped versions are unknown. Calls must not overlap.
func (d *Disk) Purge(erasureID uint64) error {
	if !d.isLocked.Load() {
		return ErrDiskUnlocked
	}
	path, expected := filepath.Join(d.root.Name(), erasureFileName), fmt.Sprintf("%016x\n", erasureID)
	if stored, _ := os.ReadFile(path); erasureID == 0 || string(stored) == expected {
		return nil
	}
	d.mu.Lock()
	d.purgeCount.Add(1)
	clear(d.mu.entries)
	d.mu.recency.Init()
	d.mu.cachedBytes = 0
	d.mu.Unlock()
	// A block that is cached during the walk may be removed too, and is then a miss.
	err := filepath.WalkDir(d.root.Name(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.RemoveAll(path)
	})
	if err != nil {
		return err
	}
	root, err := os.Open(d.root.Name())
	if err != nil {
		return err
	}
	if err := errors.Join(unix.Syncfs(int(root.Fd())), root.Close()); err != nil {
		return err
	}
	return durablefile.Write(path, []byte(expected), 0o600)
}
