package fuse

import (
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

// The readers of a node share its pages, which a READ keeps locked. So all of them would wait for the cap of one.

// pageUsers has two users that have opened a node since it last had no handle, or fairqueue.NoUser.
type pageUsers struct{ first, other atomic.Uint32 }

// recordOpener must precede the creation of the handle of an open of n.
func (n *kernelNode) recordOpener(user fairqueue.User) {
	switch {
	case n.users.first.Load() == uint32(user) && n.users.other.Load() == uint32(fairqueue.NoUser):
	case !n.view.HasHandles():
		n.users.first.Store(uint32(user))
		n.users.other.Store(uint32(fairqueue.NoUser))
	case n.users.first.Load() != uint32(user):
		n.users.other.Store(uint32(user))
	}
}

// avoidByteCap makes the READ of pages ctx count towards a user of n who has no cap on bytes, if there is one.
func (fs *fileSystem) avoidByteCap(ctx *requestContext, n *kernelNode) {
	if !fs.client.HasByteCap(ctx) {
		return
	}
	for _, stored := range [...]uint32{n.users.first.Load(), n.users.other.Load()} {
		user := fairqueue.User(stored)
		if user != fairqueue.NoUser && !fs.client.HasByteCap(fairqueue.WithUser(ctx, user)) {
			ctx.user = user
			return
		}
	}
}
