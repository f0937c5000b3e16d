package storage

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/blockcache"
	"github.com/vulcan-fs/vulcan/internal/blockclient"
	"github.com/vulcan-fs/vulcan/internal/bufpool"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/pki"
	"github.com/vulcan-fs/vulcan/internal/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/storage/redirect"
)

const (
	// maxPeerAddressBytes is the length of a full host name with a port.
	maxPeerAddressBytes = 260
	readThroughTimeout  = 10 * time.Second
)

func (node *Node) handleGet(ctx context.Context, request *storagepb.GetRequest, _ []byte) (*storagepb.GetResponse, []byte, error) {
	startTime := time.Now()
	hash, err := block.HashFromBytes(request.Hash)
	if err != nil {
		return nil, nil, err
	}
	if rpc.GetPeer(ctx).Role != pki.RoleStorage {
		node.throttle.RecordClientCall()
	}
	response := &storagepb.GetResponse{Load: uint32(node.activeGetCount.Add(1) - 1), MapVersion: node.getMapVersion()}
	defer node.activeGetCount.Add(-1)
	if response.Redirect, err = node.routeReader(hash, request, startTime); err != nil || response.Redirect != "" {
		return response, nil, err
	}
	payload, err := node.store.Read(hash, int(request.Offset), int(request.Length))
	if err != nil {
		return nil, nil, err
	}
	node.metrics.getBytes.Add(uint64(len(payload)))
	// Only a part of a block comes with a hash tree.
	response.IsHot = request.Length > 0 && len(payload) > int(request.Length) && node.hotBlocks.RecordRangeRead(hash, startTime)
	node.metrics.getSeconds.Observe(time.Since(startTime).Seconds())
	return response, payload, nil
}

// routeReader returns the address to which to redirect a get, or "".
func (node *Node) routeReader(hash block.Hash, request *storagepb.GetRequest, now time.Time) (string, error) {
	clusterMap := node.control.Map()
	if !request.AcceptsRedirect || request.Length < redirect.MinBlockBytes || clusterMap == nil {
		return "", nil
	}
	if len(request.PeerAddress) > maxPeerAddressBytes {
		return "", fserr.New(fserr.Invalid, "peer_address has %d bytes, expected at most %d", len(request.PeerAddress), maxPeerAddressBytes)
	}
	address := node.hotBlocks.Route(hash, request.PeerAddress, clusterMap, now)
	if address == "" || address == node.options.Address {
		return "", nil
	}
	node.metrics.redirects.Inc()
	return address, nil
}

// newReadThroughCache returns the memory cache from which the node serves the
// hot blocks of other nodes. Its copies never count as replicas (B4).
func (node *Node) newReadThroughCache() *blockcache.Cache {
	return blockcache.New(blockclient.New(blockclient.Options{
		Pool:             node.options.Endpoint.Pool,
		Maps:             node.control,
		Timeout:          readThroughTimeout,
		RefusesRedirects: true,
		Logger:           node.options.Logger,
	}), blockcache.Options{})
}

func (node *Node) handleGetCached(ctx context.Context, request *storagepb.GetCachedRequest, _ []byte) (*storagepb.GetCachedResponse, []byte, error) {
	whole, err := request.GetRange()
	if err != nil {
		return nil, nil, err
	}
	node.throttle.RecordClientCall()
	data, err := node.store.Read(whole.Hash, 0, 0)
	if err != nil && node.control.Map() != nil {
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
