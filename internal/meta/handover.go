package meta

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
)

// handoverTimeout leaves Raft time for the transfers after the longest wait for leases.
const handoverTimeout = lease.MaxTransferDelay + 3*time.Second

// HandOverLeaderships ends the node's leases and transfers its leaderships, while it keeps serving.
// Call it before a planned stop. The groups that it fails to transfer hold an election, as after a crash.
func (n *Node) HandOverLeaderships() {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	n.options.Logger.Info("transferring leaderships before stopping", "timeout", handoverTimeout.String())
	if err := n.host.HandOverLeaderships(ctx); err != nil {
		n.options.Logger.Warn("stopping before all leaderships were transferred", "error", err)
	}
}

// prepareTransfer implements the field of multiraft.Options. An overloaded node does not wait for its leases to
// expire: their holders would then renew them more often, and add to its load.
func (n *Node) prepareTransfer(group ids.GroupID) (isReady bool) {
	return n.control.IsOverloaded() || n.shards.PrepareTransfer(group)
}
