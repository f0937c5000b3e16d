package fuse

import (
	"encoding/binary"
	"reflect"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// kernelConnection is a go-fuse server that shows the gate each notification that locks pages.
type kernelConnection struct {
	*fuse.Server
	fs *fileSystem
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

// raiseSize stores zero bytes at size, which raises the size of a node and touches no page. go-fuse
// would drop an empty store. The only error is that the kernel has evicted the node.
func (c kernelConnection) raiseSize(id uint64, size int64) {
	message := struct {
		Header fuse.OutHeader
		Store  fuse.NotifyStoreOut
	}{fuse.OutHeader{Status: -fuse.NOTIFY_STORE_CACHE}, fuse.NotifyStoreOut{Nodeid: id, Offset: uint64(size)}}
	message.Header.Length = uint32(binary.Size(message))
	encoded, _ := binary.Append(nil, binary.NativeEndian, message) // Its fields have fixed sizes.
	writeMessage := *getServerField[func([][]byte) (int, syscall.Errno)](c.Server, "writev")
	_, _ = writeMessage([][]byte{encoded})
}

// getServerField returns an unexported field of server. It panics if an upgrade of go-fuse has changed
// the field's name or type.
func getServerField[Field any](server *fuse.Server, name string) *Field {
	field := reflect.ValueOf(server).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*Field)
}
