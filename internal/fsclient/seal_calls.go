package fsclient

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// censusWait outlasts the default session of a dead client.
const censusWait = 45 * time.Second

// SealCalls implements sealing.Cluster and sealedtree.Source.
type SealCalls struct{ Client *Client }

// GetState returns the whole current state.
func (c SealCalls) GetState(ctx context.Context, inode uint64) (*namespacepb.InodeState, error) {
	state, err := c.Client.Meta.GetState(ctx, ids.Inode(inode))
	return state.InodeState, err
}

// GetDirectoryAttributes uses a lease if there is one.
func (c SealCalls) GetDirectoryAttributes(ctx context.Context, directory uint64) (*namespacepb.Attributes, error) {
	state, err := c.Client.Meta.GetDirectoryPermissions(ctx, ids.Inode(directory))
	return state.GetAttributes(), err
}

// ReadDirectory returns a page of a directory with all its partitions.
func (c SealCalls) ReadDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	page, err := c.Client.Meta.ReadDirectory(ctx, request)
	return page.ReadDirectoryResponse, err
}

// ReadExtents makes the call of that name.
func (c SealCalls) ReadExtents(
	ctx context.Context, request *namespacepb.ReadExtentsRequest,
) (*namespacepb.ReadExtentsResponse, error) {
	return c.Client.Meta.ReadExtents(ctx, request)
}

// ChangeSeal sends the mutation of that name.
func (c SealCalls) ChangeSeal(
	ctx context.Context, caller *namespacepb.Caller, change *namespacepb.ChangeSeal,
) (*namespacepb.InodeState, error) {
	operation := &namespacepb.MutateRequest_ChangeSeal{ChangeSeal: change}
	response, err := c.Client.Meta.Mutate(ctx, &namespacepb.MutateRequest{Caller: caller, Operation: operation})
	return response.GetState(), err
}

// ListOpenWriters maps each file that is open for writing to the name of a client that has it.
func (c SealCalls) ListOpenWriters(ctx context.Context) (map[uint64]string, error) {
	request := &controlpb.ListOpenWritersRequest{WaitNanoseconds: int64(censusWait)}
	response, err := controlclient.Poll(ctx, c.Client.Control, controlpb.ListOpenWriters, request)
	if err != nil {
		return nil, err
	}
	if names := response.UnresponsiveNames; len(names) > 0 {
		return nil, fserr.New(fserr.Unavailable, "the clients %q did not report their open files within %v; "+
			"try again when they respond or their sessions have expired", names, censusWait)
	}
	writers := make(map[uint64]string)
	for _, session := range response.Sessions {
		for _, inode := range session.Inodes {
			writers[inode] = session.Name
		}
	}
	return writers, nil
}

// GetEpoch returns the session's latest epoch.
func (c SealCalls) GetEpoch() ids.Epoch { return c.Client.Session.GetEpoch() }

// PinEpoch pins the session's latest epoch.
func (c SealCalls) PinEpoch() (_ ids.Epoch, release func()) {
	pin := c.Client.Session.Pin()
	return pin.GetEpoch(), pin.Release
}

// PutBlock stores three copies.
func (c SealCalls) PutBlock(ctx context.Context, hash block.Hash, data []byte, epoch ids.Epoch) error {
	return c.Client.Blocks.Put(ctx, hash, data, epoch)
}

// StampBlock raises the stamp of a stored block.
func (c SealCalls) StampBlock(ctx context.Context, hash block.Hash, length int, epoch ids.Epoch) error {
	return c.Client.Blocks.Stamp(ctx, hash, length, epoch)
}

// GetSealManifest makes the call of that name.
func (c SealCalls) GetSealManifest(
	ctx context.Context, request *namespacepb.GetSealManifestRequest,
) (*namespacepb.SealManifest, error) {
	control := c.Client.Control
	shard := control.GetMap().GetShard(ids.Inode(request.Inode).Slot())
	response, err := leaderclient.Call(ctx, control.GetRouter(), shard, namespacepb.GetSealManifest, request)
	return response.GetManifest(), err
}

// ReadBlockRange reads through the block cache.
func (c SealCalls) ReadBlockRange(ctx context.Context, part block.Range) ([]byte, error) {
	data := make([]byte, part.Length)
	return data, c.Client.cache.Read(ctx, blockcache.Request{Range: part, Destination: data})
}
