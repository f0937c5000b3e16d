package storage

import (
	"cmp"
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/redirect"
)

const (
	// maxPeerAddressBytes is the length of a full host name with a port.
	maxPeerAddressBytes = 260
	readThroughTimeout  = 10 * time.Second
)

func (node *Node) handleGet(
	ctx context.Context, request *storagepb.GetRequest, _ []byte,
) (*storagepb.GetResponse, []byte, error) {
	startTime := time.Now()
	hash, err := block.HashFromBytes(request.Hash)
	if err != nil {
		return nil, nil, err
	}
	if rpc.GetPeer(ctx).Role != pki.RoleStorage {
		node.throttle.RecordClientCall()
	}
	response := &storagepb.GetResponse{
		Load: uint32(node.activeGetCount.Add(1) - 1), MapVersion: node.getMapVersion(),
		SlowNodes: node.slowNodes.GetBitmap(),
	}
	defer node.activeGetCount.Add(-1)
	part := block.Range{
		Hash: hash, BlockLength: int(request.BlockLength), Offset: int(request.Offset), Length: int(request.Length),
	}
	if response.IsHot = !node.hotBlocks.AdmitRead(part); response.IsHot {
		// A node without the block must not collect its readers.
		_, err := node.store.Lookup(hash)
		if fserr.Is(err, fserr.NotFound) {
			_, err = node.findCoder(ctx, hash)
		}
		return response, nil, err
	}
	payload, err := node.store.Read(ctx, hash, part.Offset, part.Length)
	switch {
	case !fserr.Is(err, fserr.NotFound) || request.IsCopyOnly:
	case request.AcceptsCoded:
		_, err = node.findCoder(ctx, hash)
		response.IsCoded = true
		return response, nil, err
	default:
		payload, err = node.readCodedRange(ctx, part)
	}
	if err != nil {
		return nil, nil, err
	}
	node.metrics.getBytes.Add(uint64(len(payload)))
	node.metrics.getSeconds.Observe(time.Since(startTime).Seconds())
	return response, payload, nil
}

func (node *Node) handleFindSource(
	ctx context.Context, request *storagepb.FindSourceRequest, _ []byte,
) (*storagepb.FindSourceResponse, []byte, error) {
	hash, err := block.HashFromBytes(request.Hash)
	if err = cmp.Or(err, checkAddresses(request.PeerAddress)); err != nil {
		return nil, nil, err
	}
	clusterMap := node.control.GetMap()
	if clusterMap == nil {
		return nil, nil, fserr.New(fserr.Unavailable, "the node has no cluster map yet")
	}
	reader := redirect.Reader{
		Address: request.PeerAddress, HasFailed: request.HasFailed, IsOverdue: request.IsOverdue,
		EvictedAddress: request.EvictedAddress,
	}
	address, isFound := node.hotBlocks.FindSource(ctx, hash, reader, clusterMap)
	if address != "" {
		node.metrics.redirects.Inc()
	}
	return &storagepb.FindSourceResponse{IsFound: isFound, Address: address}, nil, nil
}

func (node *Node) handleReportTransfer(
	_ context.Context, request *storagepb.ReportTransferRequest, _ []byte,
) (*storagepb.ReportTransferResponse, []byte, error) {
	hash, err := block.HashFromBytes(request.Hash)
	if err = cmp.Or(err, checkAddresses(request.PeerAddress, request.SourceAddress)); err != nil {
		return nil, nil, err
	}
	node.hotBlocks.RecordTransfer(hash, request.PeerAddress, request.SourceAddress)
	return &storagepb.ReportTransferResponse{}, nil, nil
}

func checkAddresses(addresses ...string) error {
	for _, address := range addresses {
		if len(address) > maxPeerAddressBytes {
			return fserr.New(fserr.Invalid, "address has %d bytes, expected at most %d",
				len(address), maxPeerAddressBytes)
		}
	}
	return nil
}

// newPeerClient returns the client with which the node reads and checks the copies of other nodes.
func (node *Node) newPeerClient() *blockclient.Client {
	return blockclient.New(blockclient.Options{
		Pool:             node.options.Endpoint.Pool,
		Maps:             node.control,
		Timeout:          readThroughTimeout,
		RefusesRedirects: true,
		Logger:           node.options.Logger,
	})
}

func (node *Node) handleGetCached(
	ctx context.Context, request *storagepb.GetCachedRequest, _ []byte,
) (*storagepb.GetCachedResponse, []byte, error) {
	whole, err := request.GetRange()
	if err != nil {
		return nil, nil, err
	}
	node.throttle.RecordClientCall()
	data, err := node.store.Read(ctx, whole.Hash, 0, 0)
	if err != nil && node.control.GetMap() != nil {
		data = bufpool.Get(whole.Length)
		err = node.readThrough.Read(ctx, blockcache.Request{Range: whole, Destination: data})
	}
	if err != nil {
		bufpool.Put(data)
		return nil, nil, err
	}
	node.metrics.getBytes.Add(uint64(len(data)))
	return &storagepb.GetCachedResponse{}, data, nil
}
