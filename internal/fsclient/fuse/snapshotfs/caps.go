package snapshotfs

import (
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
)

// maxBackgroundRequests is the protocol's maximum, so that read-aheads that wait for a cap delay no other user's.
const maxBackgroundRequests = 1<<16 - 1

func getRequestUser(ctx context.Context) fairqueue.User {
	caller, _ := fuse.FromContext(ctx)
	return fairqueue.NewUser(caller.Uid)
}

// openers counts the opens of a file by user. The zero value is ready.
type openers struct {
	mu         sync.Mutex
	openCounts map[fairqueue.User]int
}

// fileOpen is the handle of one open.
type fileOpen struct {
	openers *openers
	user    fairqueue.User
}

func (o *openers) addOpen(user fairqueue.User) *fileOpen {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.openCounts == nil {
		o.openCounts = make(map[fairqueue.User]int)
	}
	o.openCounts[user]++
	return &fileOpen{o, user}
}

func (h *fileOpen) Release(context.Context) syscall.Errno {
	h.openers.mu.Lock()
	defer h.openers.mu.Unlock()
	if h.openers.openCounts[h.user]--; h.openers.openCounts[h.user] == 0 {
		delete(h.openers.openCounts, h.user)
	}
	return 0
}

func (o *openers) listUsers() []fairqueue.User {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.openCounts))
}

// chooseChargedUser prefers an opener without a cap on bytes to the sender of the READ ctx, because all readers of
// a file wait for the pages that a READ keeps locked.
func (n *storedInode) chooseChargedUser(ctx context.Context) fairqueue.User {
	hasCap := func(user fairqueue.User) bool { return n.system.core.HasByteCap(fairqueue.WithUser(ctx, user)) }
	sender := getRequestUser(ctx)
	if hasCap(sender) {
		for _, user := range n.openers.listUsers() {
			if !hasCap(user) {
				return user
			}
		}
	}
	return sender
}

// admitRead waits until the caps allow the READ ctx, and returns the context for its fetches. An interrupt ends the
// wait, but neither the charge nor the read.
func (n *storedInode) admitRead(ctx context.Context, byteCount int) context.Context {
	user := n.chooseChargedUser(ctx)
	fetchCtx := fairqueue.WithUser(context.Background(), user)
	if n.system.core.WaitForRead(fairqueue.WithUser(ctx, user), byteCount) != nil {
		_ = n.system.core.WaitForRead(limits.WithCredit(fetchCtx), byteCount) // It cannot fail with credit.
	}
	return fetchCtx
}
