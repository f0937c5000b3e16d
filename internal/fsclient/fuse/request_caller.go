package fuse

import (
	"context"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ReadRequestCaller returns the credentials behind the go-fuse request of ctx.
func ReadRequestCaller(ctx context.Context) *namespacepb.Caller {
	sender, _ := gofuse.FromContext(ctx)
	return readCaller(threadID(sender.Pid), sender.Uid, sender.Gid, posix.GroupsUnknown)
}
