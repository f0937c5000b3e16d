package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// cacheStallTimeout ends the wait for disk caches when none has confirmed for that long.
	cacheStallTimeout = 10 * time.Second
	cachePollInterval = 500 * time.Millisecond
)

// purgeBlocks removes the bytes of all swept blocks from the storage nodes and the disk caches, and checks
// that no node has a copy or a fragment of hashes. forgottenCaches has the locations of caches that no longer exist.
func purgeBlocks(
	ctx context.Context, control *controlclient.Client, hashes []block.Hash, forgottenCaches []string,
) ([]Outcome, error) {
	clusterMap, err := control.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	nodes := clusterMap.GetStorageNodes()
	failures, disks := make([]error, len(nodes)), make([][]*storagepb.PurgedDisk, len(nodes))
	checkNode := func(ctx context.Context, index int) error { return checkAbsence(ctx, control, nodes[index], hashes) }
	purgeNode := func(ctx context.Context, index int) error {
		request := &storagepb.PurgeRequest{NodeId: uint32(nodes[index].ID)}
		response, err := storagepb.Purge.Call(ctx, control.Endpoint().Pool, nodes[index].Address, request)
		disks[index] = response.GetDisks()
		return err
	}
	// A copy that remains before the purge could reach a purged node by repair, and become a dead record there.
	for _, step := range []func(context.Context, int) error{checkNode, purgeNode, checkNode} {
		var calls sync.WaitGroup
		for index, node := range nodes {
			if failures[index] == nil || errors.Is(failures[index], errBlockPresent) {
				calls.Go(func() {
					err := callWhileResponsive(ctx, control, node.Address,
						func(ctx context.Context) error { return step(ctx, index) })
					failures[index] = cmp.Or(failures[index], err)
				})
			}
		}
		calls.Wait()
	}
	var outcomes []Outcome
	for _, node := range clusterMap.Record().StorageNodes {
		if node.IsRemoved() {
			outcomes = append(outcomes, Outcome{"storage node", node.Name, problemRemoved})
		}
	}
	for index, node := range nodes {
		outcome := Outcome{Kind: "storage node", Name: node.Name}
		if failures[index] != nil {
			outcome.Problem = failures[index].Error()
		}
		outcomes = append(outcomes, outcome)
		for _, disk := range disks[index] {
			outcomes = append(outcomes,
				Outcome{Kind: "disk", Name: node.Name + ":" + disk.Directory, Problem: disk.Problem})
		}
	}
	// The caches come last, because until now they could fetch the blocks again.
	cacheOutcomes, err := purgeDiskCaches(ctx, control, forgottenCaches)
	return append(outcomes, cacheOutcomes...), cmp.Or(ctx.Err(), err)
}

var errBlockPresent = errors.New("a file, an open handle or a recent upload still references it")

// checkAbsence fails with errBlockPresent if node has a copy or a fragment of one of hashes.
func checkAbsence(ctx context.Context, control *controlclient.Client, node *placement.Node, hashes []block.Hash) error {
	for batch := range slices.Chunk(hashes, storagepb.MaxBatchCount) {
		request := &storagepb.CheckRequest{NodeId: uint32(node.ID)}
		for _, hash := range batch {
			request.Hashes = append(request.Hashes, hash[:]...)
		}
		response, err := storagepb.Check.Call(ctx, control.Endpoint().Pool, node.Address, request)
		if err != nil {
			return err
		}
		if len(response.Replicas) != len(batch) {
			return fmt.Errorf("a check of %d blocks got %d answers", len(batch), len(response.Replicas))
		}
		for index, replica := range response.Replicas {
			if replica.State != storagepb.ReplicaState_REPLICA_STATE_ABSENT ||
				replica.FragmentMask|replica.CorruptFragmentMask != 0 {
				return fmt.Errorf("it has block %s: %w, or it has not swept yet", batch[index], errBlockPresent)
			}
		}
	}
	return nil
}

// purgeDiskCaches makes all clients empty their disk caches, and waits for as long as further ones confirm.
func purgeDiskCaches(ctx context.Context, control *controlclient.Client, forgottenCaches []string) ([]Outcome, error) {
	request := &controlpb.PurgeDiskCachesRequest{ErasureId: rand.Uint64() | 1, ForgottenLocations: forgottenCaches}
	lastPendingCount, progressTime := 0, time.Now()
	for ; ; request = new(controlpb.PurgeDiskCachesRequest) {
		outcomes, pendingCount, err := listDiskCaches(ctx, control, request)
		if pendingCount != lastPendingCount {
			lastPendingCount, progressTime = pendingCount, time.Now()
		}
		if err != nil || pendingCount == 0 || time.Since(progressTime) > cacheStallTimeout ||
			!ctxtime.Sleep(ctx, cachePollInterval) {
			return outcomes, err
		}
	}
}

func listDiskCaches(
	ctx context.Context, control *controlclient.Client, request *controlpb.PurgeDiskCachesRequest,
) (outcomes []Outcome, pendingCount int, _ error) {
	for {
		page, err := controlclient.Call(ctx, control, controlpb.PurgeDiskCaches, request)
		if err != nil {
			return nil, 0, err
		}
		for _, cache := range page.Caches {
			outcome := Outcome{Kind: "disk cache", Name: cache.Location}
			if cache.ErasureId != page.ErasureId {
				outcome.Problem = fmt.Sprintf("the client %q has not confirmed its purge; start that client, or "+
					"delete the directory and pass --forget-cache", cache.Name)
				pendingCount++
			}
			outcomes = append(outcomes, outcome)
		}
		if len(page.Cursor) == 0 {
			return outcomes, pendingCount, nil
		}
		request = &controlpb.PurgeDiskCachesRequest{Cursor: page.Cursor}
	}
}
