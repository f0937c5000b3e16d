// Package scope decides what the holder of a scoped certificate may do. Each guard lists the
// requests that it allows, so a new method or mutation is refused until it gets a rule here.
// docs/administrator/scopes.md states what a scope does not protect.
package scope

import (
	"context"
	"fmt"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// BlockGuard is the rpc.ScopeGuard of storage nodes and mounts. Blocks belong to no project:
// knowing a hash is the permission to read the block.
type BlockGuard struct{}

// CheckRequest implements rpc.ScopeGuard.
func (BlockGuard) CheckRequest(_ context.Context, caller pki.Principal, request rpc.Message) error {
	switch request.(type) {
	case *nodepb.PingRequest, *storagepb.ProbeRequest, *storagepb.GetRequest, *storagepb.GetCachedRequest,
		*storagepb.FindSourceRequest, *storagepb.ReportTransferRequest, *storagepb.CheckRequest,
		*storagepb.GetFragmentRequest, *storagepb.ReportCorruptRequest, *controlpb.ProbeLinkRequest:
		return nil
	case *storagepb.PutRequest, *storagepb.StampRequest:
		return checkWritable(caller)
	default:
		return refuseUnknown(caller, request)
	}
}

// FilterResponse implements rpc.ScopeGuard.
func (BlockGuard) FilterResponse(_ context.Context, _ pki.Principal, response rpc.Message) (rpc.Message, error) {
	return response, nil
}

func checkWritable(caller pki.Principal) error {
	if caller.Scope.AllowsWrites() {
		return nil
	}
	message := fmt.Sprintf("the certificate of %q has the scope %s", caller.Name, caller.Scope)
	return &fserr.Error{Kind: fserr.POSIX, Errno: syscall.EROFS, Message: message}
}

func refuseInode(caller pki.Principal, inode uint64) error {
	message := fmt.Sprintf("inode %d is outside the scope %s of %q", inode, caller.Scope, caller.Name)
	return &fserr.Error{Kind: fserr.POSIX, Errno: syscall.EACCES, Message: message}
}

func refuseUnknown(caller pki.Principal, request any) error {
	return fserr.New(fserr.Denied, "the scope %s of %q does not allow %T", caller.Scope, caller.Name, request)
}
