// Package blockclient stores blocks on storage nodes and fetches them back.
//
// Invariants:
//   - Put and Stamp succeed only with acknowledgements from three distinct
//     nodes, in distinct failure domains where three can be reached (B1).
//     A stamp also succeeds if a node has confirmed the block's stripe.
//   - Get returns only bytes that it verified against the block's hash (B2).
//   - A block is reported missing only after every node that may hold it under
//     a refreshed map has denied having a good copy, and no other node shows one (B3).
//
// All three run as a quorum call (quorum.go), which goes on to the next
// candidate when a node fails or is slow, and fails after Options.Timeout without progress.
package blockclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	defaultTimeout = time.Minute
	reportTimeout  = 200 * time.Millisecond
)

// MapSource supplies the cluster map.
type MapSource interface {
	// GetMap returns the newest known map without blocking.
	GetMap() *placement.Map
	// RefreshMap returns a map with every change made before the call.
	RefreshMap(ctx context.Context) (*placement.Map, error)
}

// Options configures a Client. Pool and Maps are required.
type Options struct {
	Pool *rpc.Pool
	Maps MapSource
	// Timeout bounds each call with all its retries, from its last progress on the link. The default is 60 s.
	Timeout time.Duration
	// PeerAddress is where this process serves the whole blocks that it gets, or "".
	PeerAddress string
	// RefusesRedirects is for a cache node, which is itself the target of redirects.
	RefusesRedirects bool
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Client is safe for concurrent use.
type Client struct {
	options     Options
	metrics     *metrics
	hedgeBudget *hedgeBudget
	// trialBudget bounds the hedges that test whether a node is hung.
	trialBudget *rate.Limiter
	// A node can be fit for one kind of call and not for another: a full disk
	// still serves gets.
	puts, stamps, gets, slices *nodeTracker
	prober                     *prober
	machines                   *machineTracker
	uploads, downloads         *transferWindow
	copyBuffers                *copyBuffers
	stripeStampSlots           *semaphore.Weighted
	// saturationTime is when an operation older than saturationDelay last progressed, or nil.
	saturationTime atomic.Pointer[time.Time]
	// maxWriteEpoch is the highest epoch that Put or Stamp has received, or 0.
	maxWriteEpoch atomic.Uint64
	locations     locationCache
}

// New returns a client. It has no background work and needs no Close.
func New(options Options) *Client {
	options.Timeout = cmp.Or(options.Timeout, defaultTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	prober := &prober{pool: options.Pool, probes: make(map[string]probe)}
	machines := newMachineTracker(options.Pool)
	return &Client{
		options:     options,
		metrics:     newMetrics(options.Registerer),
		hedgeBudget: &hedgeBudget{tokens: rate.NewLimiter(hedgeTokensPerSecond, hedgeTokenBurst)},
		trialBudget: rate.NewLimiter(trialsPerSecond, trialBurst),
		prober:      prober,
		machines:    machines,
		uploads:     newTransferWindow(options.Pool.GetWeights),
		downloads:   newTransferWindow(options.Pool.GetWeights),
		copyBuffers: newCopyBuffers(options.Pool.GetWeights, options.Timeout),
		puts:        newNodeTracker(prober, machines),
		stamps:      newNodeTracker(prober, machines),
		gets:        newNodeTracker(prober, machines),
		slices:      newNodeTracker(prober, machines),

		stripeStampSlots: semaphore.NewWeighted(maxStripeStampCount),
	}
}

// Put makes data, whose hash is hash, durable on three nodes with a stamp of at
// least epoch. It fails with the kind NoSpace if too few candidates have space,
// and does not reference data after it returns.
func (c *Client) Put(ctx context.Context, hash block.Hash, data []byte, epoch ids.Epoch) error {
	c.recordWriteEpoch(epoch)
	return c.runPut(ctx, c.newPutOperation(hash, data, epoch, 0))
}

func (c *Client) runPut(ctx context.Context, put operation) error {
	_, err := c.runQuorum(ctx, put)
	if err == nil {
		c.metrics.putBytes.Add(float64(put.byteCount))
	}
	return err
}

func (c *Client) newPutOperation(hash block.Hash, data []byte, epoch ids.Epoch, cloneShareBytes uint64) operation {
	return operation{
		name:          "put",
		hash:          hash,
		byteCount:     len(data),
		requiredCount: placement.CopyCount,
		tracker:       c.puts,
		window:        c.uploads,

		isForClone: cloneShareBytes > 0,
		listNodes: func(clusterMap *placement.Map) []*placement.Node {
			return c.puts.sortByHealth(clusterMap.GetCandidates(placement.GetGroup(hash)))
		},
		call: func(ctx context.Context, version ids.MapVersion, node *placement.Node) ([]byte, error) {
			growStack(0)
			request := &storagepb.PutRequest{
				Hash: hash[:], Epoch: uint64(epoch), MapVersion: uint64(version), NodeId: uint32(node.ID),
				CloneShareBytes: cloneShareBytes,
			}
			response, _, err := storagepb.Put.Call(ctx, c.options.Pool, node.Address, request, data)
			c.prober.slowNodes.Update(response.GetSlowNodes())
			return nil, err
		},
	}
}

// Get returns the verified bytes of part, which must satisfy block.CheckRange,
// in a bufpool buffer that the caller owns. It fails with the kind NotFound or
// Corrupt if no good copy exists, and with block.ErrHot for part of a hot block.
func (c *Client) Get(ctx context.Context, part block.Range) ([]byte, error) {
	if err := block.CheckRange(part.Offset, part.Length, part.BlockLength); err != nil {
		return nil, err
	}
	redirected := newRedirectedGet(c, part)
	acceptsRedirect := !c.options.RefusesRedirects && block.AcceptsRedirect(ctx)
	var attemptCount atomic.Int32
	data, err := c.runQuorum(ctx, operation{
		name:          "get",
		hash:          part.Hash,
		byteCount:     part.Length,
		requiredCount: 1,
		tracker:       c.gets,
		window:        c.downloads,
		isRedirected:  redirected.isActive,
		listNodes: func(clusterMap *placement.Map) []*placement.Node {
			holders := clusterMap.GetHolders(placement.GetGroup(part.Hash))
			ownerCount := min(len(holders), placement.CopyCount)
			c.gets.sortByLoad(holders[:ownerCount], part.BlockLength)
			c.gets.sortByHealth(holders[ownerCount:])
			return holders
		},
		call: func(ctx context.Context, _ ids.MapVersion, node *placement.Node) (data []byte, err error) {
			growStack(0)
			// A hedge must not wait for the same slices.
			if attemptCount.Add(1) == 1 && acceptsRedirect {
				data, err = c.fetchFromNodeOrSlices(ctx, node, part)
			} else {
				data, err = c.fetchFromNode(ctx, node, part, getOptions{acceptsRedirect: acceptsRedirect})
			}
			switch {
			case !errors.Is(err, block.ErrHot):
				return data, err
			case part.Length < part.BlockLength:
				return nil, nil // It is an answer, so no other node is asked.
			default:
				return redirected.fetchBlock(ctx, node)
			}
		},
	})
	if err == nil && data == nil {
		return nil, block.ErrHot
	}
	if fserr.Is(err, fserr.NotFound) {
		if data := c.fetchFromOtherNodes(ctx, part); data != nil {
			return data, nil
		}
		for _, node := range c.options.Maps.GetMap().Record().StorageNodes {
			if node.Out && !node.IsEvacuated && node.State != controlpb.NodeState_NODE_STATE_REMOVED {
				return nil, fserr.New(fserr.Unavailable, "storage node %q is out and may have the block: %v",
					node.Name, err)
			}
		}
	}
	return data, err
}

// getOptions allows the errors block.ErrHot and errCoded.
type getOptions struct{ acceptsRedirect, acceptsCoded bool }

// fetchFromNode gets part from one node and verifies it.
func (c *Client) fetchFromNode(
	ctx context.Context, node *placement.Node, part block.Range, options getOptions,
) ([]byte, error) {
	request := &storagepb.GetRequest{
		Hash: part.Hash[:], Offset: uint32(part.Offset), Length: uint32(part.Length),
		AcceptsCoded: options.acceptsCoded,
	}
	if options.acceptsRedirect {
		request.BlockLength = uint32(part.BlockLength)
	}
	response, payload, err := storagepb.Get.Call(ctx, c.options.Pool, node.Address, request, nil)
	if err != nil {
		return nil, err
	}
	c.gets.recordLoad(node.ID, int(response.Load))
	c.prober.slowNodes.Update(response.SlowNodes)
	if options.acceptsRedirect && response.IsHot {
		return nil, block.ErrHot
	}
	if options.acceptsCoded && response.IsCoded {
		return nil, errCoded
	}
	c.metrics.fetchedBytes.Add(float64(len(payload)))
	data, err := block.VerifyPayload(part.Hash, part.BlockLength, part.Offset, part.Length, payload)
	if err != nil {
		bufpool.Put(payload)
		c.reportCorruptCopy(ctx, node, part.Hash)
	}
	return data, err
}

// reportCorruptCopy asks node to verify and replace its copy. A lost report
// only delays the repair until the next read or scrub.
func (c *Client) reportCorruptCopy(ctx context.Context, node *placement.Node, hash block.Hash) {
	c.metrics.corruptCopies.Inc()
	// The report must outlive a hedge that finds a good copy.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	_, err := storagepb.ReportCorrupt.Call(ctx, c.options.Pool, node.Address,
		&storagepb.ReportCorruptRequest{Hash: hash[:]})
	c.options.Logger.Warn("replica failed verification", "block", hash, "node", node.Name, "report_error", err)
}
