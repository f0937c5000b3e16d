package multiraft

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

// GroupCreation describes a group that is added to a running cluster.
type GroupCreation = core.GroupCreation

// GetDiskID returns the value for GroupCreation.DiskIDs. It does not block.
func (host *Host) GetDiskID() uint64 { return host.diskID.Load() }

// CreateGroup is core.Node.CreateGroup. The group elects a leader once a majority of its members has called it.
func (host *Host) CreateGroup(ctx context.Context, creation GroupCreation) error {
	return host.runRequest(ctx, func(w core.Waiter) { w.Complete(nil, 0, host.node.CreateGroup(creation)) }).err
}
