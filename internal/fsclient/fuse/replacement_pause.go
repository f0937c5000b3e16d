package fuse

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
)

// rename and link give EXDEV if a successor attaches between their two path walks. So a predecessor first holds each
// busy thread at a request that is not part of such a walk. Only a call that an idle thread begins at that instant
// can still fail.

const (
	// pauseQuietPeriod is the time without a request of such a walk after which none is assumed to be in progress.
	pauseQuietPeriod = 100 * time.Millisecond
	// pauseTimeout bounds the pause, because the successor may need a lock that a held thread has.
	pauseTimeout = 2 * time.Second
)

// requestPause holds requests until ctx ends.
type requestPause struct {
	ctx    context.Context
	cancel context.CancelFunc
	// walks receives a value at each request of a rename or link that continues.
	walks chan struct{}
}

// pauseRequests returns once a successor can attach. resumeRequests must follow.
func (fs *fileSystem) pauseRequests() {
	pause := &requestPause{walks: make(chan struct{}, 1)}
	pause.ctx, pause.cancel = context.WithTimeout(context.Background(), pauseTimeout)
	fs.pause.Store(pause)
	for deadline := time.After(pauseTimeout / 2); ; {
		select {
		case <-pause.walks:
			continue
		case <-time.After(pauseQuietPeriod):
		case <-deadline:
		}
		return
	}
}

func (fs *fileSystem) resumeRequests() { fs.pause.Swap(nil).cancel() }

// waitDuringPause precedes each request. It passes those of the root, whose lock mount(2) needs.
func (fs *fileSystem) waitDuringPause(header *fuse.InHeader) {
	pause := fs.pause.Load()
	if pause == nil || header.Pid == 0 {
		return
	}
	fs.requests.EnsureReader()
	switch header.Opcode {
	case requestloop.OpcodeRename, requestloop.OpcodeRename2, requestloop.OpcodeLink:
	default:
		if call := systemcall.Wait(int(header.Pid)); call.MayRename() || call.MayLink() {
			select {
			case pause.walks <- struct{}{}:
			default:
			}
			return
		}
	}
	if header.NodeId != fuse.FUSE_ROOT_ID {
		<-pause.ctx.Done()
	}
}
