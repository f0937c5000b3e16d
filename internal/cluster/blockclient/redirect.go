package blockclient

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// sourceTimeout bounds a call to a source or an owner that answers probes. It
	// doubles with each source that exceeds it, since this client may be the slow one.
	sourceTimeout = 4 * time.Second
	// After overdueDelay, a reader accepts a cache node instead of waiting for a mount.
	overdueDelay = 3 * time.Second
	// After peerFailureLimit failed sources a reader asks for a cache node, and
	// if that fails too it reads from the owner.
	peerFailureLimit = 3
	// A source that has evicted the block costs only a round trip, so the first
	// evictedSourceLimit of them do not count as failed.
	evictedSourceLimit = 8
)

// redirectedGet fetches a whole hot block from the sources that an owner names.
// Package redirect describes how the owner chooses them.
type redirectedGet struct {
	client *Client
	whole  block.Range
	// lock is held by the one attempt that follows redirects. Hedged attempts may
	// learn from several owners that the block is hot, and must not all fetch it.
	// A success keeps the lock.
	lock chan struct{}
}

func newRedirectedGet(client *Client, whole block.Range) *redirectedGet {
	return &redirectedGet{client: client, whole: whole, lock: make(chan struct{}, 1)}
}

func (g *redirectedGet) isActive() bool { return len(g.lock) > 0 }

// fetchBlock returns the verified block, and offers it to the owner's other readers.
func (g *redirectedGet) fetchBlock(ctx context.Context, owner *placement.Node) ([]byte, error) {
	select {
	case g.lock <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	data, source, err := g.followRedirects(ctx, owner)
	if data == nil {
		<-g.lock // A get from the owner is hedged like any other.
		if err == nil {
			data, err = g.client.fetchFromNode(ctx, owner, g.whole, getOptions{})
		}
	}
	if err == nil && g.client.options.PeerAddress != "" {
		go g.reportTransfer(owner, source)
	}
	return data, err
}

// followRedirects returns the block and the address of its source. With neither
// data nor an error, the owner itself is the source.
func (g *redirectedGet) followRedirects(
	ctx context.Context, owner *placement.Node,
) (data []byte, source string, err error) {
	request := &storagepb.FindSourceRequest{Hash: g.whole.Hash[:], PeerAddress: g.client.options.PeerAddress}
	// Hung sources, the cache node included, leave half of the get's time for the owner.
	maxTimeout := g.client.options.Timeout / 2 / (peerFailureLimit + 1)
	startTime, timeout := time.Now(), sourceTimeout
	for failureCount, evictedCount := 0, 0; ; {
		request.IsOverdue = time.Since(startTime) >= overdueDelay
		found, err := g.findSource(ctx, owner, request)
		if err != nil || found.IsFound && found.Address == "" {
			return nil, "", err
		}
		if request.HasFailed, request.EvictedAddress = found.IsFound, ""; !found.IsFound {
			continue
		}
		transferStartTime := time.Now()
		if data, err = g.fetchFromCache(ctx, found.Address, min(timeout, maxTimeout)); err == nil {
			return data, found.Address, nil
		}
		if request.PeerAddress == "" {
			return nil, "", ctx.Err()
		}
		if fserr.Is(err, fserr.NotFound) {
			request.EvictedAddress = found.Address
			if evictedCount++; evictedCount <= evictedSourceLimit {
				continue
			}
		}
		if time.Since(transferStartTime) >= timeout {
			timeout *= 2
		}
		if failureCount++; failureCount == peerFailureLimit {
			request.PeerAddress = ""
		}
	}
}

func (g *redirectedGet) findSource(
	ctx context.Context, owner *placement.Node, request *storagepb.FindSourceRequest,
) (*storagepb.FindSourceResponse, error) {
	ctx, cancel := g.client.prober.watchServer(ctx, owner.Address, sourceTimeout)
	defer cancel()
	response, _, err := storagepb.FindSource.Call(ctx, g.client.options.Pool, owner.Address, request, nil)
	return response, err
}

// fetchFromCache gets the block from a mount or a cache node and verifies it (B2).
func (g *redirectedGet) fetchFromCache(ctx context.Context, address string, timeout time.Duration) ([]byte, error) {
	var cancel context.CancelFunc
	if g.client.downloads.isLinkSlow() {
		ctx, cancel = rpc.WithStallTimeout(ctx, timeout) // No other source would be faster.
	} else {
		ctx, cancel = g.client.prober.watchServer(ctx, address, timeout)
	}
	defer cancel()
	request := &storagepb.GetCachedRequest{Hash: g.whole.Hash[:], Length: uint32(g.whole.Length)}
	_, payload, err := storagepb.GetCached.Call(ctx, g.client.options.Pool, address, request, nil)
	g.client.metrics.fetchedBytes.Add(float64(len(payload)))
	if err == nil {
		_, err = block.VerifyPayload(g.whole.Hash, g.whole.BlockLength, 0, g.whole.Length, payload)
	}
	if err != nil {
		bufpool.Put(payload)
		g.client.metrics.failedAttempts.WithLabelValues("redirect").Inc()
		return nil, err
	}
	return payload, nil
}

// reportTransfer ignores errors: a lost report only leaves the owner with fewer sources.
func (g *redirectedGet) reportTransfer(owner *placement.Node, source string) {
	ctx, cancel := context.WithTimeout(context.Background(), sourceTimeout)
	defer cancel()
	request := &storagepb.ReportTransferRequest{
		Hash: g.whole.Hash[:], PeerAddress: g.client.options.PeerAddress, SourceAddress: source,
	}
	_, _, _ = storagepb.ReportTransfer.Call(ctx, g.client.options.Pool, owner.Address, request, nil)
}
