package fuse

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	opcodeLookup     = requestloop.OpcodeLookup
	replyHeaderBytes = int(unsafe.Sizeof(fuse.OutHeader{}))
	// maxPlainReplyBytes bounds a reply whose request has no size field. The longest is that of READLINK.
	maxPlainReplyBytes = replyHeaderBytes + unix.PathMax
)

// dispatcher passes the requests of a connection to the file system. go-fuse mounts, decodes requests
// and sends notifications, but package requestloop replaces its Serve.
type dispatcher struct {
	fs       *fileSystem
	protocol *fuse.ProtocolServer
	// helperProtocol serves helperFileSystem.
	helperProtocol *fuse.ProtocolServer
	device         requestloop.Device
	readAhead      *readAheadLimiter
	// activeReads has the ids of the READ requests in progress, which protocol may not know.
	activeReads table[uint64, bool]
	// servingMu is read-locked by each request in progress, and locked permanently by drainRequests.
	servingMu sync.RWMutex
	// wasRemountedWritable is set once a remount has ended Options.ReadOnly.
	wasRemountedWritable atomic.Bool
}

// mountFileSystem mounts fs at mountPoint and answers the kernel's INIT.
func mountFileSystem(fs *stoppableFileSystem, mountPoint string) (*dispatcher, error) {
	if os.Geteuid() == 0 {
		device, err := lifecycle.MountAsRoot(lifecycle.RootOptions{
			Path: mountPoint, Flags: buildMountOptions(fs.options).Options,
			MaxReadBytes: fs.options.limits.requestBytes,
		})
		if err != nil {
			return nil, err
		}
		mountPoint = fmt.Sprint("/dev/fd/", device) // go-fuse adopts that connection.
	}
	return newDispatcher(fs, mountPoint)
}

func newDispatcher(fs *stoppableFileSystem, mountPoint string) (*dispatcher, error) {
	mountOptions := buildMountOptions(fs.options)
	server, err := fuse.NewServer(fs, mountPoint, mountOptions)
	if err != nil {
		return nil, err
	}
	d := &dispatcher{fs: fs.fileSystem, protocol: fuse.NewProtocolServer(fs, mountOptions)}
	d.readAhead = newReadAheadLimiter(fs.options.limits.getReadAheadBytes())
	d.device = requestloop.Device(fs.kernel.device.Fd())
	// A child process that inherited the device would keep the callers of a killed mount waiting.
	syscall.CloseOnExec(int(d.device))
	// The layout of some requests depends on the result of INIT.
	initRequest := getBytes(server.KernelSettings())
	d.helperProtocol = fuse.NewProtocolServer(helperFileSystem{fs.fileSystem}, mountOptions)
	for _, protocol := range []*fuse.ProtocolServer{d.protocol, d.helperProtocol} {
		protocol.HandleRequest([][]byte{initRequest}, [][]byte{make([]byte, maxPlainReplyBytes)})
	}

	fs.requests = requestloop.New(requestloop.Options{
		Queue: requestloop.NewDeviceQueue(d.device), AllocateBuffer: fs.gate.allocateBuffer, Serve: d.serveRequest,
		TryServe: d.serveLeasedLookup, HasIdleCPU: procfs.HasIdleCPU, Logger: fs.options.Logger,
		MinReadBytes: requestHeaderBytes + namespacepb.MaxXattrValueLength,
	})
	return d, nil
}

// serveRequests returns after the unmount.
func (d *dispatcher) serveRequests() {
	// While requests are frequent, a waiting reader keeps its processor until the runtime's monitor thread
	// takes it away. The responses of other nodes must not wait for that (journal/scheduler-overhead.md).
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + requestloop.MaxReaderCount)
	go d.followBudget(d.fs.requests.Context(), memorybudget.ReadBudget)
	d.fs.requests.Run()
	d.fs.kernel.device.Close()
	d.fs.releaseAllHandles()
}

// drainRequests refuses all further requests, and waits for those in progress. The client can then be closed.
func (d *dispatcher) drainRequests() { d.servingMu.Lock() }

func (d *dispatcher) serveRequest(request requestloop.Request) {
	if len(d.fs.predecessors) == 0 || !d.forwardRequest(request) {
		d.serveOwnRequest(request)
	}
}

// recordInterrupt reports whether go-fuse must not get the INTERRUPT request. It would reply EAGAIN, and the kernel
// would repeat the request ahead of all others.
func (d *dispatcher) recordInterrupt(request requestloop.Request) (isComplete bool) {
	requestID := requestloop.GetInput[fuse.InterruptIn](request).Unique
	d.fs.killChecks.recordInterrupt(requestID)
	return d.activeReads.get(requestID)
}

func (d *dispatcher) serveOwnRequest(request requestloop.Request) {
	header := requestloop.GetInput[fuse.InHeader](request)
	if header.Opcode == requestloop.OpcodeInterrupt && d.recordInterrupt(request) {
		return
	}
	if d.servingMu.TryRLock() {
		defer d.servingMu.RUnlock()
	} else if header.Opcode != requestloop.OpcodeInterrupt {
		// The kernel answers the reply to a FORGET with ENOENT.
		d.sendReply(header, encodeReplyHeader(nil, header, statusNotConnected, 0))
		return
	}
	if d.tryLeasedLookup(request, true) {
		return
	}
	protocol := d.protocol
	if d.fs.isHelperRequest(request) {
		protocol = d.helperProtocol
	} else if d.violatesReadOnly(request) {
		d.sendReply(header, encodeReplyHeader(nil, header, fuse.EROFS, 0))
		return
	} else if status := d.fs.getDeferredError(header); !status.Ok() && header.Opcode != opcodeLookup {
		d.sendReply(header, encodeReplyHeader(nil, header, status, 0)) // Lookup may have to defer it again.
		return
	}
	if len(d.fs.predecessors) > 0 && d.offerRequest(request) {
		return
	}
	if header.Opcode == opcodeSyncFS {
		d.sendReply(header, encodeReplyHeader(nil, header, d.fs.syncFileSystem(header), 0))
		return
	}
	isRead := header.Opcode == requestloop.OpcodeRead && protocol == d.protocol
	if isRead {
		d.activeReads.add(header.Unique, true)
		defer d.activeReads.remove(header.Unique)
		input := requestloop.GetInput[fuse.ReadIn](request)
		d.fs.recordReadRequest(input)
		d.fs.attributeLoaderRead(&input.InHeader)
		finish := d.readAhead.admitRead(input, d.fs.requests.EnsureReader)
		if finish == nil {
			d.sendReply(header, encodeReplyHeader(nil, header, fuse.EAGAIN, 0))
			return
		}
		defer finish()
	}
	buffer := bufpool.Get(maxPlainReplyBytes + getReplyPayloadBytes(request))
	defer bufpool.Put(buffer)
	if isRead && !d.fs.options.TraceRequests {
		d.serveRead(requestloop.GetInput[fuse.ReadIn](request), buffer)
	} else if length, status := protocol.HandleRequest([][]byte{request}, [][]byte{buffer}); !status.Ok() {
		d.sendReply(header, encodeReplyHeader(buffer, header, status, 0))
	} else if length > 0 {
		d.sendReply(header, buffer[:length])
	}
}

// getReplyPayloadBytes returns the size field of request, or 0.
func getReplyPayloadBytes(request requestloop.Request) int {
	switch requestloop.GetInput[fuse.InHeader](request).Opcode {
	case requestloop.OpcodeRead, requestloop.OpcodeReadDir:
		return int(requestloop.GetInput[fuse.ReadIn](request).Size)
	case requestloop.OpcodeGetXattr, requestloop.OpcodeListXattr:
		return int(requestloop.GetInput[fuse.GetXAttrIn](request).Size)
	case requestloop.OpcodeIoctl:
		return int(requestloop.GetInput[fuse.IoctlIn](request).OutSize)
	default:
		return 0
	}
}

// serveRead sends bytes straight from the block cache. HandleRequest would copy them.
func (d *dispatcher) serveRead(input *fuse.ReadIn, buffer []byte) {
	var data []byte
	result, status := d.fs.Read(nil, input, buffer[:input.Size])
	if status.Ok() {
		defer result.Done()
		data = result.(*readReply).borrowed.Data
	}
	d.sendReply(&input.InHeader, encodeReplyHeader(buffer[input.Size:], &input.InHeader, status, len(data)), data)
}

// encodeReplyHeader puts a fuse.OutHeader at the start of buffer, and returns that part.
func encodeReplyHeader(buffer []byte, request *fuse.InHeader, status fuse.Status, payloadBytes int) []byte {
	buffer = binary.NativeEndian.AppendUint32(buffer[:0], uint32(replyHeaderBytes+payloadBytes))
	buffer = binary.NativeEndian.AppendUint32(buffer, uint32(-status))
	return binary.NativeEndian.AppendUint64(buffer, request.Unique)
}

func (d *dispatcher) sendReply(request *fuse.InHeader, parts ...[]byte) {
	d.reportReplyError(request, d.device.WriteReply(parts...))
}

func (d *dispatcher) reportReplyError(request *fuse.InHeader, err error) {
	// ENOENT means that the kernel has ended the request, as it does at an unmount.
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		d.fs.options.Logger.Warn("the kernel refused a reply", "opcode", request.Opcode, "error", err)
	}
}
