package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/cluster/incarnation"
	"github.com/vulcan-fs/vulcan/internal/meta"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// The metadata machines of a lost cluster can return after a restore, with the same cluster id. So storage nodes
// and mounts remember the last restore beside their credentials, and never bind to earlier metadata. Nor do
// commands with those credentials. A metadata node stops if one of its peers serves later metadata
// to most of its storage nodes.

const incarnationProbeInterval = 2 * time.Second

// bindToCurrentIncarnation binds the endpoint to the metadata that SelectHeader returns, and waits for that
// until waitCtx ends. It then records the incarnation that the process uses, unless ctx ends first.
func (p *process) bindToCurrentIncarnation(ctx, waitCtx context.Context, isClient bool) error {
	p.setIncarnationFileMode()
	selector := incarnation.Selector{
		Endpoint: p.endpoint, Addresses: p.file.MetaAddresses, IsClient: isClient, Logger: p.logger,
	}
	header, err := selector.SelectHeader(ctx, waitCtx)
	for ; err != nil; header, err = selector.SelectHeader(ctx, waitCtx) {
		p.logger.Warn("cannot select the metadata", "error", err)
		if !ctxtime.Sleep(waitCtx, incarnationProbeInterval) {
			return errors.Join(waitCtx.Err(), err)
		}
	}
	if header != nil {
		p.endpoint.BindCluster(header.GetBootstrapID())
	}
	go p.recordIncarnation(ctx)
	return nil
}

func (p *process) recordIncarnation(ctx context.Context) {
	stored := p.endpoint.StoredIncarnation
	current, err := p.endpoint.Incarnation.WaitUntil(ctx, func(current rpc.Incarnation) bool {
		return current.RestoredNs != 0 && current != stored.Incarnation
	})
	if err != nil {
		return
	}
	contents, err := json.Marshal(current)
	if err == nil {
		err = durablefile.Write(stored.Path, contents, 0o644)
	}
	if err != nil {
		p.logger.Warn("cannot record the restore of the cluster", "error", err)
	}
	p.setIncarnationFileMode()
}

// setIncarnationFileMode overrides the umask, because every process with these credentials reads the file.
func (p *process) setIncarnationFileMode() {
	if err := os.Chmod(p.endpoint.StoredIncarnation.Path, 0o644); err != nil && !errors.Is(err, os.ErrNotExist) {
		p.logger.Warn("cannot make the record of the restore readable", "error", err)
	}
}

// waitForReplacement returns an error once the storage nodes use a later restore on a peer of this metadata node,
// or nil when ctx ends.
func (p *process) waitForReplacement(ctx context.Context, node *meta.Node) error {
	unbound := rpc.NewEndpoint(p.endpoint.Identity)
	defer unbound.Close()
	for {
		own, peers, storageAddresses := node.DescribeIncarnation()
		unbound.AddRevokedNames(p.endpoint.ListRevokedNames())
		isReplacement := func(header *controlpb.ClusterMap) bool { return header.DescribeIncarnation().Replaces(own) }
		// Unreachable peers are normal here.
		headers, _ := incarnation.ListHeaders(ctx, unbound, peers, incarnation.MinorityTimeout, isReplacement)
		selector := incarnation.Selector{Endpoint: p.endpoint, Addresses: peers, Logger: p.logger}
		if index := slices.IndexFunc(headers, func(header *controlpb.ClusterMap) bool {
			return isReplacement(header) && selector.HasLostStorageNodes(ctx, storageAddresses, header)
		}); index >= 0 {
			return fmt.Errorf("%w on a peer of this node; move this node's data directory aside and update "+
				"its meta_addresses, or stop the restored nodes to return to this metadata",
				rpc.NewReplacedError(headers[index].DescribeIncarnation()))
		}
		if !ctxtime.Sleep(ctx, incarnationProbeInterval) {
			return nil
		}
	}
}
