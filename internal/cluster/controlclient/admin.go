package controlclient

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	statusPollInterval = 200 * time.Millisecond
	// newReportsWait is how long the leader waits for new heartbeats if all nodes run.
	newReportsWait = 2 * pollWait
)

// GetStatus returns the control leader's view of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*controlpb.Status, error) {
	return Call(ctx, c, controlpb.GetStatus, &controlpb.GetStatusRequest{})
}

// WaitUntilHealthy returns the first status without an error, or the last one
// within timeout. It also waits while the control group has no leader. A status
// without an error rests only on heartbeats that were sent after the call began.
func (c *Client) WaitUntilHealthy(ctx context.Context, timeout time.Duration) (*controlpb.Status, error) {
	for deadline := time.Now().Add(timeout); ; ctxtime.Sleep(ctx, statusPollInterval) {
		status, err := leaderclient.CallLongPoll(ctx, c.router, ids.ControlGroup, controlpb.GetStatus,
			&controlpb.GetStatusRequest{RequiresNewReports: true}, newReportsWait)
		isUnhealthy := fserr.Is(err, fserr.Unavailable) || err == nil && status.CountErrors() > 0
		if !isUnhealthy || ctx.Err() != nil || time.Now().After(deadline) {
			return status, err
		}
	}
}

// WaitUntilDrained waits for the drain of the node with a name or an address.
func (c *Client) WaitUntilDrained(ctx context.Context, name string) error {
	for ; ; ctxtime.Sleep(ctx, statusPollInterval) {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		nodes := slices.Concat(status.StorageNodes, status.MetadataNodes)
		index := slices.IndexFunc(nodes, func(node *controlpb.NodeStatus) bool {
			return node.Name == name || node.Address == name
		})
		if index < 0 || nodes[index].State != controlpb.NodeState_NODE_STATE_DRAINING {
			return fserr.New(fserr.Conflict, "node %q is no longer draining", name)
		}
		if nodes[index].IsDrained {
			return nil
		}
	}
}

// Collection is the progress or the result of CollectGarbage.
type Collection struct {
	// The block copies that storage nodes deleted, and their size.
	DeletedCopyCount uint64 `json:"deleted_copies"`
	DeletedBytes     uint64 `json:"deleted_bytes"`
	// WaitingFor describes the current step. It is empty in the result.
	WaitingFor string `json:"-"`
}

// CollectGarbage runs GC cycles until what was garbage at the call is deleted
// from every storage node that is up. A nil retention selects the cluster's.
// It calls reportProgress about once per second.
func (c *Client) CollectGarbage(
	ctx context.Context, retention *time.Duration, reportProgress func(Collection),
) (Collection, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return Collection{}, err
	}
	// Shards may be one epoch ahead of the sessions, and a version is garbage
	// only when the horizon exceeds the epoch of its retirement. The first poll
	// does not wait: it reads the totals that the result starts from.
	request := &controlpb.RunGCRequest{Horizon: status.Epoch + 2, RetentionNanoseconds: (*int64)(retention)}
	var result Collection
	var previous *controlpb.RunGCResponse
	for {
		response, err := Poll(ctx, c, controlpb.RunGC, request)
		if err != nil {
			return result, err
		}
		// A new leader's totals start at 0.
		if previous != nil && response.SweptBlockCount >= previous.SweptBlockCount &&
			response.SweptBytes >= previous.SweptBytes {
			result.DeletedCopyCount += response.SweptBlockCount - previous.SweptBlockCount
			result.DeletedBytes += response.SweptBytes - previous.SweptBytes
		}
		previous = response
		next := request.CloneVT()
		next.WaitNanoseconds = int64(pollWait)
		switch {
		case response.IsDone && request.SweptEpoch != 0:
			return result, nil
		case response.IsDone:
			next.SweptEpoch = response.CycleEpoch
		default:
			reportProgress(Collection{result.DeletedCopyCount, result.DeletedBytes, response.WaitingFor})
		}
		request = next
	}
}
