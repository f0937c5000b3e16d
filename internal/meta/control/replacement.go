package control

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Metadata nodes that were believed lost can return after the restore of a backup, and know nothing of it. The
// storage nodes do. So a control leader opens sessions only on their evidence that its metadata is the current one.

// evidenceLifetime is how long such evidence counts. A restore takes longer, because it restarts all storage nodes.
const evidenceLifetime = time.Minute

// replacementCheck holds one leader's evidence that no restore has replaced its metadata.
type replacementCheck struct {
	// validUntil is a reading of the leader's clock.
	validUntil atomic.Int64
	// hasRestored is set if this leader has completed a restore. A test restore never gets storage nodes.
	hasRestored atomic.Bool
	queries     singleflight.Group
}

// observeHealth takes the heartbeats of most storage nodes as evidence.
func (c *replacementCheck) observeHealth(current health, now time.Duration) (heartbeatCount int) {
	nodeCount := 0
	for _, storage := range current.storage {
		if storage.node.State == stateRemoved {
			continue
		}
		if nodeCount++; storage.hasHeartbeat {
			heartbeatCount++
		}
	}
	if nodeCount == 0 || 2*heartbeatCount > nodeCount {
		c.recordEvidence(now)
	}
	return heartbeatCount
}

func (c *replacementCheck) recordEvidence(now time.Duration) {
	c.validUntil.Store(int64(now + evidenceLifetime))
}

// checkNotReplaced calls the storage nodes only if most of them send no heartbeats.
func (l *leader) checkNotReplaced() error {
	check, now := &l.replacement, l.getElapsed()
	hasEvidence := func() bool { return check.hasRestored.Load() || int64(now) < check.validUntil.Load() }
	if hasEvidence() {
		return nil
	}
	heartbeatCount := check.observeHealth(l.getHealth(), now)
	if hasEvidence() {
		return nil
	}
	_, err, _ := check.queries.Do("", func() (any, error) {
		records, _ := l.shards.client.ListMetadataRecords(l.ctx, l.getMap())
		return nil, compareIncarnations(l.getMap().DescribeIncarnation(), records, heartbeatCount)
	})
	if err == nil {
		check.recordEvidence(now)
	}
	return err
}

// compareIncarnations requires that more storage nodes confirm own than contradict it. A test restore may have
// taken some nodes, and others may have been down since before a real one.
func compareIncarnations(own rpc.Incarnation, records []*controlpb.ClusterMap, heartbeatCount int) error {
	var replacements []rpc.Incarnation
	for _, record := range records {
		if other := record.DescribeIncarnation(); other.Replaces(own) {
			replacements = append(replacements, other)
		}
	}
	switch {
	case max(heartbeatCount, len(records)-len(replacements)) > len(replacements):
		return nil
	case len(replacements) == 0:
		// The caller repeats its call at this node, so its timeout names this cause and not a follower's redirect.
		return fserr.New(fserr.Overloaded, "no storage node confirms that this metadata is current, "+
			"so a restore may have replaced it; start the storage nodes")
	}
	return fserr.New(fserr.Conflict, "%v; stop these metadata nodes, and list the restored ones in meta_addresses",
		rpc.NewReplacedError(replacements[0]))
}
