package testbed

import (
	"errors"
	"fmt"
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
	// FIFREEZE blocks all writes to a file system until FITHAW.
	freezeRequest = 0xc0045877
	thawRequest   = 0xc0045878
)

func (t *Testbed) getImagePath(node Node) string {
	return t.GetDataDirectory(node) + ".image"
}

func (t *Testbed) createLoopDisk(node Node) error {
	if err := t.formatImage(node); err != nil {
		return err
	}
	return t.mountNewImage(node, t.getImagePath(node))
}

func (t *Testbed) formatImage(node Node) error {
	if err := os.MkdirAll(t.GetDataDirectory(node), 0o700); err != nil {
		return err
	}
	return runTool("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init=1", t.getImagePath(node), loopDiskSize)
}

// mountNewImage also removes lost+found, so that the data directory is empty.
func (t *Testbed) mountNewImage(node Node, imagePath string) error {
	if err := t.mountImage(node, imagePath); err != nil {
		return err
	}
	return removeContents(t.GetDataDirectory(node))
}

func (t *Testbed) mountImage(node Node, imagePath string) error {
	return runTool("mount", "-o", "loop,discard,noinit_itable", imagePath, t.GetDataDirectory(node))
}

func (t *Testbed) remountLoopDisk(node Node) error {
	if err := unix.Unmount(t.GetDataDirectory(node), 0); err != nil {
		return fmt.Errorf("unmount the loop disk: %w", err)
	}
	return t.mountImage(node, t.getImagePath(node))
}

// withLoopDisk calls use with a descriptor of the root of a node's disk. The faults of this file
// affect a whole file system, so they must never reach one that the testbed did not make.
func (t *Testbed) withLoopDisk(node Node, use func(root int) error) error {
	directory, err := os.Open(t.GetDataDirectory(node))
	if err != nil {
		return err
	}
	defer directory.Close()
	var own, parent unix.Stat_t
	err = errors.Join(unix.Fstat(int(directory.Fd()), &own), unix.Stat(filepath.Dir(directory.Name()), &parent))
	if err != nil {
		return err
	}
	if unix.Major(own.Dev) != loopDeviceMajor || own.Dev == parent.Dev {
		return fmt.Errorf("%s is not a loop disk of the testbed", directory.Name())
	}
	return use(int(directory.Fd()))
}

func (t *Testbed) sendDiskRequest(node Node, request uint, argument int) error {
	return t.withLoopDisk(node, func(root int) error { return unix.IoctlSetPointerInt(root, request, argument) })
}

func (t *Testbed) shutDownLoopDisk(node Node) error {
	return t.sendDiskRequest(node, ext4ShutdownRequest, ext4ShutdownNoFlush)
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
	return forEach(nodes, t.remountLoopDisk)
}

// FailDisks makes every access to the disks of running servers give EIO. The servers may exit.
// EndFaults kills them and mounts the disks again, without their unsynced writes.
func (t *Testbed) FailDisks(nodes []Node) error {
	t.logger.Info("fail disks", "nodes", listNames(nodes))
	t.killed = append(t.killed, nodes...)
	t.diskRepairs.add(func() error { return errors.Join(t.Kill(nodes), forEach(nodes, t.remountLoopDisk)) })
	return forEach(nodes, t.shutDownLoopDisk)
}

// FreezeDisks blocks every write to the disks of running servers, until EndFaults. No signal ends
// a blocked write, so the caller must call EndFaults before it kills those servers or exits.
func (t *Testbed) FreezeDisks(nodes []Node) error {
	t.logger.Info("freeze disks", "nodes", listNames(nodes))
	return forEach(nodes, func(node Node) error {
		t.diskRepairs.add(func() error { return t.sendDiskRequest(node, thawRequest, 0) })
		return t.sendDiskRequest(node, freezeRequest, 0)
	})
}

// FillDisks allocates all but freeBytes of the disks of servers to a file, until EndFaults.
// The file is never written, so it takes no space on the machine's disk.
func (t *Testbed) FillDisks(nodes []Node, freeBytes int64) error {
	t.logger.Info("fill disks", "nodes", listNames(nodes), "free_bytes", freeBytes)
	return forEach(nodes, func(node Node) error {
		return t.withLoopDisk(node, func(root int) error {
			var statistics unix.Statfs_t
			if err := unix.Fstatfs(root, &statistics); err != nil {
				return err
			}
			// The file has no name, so the node cannot see it, and its close frees the space.
			filler, err := unix.Openat(root, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
			if err != nil {
				return err
			}
			t.diskRepairs.add(func() error { return unix.Close(filler) })
			err = unix.Fallocate(filler, 0, 0, max(1, int64(statistics.Bavail)*statistics.Bsize-freeBytes))
			if errors.Is(err, unix.ENOSPC) {
				return nil // The node has used freeBytes since the statfs, and ext4 keeps the partial allocation.
			}
			return err
		})
	})
}
