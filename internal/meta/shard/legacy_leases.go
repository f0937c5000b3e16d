package shard

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/legacylease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (l *leader) grantAttributes(readStart legacylease.ReadStart, state *namespacepb.InodeState) legacylease.Outcome {
	if !state.GetAttributes().IsDirectory() {
		return legacylease.Outcome{}
	}
	return l.legacyLeases.Grant(readStart, legacylease.AttributesKey(ids.Inode(state.Attributes.Inode)),
		leasepb.LegacyValue{State: state})
}

// leaseExpiries has the remaining times of the last SetLeases command on this node's
// clock. They count from when it was applied, so they never end too early.
type leaseExpiries struct {
	term   uint64
	byHash map[uint64]time.Time
}

func newLeaseExpiries(command *shardpb.SetLeases) *leaseExpiries {
	expiries, now := &leaseExpiries{term: command.Term, byHash: make(map[uint64]time.Time)}, time.Now()
	for hash, remaining := range command.RemainingNs {
		expiries.byHash[hash] = now.Add(time.Duration(remaining))
	}
	return expiries
}

func (l *leader) getLeaseRecord() legacylease.Record {
	shard := l.GetShardRecord()
	record := legacylease.Record{
		Duration: time.Duration(shard.GetLeaseDurationNs()), SharedKeyHashes: shard.GetSharedKeyHashes(),
	}
	// The leader of a term in between may have granted the keys again (N5).
	if expiries := l.leaseExpiries.Load(); expiries != nil && expiries.term+1 >= l.term {
		record.Expiries = expiries.byHash
	}
	return record
}

// logLeaseRecord makes record what the next leader gets from getLeaseRecord.
func (l *leader) logLeaseRecord(ctx context.Context, record legacylease.Record) error {
	logged := l.getLeaseRecord()
	if logged.Duration == record.Duration && slices.Equal(logged.SharedKeyHashes, record.SharedKeyHashes) &&
		len(logged.Expiries)+len(record.Expiries) == 0 {
		return nil
	}
	setLeases := &shardpb.SetLeases{
		SharedKeyHashes: record.SharedKeyHashes, LeaseDurationNs: int64(record.Duration),
		Term: l.term, RemainingNs: make(map[uint64]int64),
	}
	for hash, expiry := range record.Expiries {
		setLeases.RemainingNs[hash] = int64(time.Until(expiry))
	}
	_, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_SetLeases{SetLeases: setLeases}})
	return err
}

// logLeaseDuration raises the logged lease duration to this node's.
func (l *leader) logLeaseDuration(ctx context.Context) error {
	record := l.getLeaseRecord()
	record.Duration = max(record.Duration, l.service.options.LeaseDuration)
	return l.logLeaseRecord(ctx, record)
}

func (l *leader) renewLeases(ctx context.Context, request *leasepb.RenewRequest) (*leasepb.RenewResponse, error) {
	return l.legacyLeases.Renew(ctx, request, l.group.ReadIndex)
}

func (l *leader) releaseLeases(_ context.Context, request *leasepb.ReleaseRequest) (*leasepb.ReleaseResponse, error) {
	l.legacyLeases.Release(request)
	return &leasepb.ReleaseResponse{}, nil
}
