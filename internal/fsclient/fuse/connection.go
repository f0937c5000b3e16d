package fuse

import (
	"encoding/binary"
	"os"
	"reflect"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// kernelConnection is a go-fuse server that shows the gate each notification that locks pages.
type kernelConnection struct {
	*fuse.Server
	device *os.File
	fs     *fileSystem
}

// InodeNotify invalidates the attributes of a node, and its pages unless offset is negative.
func (c kernelConnection) InodeNotify(id uint64, offset, length int64) fuse.Status {
	if offset >= 0 {
		defer c.beginNotification(nodeID(id))()
	}
	return c.Server.InodeNotify(id, offset, length)
}

// InodeNotifyStoreCache puts data into the pages of a node.
func (c kernelConnection) InodeNotifyStoreCache(id uint64, offset int64, data []byte) fuse.Status {
	defer c.beginNotification(nodeID(id))()
	return c.Server.InodeNotifyStoreCache(id, offset, data)
}

func (c kernelConnection) beginNotification(id nodeID) (finish func()) {
	pending := &notification{c.fs.nodes.get(id), time.Now()}
	if pending.node != nil { // A node that the kernel has forgotten has no pages.
		c.fs.gate.notifications.add(pending, struct{}{})
	}
	return func() { c.fs.gate.notifications.remove(pending) }
}

// mapUnreadableByte returns one byte of memory whose access faults.
var mapUnreadableByte = sync.OnceValues(func() ([]byte, error) {
	return syscall.Mmap(-1, 0, 1, syscall.PROT_NONE, syscall.MAP_PRIVATE|syscall.MAP_ANONYMOUS)
})

// raiseSize raises the size of a node and changes none of its bytes. Only a store that is not empty raises
// the size, and it does so before it copies its data. This one then fails with EFAULT.
func (c kernelConnection) raiseSize(id uint64, size int64) {
	data, err := mapUnreadableByte()
	if err != nil {
		c.fs.options.Logger.Error("cannot raise the kernel's size of a file", "error", err)
		return
	}
	store := fuse.NotifyStoreOut{Nodeid: id, Offset: uint64(size - 1), Size: 1}
	message := struct {
		Header fuse.OutHeader
		Store  fuse.NotifyStoreOut
	}{fuse.OutHeader{Status: -fuse.NOTIFY_STORE_CACHE}, store}
	message.Header.Length = uint32(binary.Size(message) + len(data))
	encoded, _ := binary.Append(nil, binary.NativeEndian, message) // Its fields have fixed sizes.
	defer c.beginNotification(nodeID(id))()
	// InodeNotifyStoreCache would read data if requests are traced.
	if device, err := c.device.SyscallConn(); err == nil {
		_ = device.Control(func(descriptor uintptr) { _, _ = unix.Writev(int(descriptor), [][]byte{encoded, data}) })
	}
}

// getDeviceFile returns the open /dev/fuse of server, which go-fuse does not export. It panics if an
// upgrade of go-fuse has changed the name or type of that field.
func getDeviceFile(server *fuse.Server) *os.File {
	field := reflect.ValueOf(server).Elem().FieldByName("fuseFD").Elem().FieldByName("file")
	return reflect.NewAt(field.Type().Elem(), field.UnsafePointer()).Interface().(*os.File)
}
