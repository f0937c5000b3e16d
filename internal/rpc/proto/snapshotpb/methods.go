// Package snapshotpb defines the messages and methods of snapshots.
package snapshotpb

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// These methods go to the leader of a shard, and are idempotent.
var (
	UpdateSeries = rpc.NewMethod[Update, UpdateResponse](480, "snapshot.UpdateSeries", pki.RoleAdmin)
	ListSeries   = rpc.NewMethod[ListSeriesRequest, ListSeriesResponse](
		481, "snapshot.ListSeries", pki.RoleAdmin|pki.RoleClient)
	PrepareCut = rpc.NewMethod[ShardCut, PrepareCutResponse](482, "snapshot.PrepareCut", pki.RoleAdmin)
)

// These methods go to the node that PrepareCut named, and fail with Conflict if it has lost the cut.
// ConfirmCut must follow the time of the cut, and precede all reads.
var (
	ConfirmCut       = rpc.NewMethod[ShardCut, CutResponse](483, "snapshot.ConfirmCut", pki.RoleAdmin)
	ReadTransactions = rpc.NewMethod[ReadTransactionsRequest, Transactions](
		484, "snapshot.ReadTransactions", pki.RoleAdmin)
	ResolveCut = rpc.NewMethod[ResolveCutRequest, CutResponse](485, "snapshot.ResolveCut", pki.RoleAdmin)
	ReadCut    = rpc.NewMethod[ReadCutRequest, ReadCutResponse](486, "snapshot.ReadCut", pki.RoleAdmin)
	RenewCut   = rpc.NewMethod[ShardCut, CutResponse](487, "snapshot.RenewCut", pki.RoleAdmin)
	ReleaseCut = rpc.NewMethod[ShardCut, CutResponse](488, "snapshot.ReleaseCut", pki.RoleAdmin)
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

// IsEmpty reports whether the series has neither a snapshot nor a schedule.
func (s *Series) IsEmpty() bool { return len(s.Snapshots) == 0 && s.Schedule.GetIntervalNs() == 0 }
