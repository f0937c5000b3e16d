package diskset

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
)

// inventory holds what the node must know about a disk that it cannot open.
type inventory struct {
	path string
	// saveMutex serializes the updates of entries and of the file.
	saveMutex sync.Mutex
	// entries is keyed by data directory. The maps are immutable.
	entries watch.Value[map[string]inventoryEntry]
}

type inventoryEntry struct {
	MountPoint    string `json:"mount_point"`
	CapacityBytes int64  `json:"capacity_bytes"`
}

// loadInventory reads the entries of directories from path, which need not exist.
func loadInventory(path string, directories []string) (*inventory, error) {
	var entries map[string]inventoryEntry
	contents, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(contents, &entries)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the disk inventory %q; if all disks are mounted, delete it: %w", path, err)
	}
	maps.DeleteFunc(entries, func(directory string, _ inventoryEntry) bool {
		return !slices.Contains(directories, directory)
	})
	loaded := &inventory{path: path}
	loaded.entries.Store(entries)
	return loaded, nil
}

func (inventory *inventory) getEntry(directory string) inventoryEntry {
	return inventory.entries.Load()[directory]
}

func (inventory *inventory) saveEntry(directory string, entry inventoryEntry) error {
	inventory.saveMutex.Lock()
	defer inventory.saveMutex.Unlock()
	entries := maps.Collect(maps.All(inventory.entries.Load()))
	entries[directory] = entry
	inventory.entries.Store(entries)
	contents, err := json.MarshalIndent(entries, "", "  ")
	if err != nil || inventory.path == "" {
		return err
	}
	return durablefile.Write(inventory.path, contents, 0o600)
}

// checkMountPoint returns the mount point of directory, which need not exist. It fails
// if the directory has fallen onto the file system beneath its recorded mount point.
func (inventory *inventory) checkMountPoint(directory string) (string, error) {
	ancestor, _, err := statNearestAncestor(vfs.Default, directory)
	if err != nil {
		return "", err
	}
	resolved, mountPoint, err := mountpoint.Find(ancestor)
	if err != nil {
		return "", err
	}
	previous := inventory.getEntry(directory).MountPoint
	if mountpoint.IsUnmounted(previous, resolved, mountPoint) ||
		ancestor != directory && mountpoint.IsUnmounted(previous, directory, mountPoint) {
		return "", fmt.Errorf("the disk of %q is not mounted at %s; mount it or its replacement, "+
			"or delete its entry from %s and restart", directory, previous, inventory.path)
	}
	return mountPoint, nil
}
