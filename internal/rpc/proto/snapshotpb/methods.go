// Package snapshotpb defines the messages and methods of snapshots.
package snapshotpb

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// callers includes clients, because a mount manages snapshots for its users. Scopes refuse all of these methods,
// except ListSeries with only_existence.
const callers = pki.RoleAdmin | pki.RoleClient

// These methods go to the leader of a shard, and are idempotent.
var (
	UpdateSeries = rpc.NewMethod[Update, UpdateResponse](480, "snapshot.UpdateSeries", callers)
	ListSeries   = rpc.NewMethod[ListSeriesRequest, ListSeriesResponse](481, "snapshot.ListSeries", callers)
	PrepareCut   = rpc.NewMethod[ShardCut, PrepareCutResponse](482, "snapshot.PrepareCut", callers)
)

// These methods go to the node that PrepareCut named, and fail with Conflict if it has lost the cut.
// ConfirmCut must follow the time of the cut, and precede all reads.
var (
	ConfirmCut       = rpc.NewMethod[ShardCut, CutResponse](483, "snapshot.ConfirmCut", callers)
	ReadTransactions = rpc.NewMethod[ReadTransactionsRequest, Transactions](484, "snapshot.ReadTransactions", callers)
	ResolveCut       = rpc.NewMethod[ResolveCutRequest, CutResponse](485, "snapshot.ResolveCut", callers)
	ReadCut          = rpc.NewMethod[ReadCutRequest, ReadCutResponse](486, "snapshot.ReadCut", callers)
	RenewCut         = rpc.NewMethod[ShardCut, CutResponse](487, "snapshot.RenewCut", callers)
	ReleaseCut       = rpc.NewMethod[ShardCut, CutResponse](488, "snapshot.ReleaseCut", callers)
)

// IsDirectory is false for nil.
func (e *Entry) IsDirectory() bool { return e.GetMode()&syscall.S_IFMT == syscall.S_IFDIR }

// IsRegularFile is false for nil.
func (e *Entry) IsRegularFile() bool { return e.GetMode()&syscall.S_IFMT == syscall.S_IFREG }

// FindSnapshot returns nil if no snapshot has name.
func (s *Series) FindSnapshot(name string) *Snapshot {
	for _, snapshot := range s.GetSnapshots() {
		if snapshot.Name == name {
			return snapshot
		}
	}
	return nil
}

// HasSnapshotsOrSchedule reports whether the removal of the directory would orphan either.
func (s *Series) HasSnapshotsOrSchedule() bool { return len(s.GetSnapshots()) > 0 || s.HasSchedule() }

// IsEmpty reports whether the series has no snapshot, schedule or mirror.
func (s *Series) IsEmpty() bool {
	return !s.HasSnapshotsOrSchedule() && len(s.Mirrors) == 0
}
