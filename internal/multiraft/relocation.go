package multiraft

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A node at a new address was either moved or copied. A copy would send its clients and its Raft
// messages to the recorded addresses, and so merge with its original. It stops if the
// original answers, until its groups have recorded the new addresses.

const (
	originalProbeTimeout  = 2 * time.Second
	originalProbeInterval = 100 * time.Millisecond
)

// listFormerMembers returns the recorded members that a move has left behind, each with one of its
// groups: this node at another address, and the initial members if InitialMembers names none of the
// recorded addresses.
func listFormerMembers(
	options *Options, self ids.NodeID, recorded map[Member]ids.GroupID,
) map[Member]ids.GroupID {
	hasMoved, knowsCluster := false, false
	for member := range recorded {
		hasMoved = hasMoved || member.Node == self && member.Address != options.Address
		knowsCluster = knowsCluster || slices.Contains(options.InitialMembers, member.Address)
	}
	former := map[Member]ids.GroupID{}
	for member, group := range recorded {
		if hasMoved && member.Address != options.Address &&
			(member.Node == self || !knowsCluster && int(member.Node) <= len(options.InitialMembers)) {
			former[member] = group
		}
	}
	return former
}

// checkFormerMembers fails if one of former runs at its recorded address, unless that is
// another name for its new address.
func (host *Host) checkFormerMembers(self ids.NodeID, former map[Member]ids.GroupID) error {
	var probes errgroup.Group
	for member, group := range former {
		probes.Go(func() error {
			original := host.probeReplica(member.Address, group)
			if original == nil || ids.NodeID(original.Voter.GetReplicaId()>>32) != member.Node {
				return nil
			}
			isSameProcess := original.StartId == host.startID
			if member.Node != self {
				isSameProcess = original.StartId != 0 && slices.ContainsFunc(host.options.InitialMembers,
					func(address string) bool {
						return host.probeReplica(address, group).GetStartId() == original.StartId
					})
			}
			if isSameProcess {
				return nil
			}
			return fserr.New(fserr.Invalid, "the data directory is a copy, and node %d of its original cluster runs "+
				"at %s; stop the original, or start the copy in a network that cannot reach it",
				member.Node, member.Address)
		})
	}
	return probes.Wait()
}

// probeReplica returns nil unless the node at address has a replica of group.
func (host *Host) probeReplica(address string, group ids.GroupID) *multiraftpb.GetTermResponse {
	ctx, cancel := context.WithTimeout(host.ctx, originalProbeTimeout)
	defer cancel()
	request := &multiraftpb.GetTermRequest{Group: uint32(group)}
	response, err := multiraftpb.GetTerm.Call(ctx, host.pool, address, request)
	if err != nil {
		return nil
	}
	return response
}

// watchFormerMembers repeats checkFormerMembers while any group records one of former.
func (host *Host) watchFormerMembers(self ids.NodeID, former map[Member]ids.GroupID) {
	for len(former) > 0 && ctxtime.Sleep(host.ctx, originalProbeInterval) {
		result := host.runRequest(host.ctx, func(w core.Waiter) { w.Complete(host.node.ListMembers(), 0, nil) })
		recorded, _ := result.value.(map[Member]ids.GroupID)
		for member := range former {
			if _, isRecorded := recorded[member]; !isRecorded {
				delete(former, member)
			}
		}
		if err := host.checkFormerMembers(self, former); err != nil {
			host.stop(err)
		}
	}
}
