package storage

import (
	"cmp"
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/repair"
)

// registrationWait is how long a call waits for the node to register: callers
// can learn of the registration before the node does.
const registrationWait = 500 * time.Millisecond

func (node *Node) registerHandlers() {
	server := node.options.Endpoint.Server
	storagepb.Put.Handle(server, node.handlePut)
	storagepb.Stamp.Handle(server, node.handleStamp)
	storagepb.Get.Handle(server, node.handleGet)
	storagepb.FindSource.Handle(server, node.handleFindSource)
	storagepb.ReportTransfer.Handle(server, node.handleReportTransfer)
	storagepb.GetCached.Handle(server, node.handleGetCached)
	controlpb.GetMetadataRecord.Handle(server, node.metadataRecord.handleGet)
	storagepb.HandleProbes(server)
	linkprobe.ServeProbes(server)
	storagepb.Echo.Handle(server, node.handleEcho)
	storagepb.Check.Handle(server, node.handleCheck)
	storagepb.GetFragment.Handle(server, node.handleGetFragment)
	storagepb.OfferFragments.Handle(server, node.handleOfferFragments)
	storagepb.Purge.Handle(server, node.handlePurge)
	storagepb.ReportCorrupt.Handle(server, node.handleReportCorrupt)
	storagepb.Offer.Handle(server, bindRepairer(node, (*repair.Repairer).HandleOffer))
	storagepb.RequestRepair.Handle(server, bindRepairer(node, (*repair.Repairer).HandleRequestRepair))
}

// bindRepairer adapts a method of the repairer, which exists only after registration.
func bindRepairer[Request, Response any](
	node *Node, method func(*repair.Repairer, context.Context, *Request) (*Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		member, err := node.waitForMembership(ctx)
		if err != nil {
			return nil, err
		}
		return method(member.repairer, ctx, request)
	}
}

func (node *Node) handlePut(
	ctx context.Context, request *storagepb.PutRequest, data []byte,
) (*storagepb.PutResponse, []byte, error) {
	startTime := time.Now()
	hash, err := block.HashFromBytes(request.Hash)
	if err != nil {
		return nil, nil, err
	}
	if request.CloneShareBytes > 0 {
		if err := node.checkSpareSpace(hash, request.CloneShareBytes); err != nil {
			return nil, nil, err
		}
	}
	var stamp ids.Epoch
	err = node.runWrite(ctx, request, []block.Hash{hash}, func() (err error) {
		stamp, err = node.store.Put(hash, data, ids.Epoch(request.Epoch), node.getCacheHint(hash))
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	node.metrics.putBytes.Add(float64(len(data)))
	node.metrics.putSeconds.Observe(time.Since(startTime).Seconds())
	return &storagepb.PutResponse{
		Stamp: uint64(stamp), MapVersion: node.getMapVersion(), SlowNodes: node.slowNodes.GetBitmap(),
	}, nil, nil
}

// getCacheHint keeps one copy of each new block in the cluster's memory: that
// of the first owner, which readers prefer.
func (node *Node) getCacheHint(hash block.Hash) blockstore.CacheHint {
	owners := node.control.GetMap().GetOwners(placement.GetGroup(hash))
	if len(owners) > 0 && owners[0].ID == node.member.Load().registration.NodeID() {
		return blockstore.KeepCached
	}
	return blockstore.BypassCache
}

func (node *Node) handleStamp(ctx context.Context, request *storagepb.StampRequest) (*storagepb.StampResponse, error) {
	hashes, err := storagepb.DecodeBatch(request.Hashes)
	if err != nil {
		return nil, err
	}
	if request.IsStripeOnly {
		return node.stampStripes(ctx, hashes, request)
	}
	var stamped []bool
	err = node.runWrite(ctx, request, hashes, func() error {
		// RaiseStamps refuses the copies that this finds corrupt.
		if _, err := node.checkReplicas(ctx, hashes, true); err != nil {
			return err
		}
		blocks := make([]blockstore.Info, len(hashes))
		for blockIndex, hash := range hashes {
			blocks[blockIndex] = blockstore.Info{Hash: hash, Stamp: ids.Epoch(request.Epoch)}
		}
		if stamped, err = node.store.RaiseStamps(blocks); err == nil {
			node.member.Load().coder.StampStripes(ctx, hashes, ids.Epoch(request.Epoch), stamped)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &storagepb.StampResponse{Stamped: stamped, MapVersion: node.getMapVersion()}, nil
}

// writeRequest is the part that puts with and without bytes share.
type writeRequest interface {
	GetNodeId() uint32
	GetMapVersion() uint64
}

// runWrite calls write and lets it be acknowledged only if the caller's map is
// current for hashes (B3). It checks again afterwards: a map that arrives
// during the write starts a repair pass that may not see the block.
func (node *Node) runWrite(ctx context.Context, request writeRequest, hashes []block.Hash, write func() error) error {
	node.throttle.RecordClientCall()
	member, err := node.waitForMembership(ctx)
	if err != nil {
		return err
	}
	if err := storagepb.CheckNodeID(request.GetNodeId(), member.registration.NodeID()); err != nil {
		return err
	}
	callerVersion := ids.MapVersion(request.GetMapVersion())
	if err := node.checkMapVersion(callerVersion, hashes); err != nil {
		return err
	}
	if err := write(); err != nil {
		node.recordWriteFailure(ctx, err)
		return err
	}
	for _, hash := range hashes {
		member.repairer.ObserveWrite(placement.GetGroup(hash))
	}
	return node.checkMapVersion(callerVersion, hashes)
}

func (node *Node) waitForMembership(ctx context.Context) (*membership, error) {
	if member := node.member.Load(); member != nil {
		return member, nil
	}
	ctx, cancel := context.WithTimeout(ctx, registrationWait)
	defer cancel()
	member, err := node.member.WaitUntil(ctx, func(member *membership) bool { return member != nil })
	if err != nil {
		return nil, fserr.New(fserr.Unavailable, "storage node %q has not registered yet", node.options.Name)
	}
	return member, nil
}

func (node *Node) checkNodeID(ctx context.Context, requested uint32) error {
	member, err := node.waitForMembership(ctx)
	if err != nil {
		return err
	}
	return storagepb.CheckNodeID(requested, member.registration.NodeID())
}

func (node *Node) checkMapVersion(callerVersion ids.MapVersion, hashes []block.Hash) error {
	clusterMap := node.control.GetMap()
	for _, hash := range hashes {
		if group := placement.GetGroup(hash); clusterMap.IsStale(group, callerVersion) {
			return fserr.New(fserr.StaleMap, "placement group %d changed between map versions %d and %d",
				group, callerVersion, clusterMap.Version())
		}
	}
	return nil
}

func (node *Node) getMapVersion() uint64 {
	if clusterMap := node.control.GetMap(); clusterMap != nil {
		return uint64(clusterMap.Version())
	}
	return 0
}

func (node *Node) handleEcho(
	ctx context.Context, request *storagepb.EchoRequest, payload []byte,
) (*storagepb.EchoResponse, []byte, error) {
	if err := node.checkNodeID(ctx, request.NodeId); err != nil {
		return nil, nil, err
	}
	echoed := bufpool.Get(len(payload))
	copy(echoed, payload)
	return &storagepb.EchoResponse{}, echoed, nil
}

func (node *Node) handleCheck(ctx context.Context, request *storagepb.CheckRequest) (*storagepb.CheckResponse, error) {
	hashes, err := storagepb.DecodeBatch(request.Hashes)
	if err != nil {
		return nil, err
	}
	if request.NodeId != 0 {
		if err := node.checkNodeID(ctx, request.NodeId); err != nil {
			return nil, err
		}
	}
	replicas, err := node.checkReplicas(ctx, hashes, request.Verify)
	for index := 0; err == nil && index < len(replicas); index++ {
		err = cmp.Or(ctx.Err(), node.addFragmentMasks(hashes[index], request.Verify, replicas[index]))
	}
	return &storagepb.CheckResponse{Replicas: replicas}, err
}

func (node *Node) handleReportCorrupt(
	ctx context.Context, request *storagepb.ReportCorruptRequest,
) (*storagepb.ReportCorruptResponse, error) {
	hash, err := block.HashFromBytes(request.Hash)
	if err == nil {
		_, err = node.checkReplicas(ctx, []block.Hash{hash}, true)
	}
	return &storagepb.ReportCorruptResponse{}, err
}

// checkReplicas returns the state of each copy, after rereading it if verify is set or it is unverified.
func (node *Node) checkReplicas(ctx context.Context, hashes []block.Hash, verify bool) ([]*storagepb.Replica, error) {
	getInfo := node.store.Lookup
	if verify {
		getInfo = node.store.Verify
	}
	replicas := make([]*storagepb.Replica, len(hashes))
	for blockIndex, hash := range hashes {
		info, err := getInfo(hash)
		if info.IsUnverified {
			info, err = node.store.Verify(hash)
		}
		replica := &storagepb.Replica{Length: uint32(info.Length), Stamp: uint64(info.Stamp)}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case info.Corrupt:
			replica.State = storagepb.ReplicaState_REPLICA_STATE_CORRUPT
		case err == nil:
			replica.State = storagepb.ReplicaState_REPLICA_STATE_PRESENT
		case !fserr.Is(err, fserr.NotFound):
			return nil, err
		}
		replicas[blockIndex] = replica
	}
	return replicas, nil
}
