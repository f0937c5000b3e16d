package shard

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/proto/shardpb"
)

func (l *leader) grantAttributes(ticket lease.Ticket, state *namespacepb.InodeState) lease.Outcome {
	if !state.GetAttributes().IsDirectory() {
		return lease.Outcome{}
	}
	return l.leases.Grant(ticket, lease.AttributesKey(base.Inode(state.Attributes.Inode)), leasepb.Value{State: state})
}

func (r *replica) getLeaseRecord() lease.Record {
	shard := r.GetShardRecord()
	return lease.Record{Duration: time.Duration(shard.GetLeaseDurationNs()), SharedKeyHashes: shard.GetSharedKeyHashes()}
}

// logLeaseRecord makes record what the next leader gets from getLeaseRecord.
func (l *leader) logLeaseRecord(ctx context.Context, record lease.Record) error {
	if logged := l.getLeaseRecord(); logged.Duration == record.Duration && slices.Equal(logged.SharedKeyHashes, record.SharedKeyHashes) {
		return nil
	}
	setLeases := &shardpb.SetLeases{SharedKeyHashes: record.SharedKeyHashes, LeaseDurationNs: int64(record.Duration)}
	_, err := l.execute(ctx, &shardpb.Command{Action: &shardpb.Command_SetLeases{SetLeases: setLeases}})
	return err
}

// logLeaseDuration raises the logged lease duration to this node's.
func (l *leader) logLeaseDuration(ctx context.Context) error {
	record := l.getLeaseRecord()
	record.Duration = max(record.Duration, l.service.options.LeaseDuration)
	return l.logLeaseRecord(ctx, record)
}

func (l *leader) renewLeases(ctx context.Context, request *leasepb.RenewRequest) (*leasepb.RenewResponse, error) {
	return l.leases.Renew(ctx, request, l.group.ReadIndex)
}

func (l *leader) releaseLeases(_ context.Context, request *leasepb.ReleaseRequest) (*leasepb.ReleaseResponse, error) {
	l.leases.Release(request)
	return &leasepb.ReleaseResponse{}, nil
}
