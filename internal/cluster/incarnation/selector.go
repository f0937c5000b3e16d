// Package incarnation selects the metadata to use when a process's addresses serve several restores or clusters.
// A later restore may be a trial restore, so its time does not prove that it has replaced the metadata.
// The active incarnation is the one to which most storage nodes send heartbeats.
package incarnation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// These bound the delay of a command by an unresponsive minority, and by any number of unresponsive nodes.
const (
	commandMinorityTimeout = 250 * time.Millisecond
	commandProbeTimeout    = 2 * time.Second
)

const clientRetryInterval = 500 * time.Millisecond

// Selector compares the metadata at Addresses.
type Selector struct {
	// Endpoint supplies the credentials and the stored incarnation. It makes no call.
	Endpoint  *rpc.Endpoint
	Addresses []string
	// IsClient is set for a process that opens a session. Unlike a storage node or an administration command, it is not
	// needed to complete a restore, so it can wait until the storage nodes use one.
	IsClient bool
	// Logger may be nil.
	Logger *slog.Logger
}

// SelectHeader returns the map header of the metadata for a storage node or mount. Without a stored
// incarnation, the result is nil if no node answers, because any metadata is then acceptable.
// probeCtx ends only the wait for silent addresses, so the answers are still examined after its deadline.
func (s Selector) SelectHeader(ctx, probeCtx context.Context) (*controlpb.ClusterMap, error) {
	headers, answerCount, failures := s.probeAddresses(probeCtx, MinorityTimeout)
	if len(headers) == 0 && s.Endpoint.StoredIncarnation.RestoredNs == 0 {
		return nil, nil
	} else if len(headers) == 0 {
		return nil, fmt.Errorf("no metadata node answers: %w", failures)
	}
	header, err := s.findActiveHeader(ctx, headers)
	if err == nil {
		err = s.checkTrialRestore(ctx, header, answerCount)
	}
	if err != nil || 2*answerCount > len(s.Addresses) || header.RestoredNs != 0 {
		return header, err
	}
	// A trial restore whose restore has not begun looks like a new cluster.
	if isUnfinishedRestore(header) || !s.hasStorageNodes(ctx, header) {
		return nil, fmt.Errorf("only %d of meta_addresses %v answer, and their cluster has no storage node or an "+
			"unfinished restore; start the other metadata nodes or remove their addresses: %w",
			answerCount, s.Addresses, failures)
	}
	return header, nil
}

// BindCommand binds the endpoint of a command or Go program to the active metadata if several answer.
// It fails if that is ambiguous, or if only replaced metadata answers.
func (s Selector) BindCommand(ctx context.Context) error {
	return s.probeAndBind(ctx, nil) // The command's calls report unreachable nodes.
}

// probeAndBind is BindCommand, but returns noAnswerErr if no node answers.
func (s Selector) probeAndBind(ctx context.Context, noAnswerErr error) error {
	if s.Endpoint.StoredIncarnation.RestoredNs == 0 && len(s.Addresses) == 1 {
		return nil
	}
	listCtx, cancel := context.WithTimeout(ctx, commandProbeTimeout)
	defer cancel()
	headers, answerCount, _ := s.probeAddresses(listCtx, commandMinorityTimeout)
	if len(headers) == 0 {
		return noAnswerErr
	}
	header, err := s.findActiveHeader(ctx, headers)
	if err == nil {
		err = s.checkTrialRestore(ctx, header, answerCount)
	}
	if err == nil && len(headers) > 1 { // A single answer may come from an obsolete node without a leader.
		s.Endpoint.BindCluster(header.GetBootstrapID())
	}
	return err
}

// BindClient is BindCommand, but waits for up to timeout while the only metadata that answers may be a trial restore.
func (s Selector) BindClient(ctx context.Context, timeout time.Duration) error {
	var err error
	for deadline := time.Now().Add(timeout); ; {
		// A trial restore that misses a probe could still be the first to answer the client's calls.
		err = s.probeAndBind(ctx, err)
		if !fserr.Is(err, fserr.Unavailable) || time.Now().After(deadline) {
			return err
		}
		if !ctxtime.Sleep(ctx, clientRetryInterval) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// checkTrialRestore fails with the kind Unavailable if a client must not use header, because it may be a trial restore
// and the working cluster may be at the addresses that did not answer.
func (s Selector) checkTrialRestore(ctx context.Context, header *controlpb.ClusterMap, answerCount int) error {
	isNewRestore := header.RestoredNs != 0 && header.DescribeIncarnation() != s.Endpoint.StoredIncarnation.Incarnation
	if !s.IsClient || 2*answerCount > len(s.Addresses) || !isNewRestore || s.isActive(ctx, header) {
		return nil
	}
	return fserr.New(fserr.Unavailable, "only %d of meta_addresses %v answer, and they serve a restore that may be a "+
		"test, because it has no leader or lacks most of its storage nodes; start the other nodes, or remove the "+
		"addresses of lost metadata nodes", answerCount, s.Addresses)
}

func (s Selector) probeAddresses(
	ctx context.Context, minorityTimeout time.Duration,
) (headers []*controlpb.ClusterMap, answerCount int, failures error) {
	endpoint, stored := s.newUnboundEndpoint(), s.Endpoint.StoredIncarnation
	defer endpoint.Close()
	isSufficient := func(header *controlpb.ClusterMap) bool {
		answerCount++
		// A trial restore must not win because it answers faster than the metadata that the process has used.
		isKnown := header.RestoredNs == stored.RestoredNs && !isUnfinishedRestore(header)
		return isKnown || 2*answerCount > len(s.Addresses)
	}
	headers, failures = ListHeaders(ctx, endpoint, s.Addresses, minorityTimeout, isSufficient)
	return headers, answerCount, failures
}

func isUnfinishedRestore(header *controlpb.ClusterMap) bool {
	return header.RestoredNs == 0 && header.RestoreAttempt != 0
}

// findActiveHeader overwrites headers, which must not be empty.
func (s Selector) findActiveHeader(
	ctx context.Context, headers []*controlpb.ClusterMap,
) (_ *controlpb.ClusterMap, err error) {
	stored := s.Endpoint.StoredIncarnation
	headers = slices.DeleteFunc(headers, func(header *controlpb.ClusterMap) bool {
		err = stored.CheckNotReplaced(header.DescribeIncarnation())
		return err != nil
	})
	if len(headers) == 0 {
		return nil, err
	}
	isForeign := func(header *controlpb.ClusterMap) bool { return header.ClusterId != stored.ClusterID }
	if own := slices.DeleteFunc(slices.Clone(headers), isForeign); len(own) > 0 {
		headers = own
	}
	// A trial restore has a cluster id of its own until its restore completes, but keeps its bootstrap id.
	if !slices.ContainsFunc(headers, func(header *controlpb.ClusterMap) bool {
		return header.GetBootstrapID() != headers[0].GetBootstrapID()
	}) {
		return headers[0], nil
	}
	active := slices.DeleteFunc(headers, func(header *controlpb.ClusterMap) bool { return !s.isActive(ctx, header) })
	if len(active) != 1 {
		return nil, fmt.Errorf("meta_addresses %v serve different restores or clusters, and %d of them have most "+
			"of their storage nodes, expected 1; stop the obsolete metadata nodes", s.Addresses, len(active))
	}
	return active[0], nil
}

// isActive reports whether most storage nodes of the incarnation of header are up in it.
func (s Selector) isActive(ctx context.Context, header *controlpb.ClusterMap) bool {
	upAddresses, nodeCount := s.listUpStorageAddresses(ctx, header)
	return 2*len(upAddresses) > nodeCount
}

// HasLostStorageNodes reports whether most of the nodes at storageAddresses use the incarnation of header.
func (s Selector) HasLostStorageNodes(
	ctx context.Context, storageAddresses []string, header *controlpb.ClusterMap,
) bool {
	upAddresses, _ := s.listUpStorageAddresses(ctx, header)
	lostCount := 0
	for _, address := range storageAddresses {
		if slices.Contains(upAddresses, address) {
			lostCount++
		}
	}
	return 2*lostCount > len(storageAddresses)
}

// listUpStorageAddresses returns the addresses of the storage nodes that are up in the incarnation of
// header, and the number of all its storage nodes. Both are empty if its control leader does not answer.
func (s Selector) listUpStorageAddresses(
	ctx context.Context, header *controlpb.ClusterMap,
) (upAddresses []string, nodeCount int) {
	endpoint, logger := s.newUnboundEndpoint(), cmp.Or(s.Logger, slog.New(slog.DiscardHandler))
	defer endpoint.Close()
	endpoint.BindCluster(header.GetBootstrapID())
	status, err := controlclient.New(controlclient.Options{
		MetaAddresses: s.Addresses, Endpoint: endpoint, Timeout: probeTimeout, Logger: logger,
	}).GetStatus(ctx)
	if err != nil {
		logger.Warn("cannot read the status of a restore", "restored_ns", header.RestoredNs, "error", err)
	}
	for _, node := range status.GetStorageNodes() {
		if node.IsUp {
			upAddresses = append(upAddresses, node.Address)
		}
	}
	return upAddresses, len(status.GetStorageNodes())
}

// hasStorageNodes reports whether a map of the incarnation of header lists a storage node. It needs no leader.
func (s Selector) hasStorageNodes(ctx context.Context, header *controlpb.ClusterMap) bool {
	endpoint := s.newUnboundEndpoint()
	defer endpoint.Close()
	endpoint.BindCluster(header.GetBootstrapID())
	isFound := false
	_, _ = listMaps(ctx, endpoint, s.Addresses, false, 0, func(record *controlpb.ClusterMap) bool {
		isFound = isFound || len(record.StorageNodes) > 0
		return isFound
	})
	return isFound
}

func (s Selector) newUnboundEndpoint() *rpc.Endpoint {
	endpoint := rpc.NewEndpoint(s.Endpoint.Identity)
	endpoint.AddRevokedNames(s.Endpoint.ListRevokedNames())
	return endpoint
}
