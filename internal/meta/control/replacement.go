package control

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Metadata nodes that were believed lost can return after the restore of a backup, and know nothing of it. The
// storage nodes do. So after all metadata nodes have been down, a storage node must confirm the metadata before a
// session can open. A restore begins by stopping all metadata nodes, so the confirmation holds while any of them runs.

const (
	confirmationRetryInterval = 500 * time.Millisecond
	replacementCheckInterval  = 5 * time.Second
)

// Confirmation is the cluster time at which the running metadata nodes first found that no restore had replaced
// them. It is volatile, and their heartbeats exchange it.
type Confirmation struct{ timeNs atomic.Int64 }

// GetTimeNs returns 0 if the metadata is unconfirmed.
func (c *Confirmation) GetTimeNs() int64 { return c.timeNs.Load() }

// RecordTimeNs has no effect once the metadata is confirmed.
func (c *Confirmation) RecordTimeNs(timeNs int64) { c.timeNs.CompareAndSwap(0, timeNs) }

func (l *leader) checkNotReplaced() error {
	if err := l.replacementError.Load(); err != nil || l.confirmation.GetTimeNs() != 0 {
		return err
	}
	// The caller repeats its call at this node, so its timeout names this cause and not a follower's redirect.
	return fserr.New(fserr.Overloaded, "no storage node confirms that this metadata is current, and a restore may "+
		"have replaced it while all metadata nodes were down; start a storage node")
}

func (l *leader) runReplacementChecks() {
	for l.confirmation.GetTimeNs() == 0 {
		l.compareIncarnations()
		if !ctxtime.Sleep(l.ctx, confirmationRetryInterval) {
			return
		}
	}
	for ctxtime.Sleep(l.ctx, replacementCheckInterval) {
		l.compareIncarnations()
	}
}

// compareIncarnations updates the confirmation and replacementError. It calls the storage nodes without a heartbeat.
func (l *leader) compareIncarnations() {
	current, confirmingCount := l.getHealth(), 0
	var silentNodes []*controlpb.StorageNode
	for _, storage := range current.Storage {
		switch {
		case storage.Node.IsRemoved():
		case storage.HasHeartbeat:
			confirmingCount++
		default:
			silentNodes = append(silentNodes, storage.Node)
		}
	}
	var addresses []string
	var earliest rpc.Incarnation
	for address, record := range l.shards.client.FetchMetadataRecords(l.ctx, silentNodes) {
		if record == nil {
			continue // Only its heartbeat can confirm the metadata.
		}
		if record.GetIncarnation() == current.ClusterMap.GetIncarnation() {
			l.observeRecordedEpoch(record.RecordedEpoch)
		}
		other := record.DescribeIncarnation()
		if !other.Replaces(current.ClusterMap.DescribeIncarnation()) {
			confirmingCount++
		} else if addresses = append(addresses, address); len(addresses) == 1 || earliest.Replaces(other) {
			earliest = other
		}
	}
	// A restore beside confirmed metadata is a test, which may have taken a minority of the storage nodes.
	confirmedNs := l.confirmation.GetTimeNs()
	isTest := confirmedNs != 0 && confirmedNs < earliest.RestoredNs && confirmingCount > len(addresses)
	if len(addresses) > 0 && !isTest {
		slices.Sort(addresses)
		l.replacementError.Store(fserr.New(fserr.Conflict, "%v; stop these metadata nodes, and list the restored ones "+
			"in meta_addresses; if that restore was a test, stop its storage nodes at %s",
			rpc.NewReplacedError(earliest), strings.Join(addresses, " and ")))
		return
	}
	l.replacementError.Store(nil)
	if confirmingCount > 0 || len(silentNodes) == 0 {
		l.confirmation.RecordTimeNs(l.shards.client.Endpoint().Clock.Now())
	}
}
