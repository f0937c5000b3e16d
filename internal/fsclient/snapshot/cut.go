package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	callTimeout    = 30 * time.Second
	releaseTimeout = 2 * time.Second
	// renewalInterval is well below the time after which a leader discards an idle cut.
	renewalInterval = 20 * time.Second

	// busyInodesPerSecond limits the reads from shards that serve other calls. journal/snapshots.md has its effect.
	busyInodesPerSecond = 115_000
	busyBurstInodes     = 4096
)

var errCutUnreachable = errors.New("a metadata node that has a part of the cut does not answer")

// Cut is the state of all shards at one instant (S1).
type Cut struct {
	control    *controlclient.Client
	clusterMap *placement.Map
	// pin precedes timeNs (G6).
	pin    *controlclient.Pin
	id     uint64
	timeNs int64
	// addresses maps an ids.GroupID to the address of the node that has its part.
	addresses    sync.Map
	stopRenewals context.CancelFunc
	busyLimiter  *rate.Limiter
}

// TakeCut returns the cut at delay from now, which all leaders must learn of in time. The caller must close it.
func (s *Store) TakeCut(ctx context.Context, delay time.Duration) (*Cut, error) {
	c := &Cut{
		control: s.core.Control, clusterMap: s.core.Control.GetMap(), pin: s.core.Session.Pin(), id: rand.Uint64(),
		busyLimiter: rate.NewLimiter(busyInodesPerSecond, busyBurstInodes),
	}
	c.timeNs = s.core.Clock.Now() + int64(delay)
	cutTime := time.After(delay)
	ctx, c.stopRenewals = context.WithCancel(ctx)
	err := c.forEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		response, err := leaderclient.Call(ctx, c.control.GetRouter(), shard, snapshotpb.PrepareCut, c.getName(shard))
		if err == nil {
			c.addresses.Store(shard, response.Address)
		}
		return err
	})
	if err == nil {
		// Waiting keeps the cluster's clocks from jumping ahead of the wall time.
		<-cutTime
		s.core.Clock.Observe(c.timeNs + 1)
		err = c.callAllShards(ctx, snapshotpb.ConfirmCut)
	}
	if err == nil {
		// A later split does not affect the cut, because its parts stay readable.
		err = c.control.CheckShardCount(ctx, c.clusterMap)
	}
	if err == nil {
		err = c.resolveIntents(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	go c.runRenewals(ctx)
	return c, nil
}

// Close releases the cut and its pin.
func (c *Cut) Close() {
	c.stopRenewals()
	c.pin.Release()
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_ = c.callAllShards(ctx, snapshotpb.ReleaseCut) // An idle cut expires.
}

func (c *Cut) runRenewals(ctx context.Context) {
	for ticks := time.Tick(renewalInterval); ; {
		select {
		case <-ticks:
			_ = c.callAllShards(ctx, snapshotpb.RenewCut) // The next read of a lost part fails.
		case <-ctx.Done():
			return
		}
	}
}

func (c *Cut) forEachShard(ctx context.Context, step func(context.Context, ids.GroupID) error) error {
	return controlclient.RunOnShards(ctx, c.clusterMap.GetShards(), step)
}

func (c *Cut) getName(shard ids.GroupID) *snapshotpb.ShardCut {
	return &snapshotpb.ShardCut{ShardId: uint32(shard), Id: c.id, TimeNs: c.timeNs}
}

func callShard[Request, Response any](
	ctx context.Context, c *Cut, shard ids.GroupID, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	address, isPrepared := c.addresses.Load(shard)
	if !isPrepared {
		return nil, fserr.New(fserr.Conflict, "shard %d is not part of the cut", shard)
	}
	ctx, cancel := rpc.WithStallTimeout(ctx, callTimeout)
	defer cancel()
	response, err := method.Call(ctx, c.control.Endpoint().Pool, address.(string), request)
	if fserr.Is(err, fserr.Unavailable) || fserr.Is(err, fserr.Overloaded) {
		err = fmt.Errorf("%w: %w", errCutUnreachable, err)
	}
	return response, err
}

func (c *Cut) callAllShards(
	ctx context.Context, method *rpc.Method[snapshotpb.ShardCut, snapshotpb.CutResponse],
) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		_, err := callShard(ctx, c, shard, method, c.getName(shard))
		return err
	})
}

// resolveIntents decides each intent from the cut alone. A live decider may know a later outcome.
func (c *Cut) resolveIntents(ctx context.Context) error {
	var mu sync.Mutex
	var decisions []*shardpb.Decision
	intents := make(map[ids.GroupID][]*shardpb.IntentRecord)
	err := c.forEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		for cursor := []byte(nil); ; {
			request := &snapshotpb.ReadTransactionsRequest{Cut: c.getName(shard), Cursor: cursor}
			page, err := callShard(ctx, c, shard, snapshotpb.ReadTransactions, request)
			if err != nil {
				return err
			}
			mu.Lock()
			intents[shard], decisions = append(intents[shard], page.Intents...), append(decisions, page.Decisions...)
			mu.Unlock()
			if cursor = page.Cursor; len(cursor) == 0 {
				return nil
			}
		}
	})
	if err != nil {
		return err
	}
	committed := listCommittedIntents(intents, decisions)
	return c.forEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		request := &snapshotpb.ResolveCutRequest{Cut: c.getName(shard), CommittedIndexes: committed[shard]}
		_, err := callShard(ctx, c, shard, snapshotpb.ResolveCut, request)
		return err
	})
}

// listCommittedIntents returns the log indexes that a decision lists, and those of the staged transactions
// whose participants all have their intents. Such a transaction may have been acknowledged (N3).
func listCommittedIntents(
	intents map[ids.GroupID][]*shardpb.IntentRecord, decisions []*shardpb.Decision,
) map[ids.GroupID][]uint64 {
	placed := make(map[shardpb.TransactionID][]*shardpb.IntentID)
	for shard, shardIntents := range intents {
		for _, intent := range shardIntents {
			id := intent.Transaction.GetID()
			placed[id] = append(placed[id], &shardpb.IntentID{Group: uint32(shard), Index: intent.Index})
		}
	}
	var committed []*shardpb.IntentID
	for _, decision := range decisions {
		committed = append(committed, decision.Committed...)
	}
	for _, shardIntents := range intents {
		for _, intent := range shardIntents {
			parts := placed[intent.Transaction.GetID()]
			if intent.Staging != nil && hasAllParts(intent.Staging, parts) {
				committed = append(committed, parts...)
			}
		}
	}
	indexes := make(map[ids.GroupID][]uint64)
	for _, intent := range committed {
		indexes[ids.GroupID(intent.Group)] = append(indexes[ids.GroupID(intent.Group)], intent.Index)
	}
	return indexes
}

func hasAllParts(staging *shardpb.Staging, parts []*shardpb.IntentID) bool {
	for ; staging != nil; staging = staging.Next {
		if !slices.ContainsFunc(parts, func(part *shardpb.IntentID) bool { return part.Group == staging.Participant }) {
			return false
		}
	}
	return true
}

// readSubject sends request to the shard of inode.
func (c *Cut) readSubject(
	ctx context.Context, inode uint64, request *snapshotpb.ReadCutRequest,
) (*snapshotpb.ReadCutResponse, error) {
	shard := c.clusterMap.GetShard(ids.Inode(inode).Slot())
	request.Cut = c.getName(shard)
	response, err := callShard(ctx, c, shard, snapshotpb.ReadCut, request)
	if response.GetIsBusy() {
		err = c.busyLimiter.WaitN(ctx, min(max(len(response.Inodes), 1), busyBurstInodes))
	}
	return response, err
}

func (c *Cut) readInode(ctx context.Context, inode uint64) (*snapshotpb.CutInode, error) {
	response, err := c.readSubject(ctx, inode, &snapshotpb.ReadCutRequest{
		Subject: &snapshotpb.ReadCutRequest_Inode{Inode: inode},
	})
	if err != nil {
		return nil, err
	}
	return response.Inodes[0], nil
}
