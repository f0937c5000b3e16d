package testbed

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxDiskRequestBytes is the largest read or write that counts as one operation.
const maxDiskRequestBytes = 1 << 20

// throttledImage serves the image of a loop disk through FUSE, so that it can delay each of the device's
// reads, writes and flushes. Unlike a cgroup limit, that changes nothing outside the sandbox, and also
// covers the journal and the kernel's writeback.
type throttledImage struct {
	fs.Inode
	file *os.File
	// operationNanoseconds is the duration of one operation, or 0 for no limit.
	operationNanoseconds atomic.Int64
	// queueMutex makes the disk serve one throttled operation at a time.
	queueMutex sync.Mutex
}

func (t *Testbed) createThrottledDisk(node Node) error {
	if err := t.formatImage(node); err != nil {
		return err
	}
	file, err := os.OpenFile(t.getImagePath(node), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	const imageName = "image"
	root, image, mountPath := new(fs.Inode), &throttledImage{file: file}, t.getImagePath(node)+".throttled"
	if err := os.Mkdir(mountPath, 0o700); err != nil {
		return err
	}
	// The mount lasts as long as the sandbox.
	_, err = fs.Mount(mountPath, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: maxDiskRequestBytes, DisableXAttrs: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(imageName, root.NewPersistentInode(ctx, image, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return fmt.Errorf("serve the disk image of %s: %w", node.Name, err)
	}
	t.throttledImages = map[string]*throttledImage{node.Name: image}
	return t.mountNewImage(node, filepath.Join(mountPath, imageName))
}

// ThrottleDisk limits the disk of a server to operationsPerSecond reads, writes and flushes, until
// EndFaults. Options.ThrottledRole must have selected node.
func (t *Testbed) ThrottleDisk(node Node, operationsPerSecond int64) error {
	image, found := t.throttledImages[node.Name]
	if !found {
		return fmt.Errorf("%s has no disk that can be throttled", node.Name)
	}
	t.logger.Info("throttle disk", "node", node.Name, "operations_per_second", operationsPerSecond)
	t.diskRepairs.add(func() error {
		image.operationNanoseconds.Store(0)
		return nil
	})
	image.operationNanoseconds.Store(int64(time.Second) / operationsPerSecond)
	return nil
}

func (i *throttledImage) delayOperation() {
	i.queueMutex.Lock()
	defer i.queueMutex.Unlock()
	time.Sleep(time.Duration(i.operationNanoseconds.Load()))
}

// Getattr implements fs.NodeGetattrer.
func (i *throttledImage) Getattr(_ context.Context, _ fs.FileHandle, output *fuse.AttrOut) syscall.Errno {
	info, err := i.file.Stat()
	if err == nil {
		output.Attr = *fuse.ToAttr(info)
	}
	return fs.ToErrno(err)
}

// Open implements fs.NodeOpener. Direct I/O keeps the page cache from merging the device's requests.
func (*throttledImage) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

// Read implements fs.NodeReader.
func (i *throttledImage) Read(
	_ context.Context, _ fs.FileHandle, buffer []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	i.delayOperation()
	return fuse.ReadResultFd(i.file.Fd(), offset, len(buffer)), fs.OK
}

// Write implements fs.NodeWriter.
func (i *throttledImage) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	i.delayOperation()
	byteCount, err := i.file.WriteAt(data, offset)
	return uint32(byteCount), fs.ToErrno(err)
}

// Fsync implements fs.NodeFsyncer. It only takes time, because the image need not survive a crash of the machine.
func (i *throttledImage) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	i.delayOperation()
	return fs.OK
}
