package coding

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// maxAssemblyBytes bounds the ranges that are being assembled for gets. Each counts as at least minAssemblyBytes.
	maxAssemblyBytes = 128 << 20
	minAssemblyBytes = 256 << 10
	fetchTimeout     = 10 * time.Second
)

// HandleGetFragment serves storagepb.GetFragment. It needs no registration.
func HandleGetFragment(ctx context.Context, store Store, request *storagepb.GetFragmentRequest) ([]byte, error) {
	hash, err := block.HashFromBytes(request.Hash)
	if err != nil {
		return nil, err
	}
	if request.Index >= fragment.Count {
		return nil, fserr.New(fserr.Invalid, "fragment index %d is not below %d", request.Index, fragment.Count)
	}
	return store.ReadFragment(ctx, fragment.MakeKey(hash, int(request.Index)), int(request.Offset),
		int(request.Length), request.WithPrefix)
}

func (coder *Coder) fetchFragment(
	ctx context.Context, node *placement.Node, request *storagepb.GetFragmentRequest,
) (payload []byte, err error) {
	if coder.isSelf(node) {
		return HandleGetFragment(ctx, coder.options.Store, request)
	}
	ctx, cancel := rpc.WithStallTimeout(ctx, fetchTimeout)
	defer cancel()
	_, payload, err = storagepb.GetFragment.Call(ctx, coder.options.Pool, node.Address, request, nil)
	return payload, err
}

// decodeVerifiedHeader is fragment.DecodeHeader with a check of the tree, which repeats the length of the block.
func decodeVerifiedHeader(hash block.Hash, index int, prefix []byte) (fragment.Header, error) {
	header, err := fragment.DecodeHeader(fragment.MakeKey(hash, index), prefix)
	if err == nil {
		err = block.VerifyTree(hash, header.BlockLength, header.Tree)
	}
	return header, err
}

// fetchBlockLength reads the length of a block from the fragment with index on node.
func (coder *Coder) fetchBlockLength(
	ctx context.Context, node *placement.Node, hash block.Hash, index int,
) (int, error) {
	request := &storagepb.GetFragmentRequest{Hash: hash[:], Index: uint32(index), WithPrefix: true}
	prefix, err := coder.fetchFragment(ctx, node, request)
	if err != nil {
		return 0, err
	}
	defer bufpool.Put(prefix)
	header, err := decodeVerifiedHeader(hash, index, prefix)
	return header.BlockLength, err
}

// FindFragment returns the index of one of the node's fragments of hash, or an error of the kind NotFound.
func (coder *Coder) FindFragment(hash block.Hash) (index int, _ error) {
	if fragments, err := coder.options.Store.ListFragments(hash); len(fragments) > 0 {
		return fragments[0].GetFragmentIndex(), nil
	} else if err != nil {
		return 0, err
	}
	return 0, fserr.New(fserr.NotFound, "block %s", hash)
}

// ReadRange is blockstore.Store.Read for a block of which the node has a fragment. part.BlockLength
// may be 0. The result is verified.
func (coder *Coder) ReadRange(ctx context.Context, part block.Range, isForClient bool) ([]byte, error) {
	index, err := coder.FindFragment(part.Hash)
	if err == nil && part.BlockLength == 0 {
		self := coder.getMap().GetStorageNode(coder.options.NodeID)
		part.BlockLength, err = coder.fetchBlockLength(ctx, self, part.Hash, index)
	}
	if err != nil {
		return nil, err
	}
	if part.Length == 0 {
		part.Length = part.BlockLength
	}
	cost := int64(min(max(part.Length, minAssemblyBytes), block.MaxSize))
	if err := coder.assemblyBudget.Acquire(ctx, cost); err != nil {
		return nil, err
	}
	defer coder.assemblyBudget.Release(cost)
	return coder.assembleRange(ctx, part, isForClient)
}
