package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// flipInterval is the mean distance between flipped bits.
const flipInterval = 128 << 10

func (t *Testbed) getCopyPath(node Node) string {
	return t.GetDataDirectory(node) + ".copy"
}

// GetCacheDirectory returns the directory for a mount's disk cache, relative to its configuration file.
func GetCacheDirectory(node Node) string {
	return filepath.Join("..", "data", node.Name)
}

func removeContents(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// EraseDisks empties the data directories of stopped nodes.
func (t *Testbed) EraseDisks(nodes []Node) error {
	t.logger.Info("erase disks", "nodes", listNames(nodes))
	return forEach(nodes, func(node Node) error { return removeContents(t.GetDataDirectory(node)) })
}

// CopyDisks saves the data directories of stopped nodes for RestoreDisks.
func (t *Testbed) CopyDisks(nodes []Node) error {
	t.logger.Info("copy disks", "nodes", listNames(nodes))
	return forEach(nodes, func(node Node) error {
		return runTool("cp", "-a", t.GetDataDirectory(node), t.getCopyPath(node))
	})
}

// RestoreDisks replaces the data of stopped nodes with what CopyDisks saved.
func (t *Testbed) RestoreDisks(nodes []Node) error {
	t.logger.Info("restore old disks", "nodes", listNames(nodes))
	return forEach(nodes, func(node Node) error {
		if err := removeContents(t.GetDataDirectory(node)); err != nil {
			return err
		}
		if err := runTool("cp", "-a", t.getCopyPath(node)+"/.", t.GetDataDirectory(node)); err != nil {
			return err
		}
		return errors.Join(runTool("sync", "--file-system", t.GetDataDirectory(node)),
			os.RemoveAll(t.getCopyPath(node)))
	})
}

// damageBlockFiles calls damage on a storage node's segments, or on the files of a mount's
// disk cache. The node may be running, so files may vanish.
func (t *Testbed) damageBlockFiles(node Node, damage func(file *os.File, size int64) error) error {
	return filepath.WalkDir(t.GetDataDirectory(node), func(path string, entry fs.DirEntry, err error) error {
		holdsBlocks := err == nil && entry.Type().IsRegular() &&
			(filepath.Ext(path) == ".segment" || t.GetMountPath(node) != "")
		if holdsBlocks {
			err = damageFile(path, damage)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func damageFile(path string, damage func(file *os.File, size int64) error) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil || status.Size() == 0 {
		return err
	}
	return damage(file, status.Size())
}

// FlipBits flips random bits throughout the block data of storage nodes or mounts.
func (t *Testbed) FlipBits(nodes []Node, random *rand.Rand) error {
	t.logger.Info("flip bits", "nodes", listNames(nodes))
	flip := func(file *os.File, size int64) error {
		for offset := random.Int64N(min(size, flipInterval)); offset < size; offset += 1 +
			random.Int64N(2*flipInterval) {
			var data [1]byte
			if length, _ := file.ReadAt(data[:], offset); length == 0 {
				return nil // The node has truncated the file.
			}
			data[0] ^= 1 << random.IntN(8)
			if _, err := file.WriteAt(data[:], offset); err != nil {
				return err
			}
		}
		return nil
	}
	return forEach(nodes, func(node Node) error { return t.damageBlockFiles(node, flip) })
}

// TruncateFiles cuts each file of block data of storage nodes or mounts at a random offset.
func (t *Testbed) TruncateFiles(nodes []Node, random *rand.Rand) error {
	t.logger.Info("truncate block files", "nodes", listNames(nodes))
	truncate := func(file *os.File, size int64) error { return file.Truncate(random.Int64N(size)) }
	return forEach(nodes, func(node Node) error { return t.damageBlockFiles(node, truncate) })
}

// TruncateRaftLogs cuts each log segment of stopped metadata nodes at a random offset in the first
// half of its records, so that records are lost which the node has synced.
func (t *Testbed) TruncateRaftLogs(nodes []Node, random *rand.Rand) error {
	t.logger.Info("truncate Raft logs", "nodes", listNames(nodes))
	return forEach(nodes, func(node Node) error {
		pattern := filepath.Join(t.GetDataDirectory(node), "raft", "segment-*.log")
		paths, err := filepath.Glob(pattern)
		if len(paths) == 0 {
			return fmt.Errorf("no file matches %s", pattern)
		}
		for _, path := range paths {
			content, readErr := os.ReadFile(path)
			usedLength := int64(len(bytes.TrimRight(content, "\x00"))) // A segment is preallocated.
			err = errors.Join(err, readErr, os.Truncate(path, random.Int64N(usedLength/2+1)))
		}
		return err
	})
}
