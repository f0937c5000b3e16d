package raftcluster

import (
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// GetReadQuorum is multiraft.Group.GetReadQuorum.
func (r *Replica) GetReadQuorum(term uint64) (*multiraftpb.ReadQuorum, error) {
	result := r.runRequest(func(w waiter) { r.host.core.GetReadQuorum(r.Group, term, w) })
	quorum, _ := result.value.(*multiraftpb.ReadQuorum)
	return quorum, result.err
}

// CallLeaderAndConfirm is CallLeader for a read whose quorum the caller confirms. It asks every node for its term, so
// that the responses include those of learners, removed replicas and out-of-date disks.
func CallLeaderAndConfirm[T any](
	c *Cluster, group ids.GroupID, handler func(*Replica) (T, *multiraftpb.ReadQuorum, error),
) (value T, _ error) {
	var responses []*multiraftpb.GetTermResponse
	for _, node := range c.nodes {
		c.world.GetCurrentProcess().Go(func() {
			response, _ := callReplica(node, group, func(replica *Replica) (*multiraftpb.GetTermResponse, error) {
				return replica.status.DescribeTerm(), nil
			})
			responses = append(responses, response)
		})
	}
	type unconfirmedRead struct {
		value  T
		quorum *multiraftpb.ReadQuorum
	}
	read, err := CallLeader(c, group, func(replica *Replica) (read unconfirmedRead, err error) {
		read.value, read.quorum, err = handler(replica)
		return read, err
	})
	if err != nil {
		return value, err
	}
	isConfirmed := func() bool { return read.quorum.IsConfirmedBy(responses) }
	c.world.WaitUntil(callTimeout, func() bool { return isConfirmed() || len(responses) == len(c.nodes) })
	if !isConfirmed() {
		c.world.Counters["read without a confirmation"]++
		return value, fserr.New(fserr.Unavailable, "no majority confirmed term %d of group %d", read.quorum.Term, group)
	}
	return read.value, nil
}
