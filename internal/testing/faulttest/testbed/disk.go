package testbed

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	loopDiskSize    = "16G"
	loopDeviceMajor = 7
	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH discards all that is not on the device.
	ext4ShutdownRequest = 0x8004587d
	ext4ShutdownNoFlush = 2

	// flipInterval is the mean distance between flipped bits.
	flipInterval = 128 << 10
)

func (t *Testbed) getImagePath(node Node) string {
	return t.GetDataDirectory(node) + ".image"
}

func (t *Testbed) getCopyPath(node Node) string {
	return t.GetDataDirectory(node) + ".copy"
}

// GetCacheDirectory returns the directory for a mount's disk cache, relative to its configuration file.
func GetCacheDirectory(node Node) string {
	return filepath.Join("..", "data", node.Name)
}

func (t *Testbed) createLoopDisk(node Node) error {
	if err := os.MkdirAll(t.GetDataDirectory(node), 0o700); err != nil {
		return err
	}
	if err := runTool("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", t.getImagePath(node), loopDiskSize); err != nil {
		return err
	}
	if err := t.mountLoopDisk(node); err != nil {
		return err
	}
	return removeContents(t.GetDataDirectory(node))
}

func (t *Testbed) mountLoopDisk(node Node) error {
	return runTool("mount", "-o", "loop,discard,noinit_itable", t.getImagePath(node), t.GetDataDirectory(node))
}

// CutPower kills servers at one instant and discards their unsynced writes.
func (t *Testbed) CutPower(nodes []Node) error {
	t.logger.Info("cut power", "nodes", listNames(nodes))
	if err := t.Pause(nodes); err != nil {
		return err
	}
	if err := errors.Join(forEach(nodes, t.shutDownLoopDisk), t.Kill(nodes)); err != nil {
		return err
	}
	return forEach(nodes, func(node Node) error {
		if err := unix.Unmount(t.GetDataDirectory(node), 0); err != nil {
			return fmt.Errorf("unmount the loop disk: %w", err)
		}
		return t.mountLoopDisk(node)
	})
}

func (t *Testbed) shutDownLoopDisk(node Node) error {
	directory, err := os.Open(t.GetDataDirectory(node))
	if err != nil {
		return err
	}
	defer directory.Close()
	// The request stops a whole file system, so it must never reach one that the testbed did not make.
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(directory.Fd()), &own), unix.Stat(filepath.Dir(directory.Name()), &parent)); err != nil {
		return err
	}
	if unix.Major(own.Dev) != loopDeviceMajor || own.Dev == parent.Dev {
		return fmt.Errorf("%s is not a loop disk of the testbed", directory.Name())
	}
	return unix.IoctlSetPointerInt(int(directory.Fd()), ext4ShutdownRequest, ext4ShutdownNoFlush)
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
	return forEach(nodes, func(node Node) error { return runTool("cp", "-a", t.GetDataDirectory(node), t.getCopyPath(node)) })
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
		return errors.Join(runTool("sync", "--file-system", t.GetDataDirectory(node)), os.RemoveAll(t.getCopyPath(node)))
	})
}

// damageBlockFiles calls damage on a storage node's segments, or on the files of a mount's
// disk cache. The node may be running, so files may vanish.
func (t *Testbed) damageBlockFiles(node Node, damage func(file *os.File, size int64) error) error {
	return filepath.WalkDir(t.GetDataDirectory(node), func(path string, entry fs.DirEntry, err error) error {
		holdsBlocks := err == nil && entry.Type().IsRegular() && (filepath.Ext(path) == ".segment" || t.GetMountPath(node) != "")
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
		for offset := random.Int64N(min(size, flipInterval)); offset < size; offset += 1 + random.Int64N(2*flipInterval) {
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
