package fuse

import (
	"context"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func toLock(input *fuse.LkIn) *namespacepb.Lock {
	lock := &namespacepb.Lock{
		Owner: input.Owner, Type: namespacepb.LockType_LOCK_TYPE_UNLOCK,
		Start: input.Lk.Start, End: input.Lk.End, Pid: input.Lk.Pid,
	}
	if input.LkFlags&fuse.LK_FLOCK != 0 {
		lock.Class = namespacepb.LockClass_LOCK_CLASS_FLOCK
	}
	switch input.Lk.Typ {
	case syscall.F_RDLCK:
		lock.Type = namespacepb.LockType_LOCK_TYPE_SHARED
	case syscall.F_WRLCK:
		lock.Type = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	}
	return lock
}

// GetLk serves F_GETLK.
func (fs *fileSystem) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	ctx, n := fs.beginRequest(&input.InHeader)
	defer ctx.finish()
	conflict, err := n.inode.file.GetConflictingLock(ctx, toLock(input))
	switch {
	case err != nil:
		return fs.toStatus(err)
	case conflict == nil:
		out.Lk.Typ = syscall.F_UNLCK
	case conflict.Type == namespacepb.LockType_LOCK_TYPE_SHARED:
		out.Lk = fuse.FileLock{Typ: syscall.F_RDLCK, Start: conflict.Start, End: conflict.End, Pid: conflict.Pid}
	default:
		out.Lk = fuse.FileLock{Typ: syscall.F_WRLCK, Start: conflict.Start, End: conflict.End, Pid: conflict.Pid}
	}
	return fuse.OK
}

// SetLk serves F_SETLK, and flock with LOCK_NB.
func (fs *fileSystem) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	ctx, _ := fs.beginRequest(&input.InHeader)
	defer ctx.finish()
	return fs.toStatus(fs.setLock(ctx, input, nil))
}

// SetLkw serves the blocking lock calls, which a signal or the end of the connection interrupts.
func (fs *fileSystem) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	ctx, _ := fs.beginRequest(&input.InHeader)
	defer ctx.finish()
	return fs.toStatus(fs.setLock(ctx, input, func() (context.Context, context.CancelFunc) {
		waitCtx, cancel := context.WithCancel(&fuse.Context{Cancel: interrupt})
		stop := context.AfterFunc(fs.requests.Context(), cancel)
		return waitCtx, func() {
			stop()
			cancel()
		}
	}))
}

func (fs *fileSystem) setLock(
	ctx context.Context, input *fuse.LkIn, beginWait func() (context.Context, context.CancelFunc),
) error {
	request := openfile.LockRequest{Lock: toLock(input), Thread: threadID(input.Pid), BeginWait: beginWait}
	request.IsDescriptionLock = sync.OnceValue(func() bool {
		return systemcall.Wait(int(request.Thread)).SetsDescriptionLock()
	})
	request.IsMountStopping = fs.isStopping.Load()
	h := fs.fileHandles.get(input.Fh)
	return h.SetLock(ctx, request)
}
