package localcluster

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const (
	pollInterval = 25 * time.Millisecond
	probeTimeout = time.Second
)

// Up starts those of nodes that are not running, and returns when all serve and
// the cluster accepts writes. It leaves out nodes that an operator has removed.
func (c *Cluster) Up(ctx context.Context, nodes []Node) error {
	adminFile, err := config.Load(c.GetAdminConfigPath())
	if err != nil {
		return err
	}
	endpoint, err := adminFile.NewEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	launch := &launchProgress{cluster: c, pending: slices.Clone(nodes), isStarted: make(map[string]bool)}
	launch.control = controlclient.New(controlclient.Options{
		MetaAddresses: adminFile.MetaAddresses, Endpoint: endpoint, Timeout: probeTimeout,
		Logger: slog.New(slog.DiscardHandler),
	})
	for {
		// A node that was killed just before the call may be seen running at
		// first, so every round looks for nodes to start.
		if err := launch.startMissingNodes(ctx); err != nil {
			return err
		}
		readinessErr := launch.checkReadiness(ctx)
		if readinessErr == nil {
			if err := claimRootDirectory(ctx, adminFile, endpoint); err != nil {
				return err
			}
			return c.createS3Directory(ctx, nodes)
		}
		if !ctxtime.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the cluster in %s is not ready: %w", c.Directory, readinessErr)
		}
	}
}

// launchProgress is the progress of one call of Up.
type launchProgress struct {
	cluster *Cluster
	control *controlclient.Client
	// pending are the nodes that have not been seen to serve.
	pending   []Node
	isStarted map[string]bool
}

func (l *launchProgress) startMissingNodes(ctx context.Context) error {
	for _, node := range slices.Clone(l.pending) {
		pid, err := l.cluster.GetPID(node)
		switch {
		case err != nil || pid != 0:
		case !l.isStarted[node.Name]:
			l.isStarted[node.Name] = true
			err = l.cluster.StartNode(node)
		case l.isRemoved(ctx, node):
			l.pending = filterNodes(l.pending, func(other Node) bool { return other != node })
		default:
			err = fmt.Errorf("%s exited; %s ends with:\n%s",
				node.Name, l.cluster.GetLogPath(node), l.cluster.readLogTail(node))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *launchProgress) isRemoved(ctx context.Context, node Node) bool {
	clusterMap, err := l.control.RefreshMap(ctx)
	if err != nil {
		return false
	}
	record := clusterMap.Record()
	return slices.ContainsFunc(record.StorageNodes, func(other *controlpb.StorageNode) bool {
		return other.Name == node.Name && other.State == controlpb.NodeState_NODE_STATE_REMOVED
	}) || slices.ContainsFunc(record.GetMetadata().GetNodes(), func(other *controlpb.MetadataNode) bool {
		return other.Name == node.Name && other.State == controlpb.NodeState_NODE_STATE_REMOVED
	})
}

// checkReadiness returns the first reason why the cluster is not ready, or nil.
func (l *launchProgress) checkReadiness(ctx context.Context) error {
	status, err := controlclient.Call(ctx, l.control, controlpb.GetStatus, &controlpb.GetStatusRequest{})
	if err != nil {
		return fmt.Errorf("the metadata service does not answer: %w", err)
	}
	if !status.IsMetadataReady {
		return fmt.Errorf("a metadata node is down or a shard has no leader: %v", status.Problems)
	}
	upStorageCount := 0
	isUp := make(map[string]bool)
	for _, node := range status.MetadataNodes {
		isUp[node.Name] = node.IsUp
	}
	for _, node := range status.StorageNodes {
		if isUp[node.Name] = node.IsUp; node.IsUp {
			upStorageCount++
		}
	}
	if upStorageCount < minStorageCount {
		return fmt.Errorf("%d storage nodes are up, and writes need %d", upStorageCount, minStorageCount)
	}
	for ; len(l.pending) > 0; l.pending = l.pending[1:] {
		node := l.pending[0]
		if node.Role != RoleMount && node.Role != RoleS3 && !isUp[node.Name] && !l.isRemoved(ctx, node) {
			return fmt.Errorf("%s has not registered; see %s", node.Name, l.cluster.GetLogPath(node))
		}
		if err := l.probeNode(ctx, node); err != nil {
			return fmt.Errorf("%s does not serve; see %s: %w", node.Name, l.cluster.GetLogPath(node), err)
		}
	}
	return nil
}

func (l *launchProgress) probeNode(ctx context.Context, node Node) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if node.Role == RoleS3 {
		return probeS3(ctx, node)
	}
	if node.Role != RoleMount {
		_, err := nodepb.Ping.Call(ctx, l.control.Endpoint().Pool, node.Address, &nodepb.PingRequest{})
		return err
	}
	// statfs cannot be cancelled, and blocks for as long as a mount is paused.
	result := make(chan error, 1)
	go func() { result <- checkMount(l.cluster.GetMountPath(node)) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func checkMount(path string) error {
	var statistics unix.Statfs_t
	if err := unix.Statfs(path, &statistics); err != nil {
		return fmt.Errorf("statfs %s: %w", path, err)
	}
	if statistics.Type != unix.FUSE_SUPER_MAGIC {
		return fmt.Errorf("%s is not mounted", path)
	}
	return nil
}
