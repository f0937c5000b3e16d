package fuse

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
)

// beginPathRequest is beginRequest for a request that may be part of a path walk.
func (fs *fileSystem) beginPathRequest(header *fuse.InHeader) (*requestContext, *kernelNode, error) {
	ctx, n := fs.beginRequest(header)
	switch header.Opcode {
	case opcodeLookup, requestloop.OpcodeUnlink, requestloop.OpcodeRmdir, requestloop.OpcodeRename,
		requestloop.OpcodeRename2: // Lookup checks the path to a name.
	default:
		fs.moves.finishWalk(ctx.thread)
		if _, err := fs.checkParentComponents(ctx, ""); err != nil {
			return ctx, n, err
		}
	}
	switch header.Opcode {
	case requestloop.OpcodeUnlink, requestloop.OpcodeRmdir, requestloop.OpcodeRename, requestloop.OpcodeRename2,
		requestloop.OpcodeSetXattr, requestloop.OpcodeRemoveXattr, requestloop.OpcodeAccess:
		return ctx, n, fs.checkCachedPathOnce(ctx, n, attributeChange{})
	}
	return ctx, n, nil
}
