package metaclient

import (
	"context"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Programs see ACLs as extended attributes, but the shards keep them in Attributes, so that a permission
// check needs no further call. This file converts between the two representations.

// GetXattr returns the value of an extended attribute, or ENODATA.
func (c *Client) GetXattr(
	ctx context.Context, caller *namespacepb.Caller, inode ids.Inode, name string,
) ([]byte, error) {
	if !posix.IsACLXattr(name) {
		request := &namespacepb.GetXattrRequest{Inode: uint64(inode), Name: []byte(name), Caller: caller}
		response, err := callShard(ctx, c, inode, namespacepb.GetXattr, request)
		return response.GetValue(), err
	}
	state, err := c.GetState(ctx, inode)
	if err != nil {
		return nil, err
	}
	if value := state.Attributes.GetACLXattr(name); len(value) > 0 {
		return value, nil
	}
	return nil, fserr.FromErrno(syscall.ENODATA)
}

// ListXattrs returns the names of the extended attributes of inode.
func (c *Client) ListXattrs(ctx context.Context, inode ids.Inode) ([][]byte, error) {
	request := &namespacepb.ListXattrsRequest{Inode: uint64(inode)}
	response, err := callShard(ctx, c, inode, namespacepb.ListXattrs, request)
	return response.GetNames(), err
}

// SetXattr sets or removes an extended attribute. As on Linux, an ACL ignores
// MustCreate and MustExist, and removing an absent one succeeds.
func (c *Client) SetXattr(ctx context.Context, caller *namespacepb.Caller, set *namespacepb.SetXattr) (Result, error) {
	inode, acl := ids.Inode(set.Inode), &namespacepb.ACLChange{Value: set.Value}
	switch string(set.Name) {
	case posix.AccessACLXattr:
		return c.SetAttributes(ctx, caller, inode, &namespacepb.AttributeChanges{AccessAcl: acl})
	case posix.DefaultACLXattr:
		return c.SetAttributes(ctx, caller, inode, &namespacepb.AttributeChanges{DefaultAcl: acl})
	}
	operation := &namespacepb.MutateRequest_SetXattr{SetXattr: set}
	return c.mutate(ctx, &namespacepb.MutateRequest{Caller: caller, Operation: operation})
}
