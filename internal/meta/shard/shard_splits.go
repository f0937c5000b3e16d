package shard

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/shardsplit"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// runSplitSource returns when ctx, which lasts for term, ends.
func (r *replica) runSplitSource(ctx context.Context, term uint64, runtime systemRuntime) {
	options := r.service.options
	if options.Splits == nil {
		return
	}
	source := shardsplit.NewSource(shardsplit.Options{
		Group: r.group.GetID(), Replica: r.Replica, Database: r.group.GetDB(), Runtime: runtime,
		Log: r.NewTermLog(r.group, term, runtime.Now), Cluster: recoveredCluster{options.Splits, r, term},
		Logger: options.Logger.With("shard", r.group.GetID(), "term", term),
	})
	r.splitSource.Store(source)
	defer r.splitSource.CompareAndSwap(source, nil)
	source.Run(ctx)
}

// recoveredCluster keeps a shard that may have lost commits from passing its state to a shard that would serve it.
type recoveredCluster struct {
	shardsplit.Cluster
	replica *replica
	term    uint64
}

func (c recoveredCluster) CheckCommit(ctx context.Context) error {
	if err := c.replica.checkRecovered(c.term); err != nil {
		return err
	}
	return c.Cluster.CheckCommit(ctx)
}

// GetSplitProgress returns nil unless this node leads the shard group, and is splitting it.
func (s *Service) GetSplitProgress(group ids.GroupID) *controlpb.SplitProgress {
	r, err := s.getReplica(group)
	if err != nil {
		return nil
	}
	return r.splitSource.Load().GetProgress()
}

// importKeys needs only the Raft leadership, because the target of a split does not serve yet.
func (s *Service) importKeys(ctx context.Context, request *shardpb.ImportRequest) (*shardpb.MovedUsage, error) {
	isEmpty := func(key []byte) bool { return len(key) == 0 }
	if request.Attempt == 0 || len(request.Keys) != len(request.Values) ||
		slices.ContainsFunc(request.Keys, isEmpty) || slices.ContainsFunc(request.DeletedKeys, isEmpty) {
		return nil, fserr.New(fserr.Invalid, "request %d of attempt %d is malformed", request.Sequence, request.Attempt)
	}
	r, err := s.getReplica(ids.GroupID(request.Group))
	if err != nil {
		return nil, err
	}
	generation := multiraft.GetGeneration(r.group.GetStatus().Term)
	response, err := shardsplit.ImportKeys(ctx, r.NewTermLog(r.group, 0, s.options.Endpoint.Clock.Now), request)
	if err == nil {
		response.TargetGeneration = generation
	}
	return response, err
}
