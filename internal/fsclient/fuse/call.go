package fuse

import (
	"context"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/mountcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// This file is the daemon's side of the protocol that package mountcall describes.

const (
	// callPollTimeout bounds one ioctl, during which the caller cannot be killed.
	callPollTimeout = 200 * time.Millisecond
	// maxCallsPerUser bounds the running calls of one user. Further ones wait.
	maxCallsPerUser = 4
)

// mountCall is the request that a directory handle carries.
type mountCall struct {
	request []byte
	ctx     context.Context
	cancel  context.CancelFunc
	// finished is closed once response is set.
	finished chan struct{}

	mu struct {
		sync.Mutex
		context   mountcall.Context
		isStarted bool
		// response is the part that the caller has not received yet.
		response []byte
	}
}

// Ioctl serves the two ioctls of package mountcall.
func (fs *fileSystem) Ioctl(
	_ <-chan struct{}, input *fuse.IoctlIn, inputFrame []byte, _ *fuse.IoctlOut, outputFrame []byte,
) fuse.Status {
	isKnown := input.Cmd == mountcall.SubmitIoctl || input.Cmd == mountcall.ReceiveIoctl
	handle := fs.directoryHandles.get(input.Fh)
	if !isKnown || handle == nil || fs.options.CallHandler == nil || len(outputFrame) != mountcall.FrameBytes {
		return fuse.Status(syscall.ENOTTY)
	}
	if input.Cmd == mountcall.SubmitIoctl {
		return fs.submitCall(input, handle, inputFrame, outputFrame)
	}
	call := handle.call.Load()
	if call == nil {
		return fuse.EINVAL
	}
	return fs.receiveResponse(call, outputFrame)
}

func (fs *fileSystem) submitCall(
	input *fuse.IoctlIn, handle *directoryHandle, inputFrame, outputFrame []byte,
) fuse.Status {
	request, err := mountcall.DecodeFrame(inputFrame)
	if err != nil {
		return fuse.EINVAL
	}
	directory := fs.nodes.get(nodeID(input.NodeId))
	caller := fs.getCaller(&input.InHeader).CloneVT()
	if caller.GroupSource == uint32(posix.GroupsCheckedByKernel) {
		// The kernel does not see the files that a call uses.
		caller.GroupSource = uint32(posix.GroupsUnknown)
	}
	call := &mountCall{request: request, finished: make(chan struct{})}
	process := procfs.FindProcess(threadID(input.Pid)) // A former lock holder must change nothing.
	call.ctx, call.cancel = context.WithCancel(procfs.WithThreads(context.Background(), process))
	call.mu.context = mountcall.Context{
		Core: fs.client, Files: fs.files.NewUncachedTable(), Caller: caller, Directory: directory.inode.number,
		MountRoot: fs.nodes.get(fuse.FUSE_ROOT_ID).inode.number,
	}
	if !handle.call.CompareAndSwap(nil, call) {
		return fuse.EBUSY
	}
	mountcall.EncodeFrame(outputFrame, strconv.AppendUint(nil, input.Fh, 10))
	return fuse.OK
}

// markCallWritable serves the setting of mountcall.WritableXattr on directory.
func (fs *fileSystem) markCallWritable(directory *kernelNode, value []byte) fuse.Status {
	handleID, err := strconv.ParseUint(string(value), 10, 64)
	handle := fs.directoryHandles.get(handleID)
	if err != nil || handle == nil || handle.call.Load() == nil {
		return fuse.EINVAL
	}
	call := handle.call.Load()
	call.mu.Lock()
	defer call.mu.Unlock()
	if call.mu.context.Directory != directory.inode.number {
		return fuse.EINVAL
	}
	call.mu.context.IsWritable = true
	return fuse.OK
}

func (fs *fileSystem) receiveResponse(call *mountCall, frame []byte) fuse.Status {
	call.mu.Lock()
	if !call.mu.isStarted {
		call.mu.isStarted = true
		go fs.runCall(call, call.mu.context)
	}
	call.mu.Unlock()
	select {
	case <-call.finished:
	case <-time.After(callPollTimeout):
		return fuse.EAGAIN
	}
	call.mu.Lock()
	defer call.mu.Unlock()
	byteCount := mountcall.EncodeFrame(frame, call.mu.response)
	call.mu.response = call.mu.response[byteCount:]
	return fuse.OK
}

func (fs *fileSystem) runCall(call *mountCall, callContext mountcall.Context) {
	defer close(call.finished)
	stored, _ := fs.callLimits.LoadOrStore(callContext.Caller.Uid, semaphore.NewWeighted(maxCallsPerUser))
	limit := stored.(*semaphore.Weighted)
	if limit.Acquire(call.ctx, 1) != nil {
		return // The caller has closed the directory.
	}
	defer limit.Release(1)
	response := fs.options.CallHandler(call.ctx, callContext, call.request)
	call.mu.Lock()
	defer call.mu.Unlock()
	call.mu.response = response
}

// cancelCall ends the call of the directory handle with handleID, if it has one.
func (fs *fileSystem) cancelCall(handleID uint64) {
	if handle := fs.directoryHandles.get(handleID); handle != nil && handle.call.Load() != nil {
		handle.call.Load().cancel()
	}
}
