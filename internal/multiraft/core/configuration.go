package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A configuration changes by one replica per entry. The context of the
// raftpb.ConfChange is the address of an added replica or, with the type
// ConfChangeUpdateNode, a Membership.

type indexedConfiguration struct {
	index         uint64
	configuration *multiraftpb.Configuration
}

func encodeChange(changeType raftpb.ConfChangeType, replicaID uint64, context []byte) []byte {
	data, err := proto.Marshal(&raftpb.ConfChange{Type: &changeType, NodeId: &replicaID, Context: context})
	assertSuccess(err)
	return data
}

func encodeMembershipChange(membership *multiraftpb.Membership) []byte {
	context, err := membership.MarshalVT()
	assertSuccess(err)
	return encodeChange(raftpb.ConfChangeUpdateNode, 0, context)
}

func (r *replica) applyConfigurationChange(entry *raftpb.Entry) {
	change := new(raftpb.ConfChange)
	assertSuccess(proto.Unmarshal(entry.Data, change))
	r.configuration, r.configurationTick = r.configuration.CloneVT(), r.node.tickCount
	r.configuration.LastRemovedId = 0
	if change.GetType() == raftpb.ConfChangeUpdateNode {
		membership := new(multiraftpb.Membership)
		assertSuccess(membership.UnmarshalVT(change.Context))
		setMembership(r.configuration, membership)
		r.contacts = slices.DeleteFunc(r.contacts, func(known contact) bool {
			return findReplica(r.configuration, known.id) != nil
		})
		return
	}
	id := change.GetNodeId()
	r.logger.Debug("changed the configuration", "change", change.GetType(), "subject", fmt.Sprintf("%x", id))
	if subject := findReplica(r.configuration, id); subject != nil && !subject.IsLearner &&
		change.GetType() == raftpb.ConfChangeRemoveNode {
		r.configuration.LastRemovedId = id
	}
	r.configuration.Replicas = slices.DeleteFunc(r.configuration.Replicas,
		func(peer *multiraftpb.Replica) bool { return peer.Id == id })
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		r.configuration.Replicas = append(r.configuration.Replicas, &multiraftpb.Replica{
			Id: id, Address: string(change.Context), IsLearner: change.GetType() == raftpb.ConfChangeAddLearnerNode,
		})
	}
	r.raft.ApplyConfChange(change)
	if r.leadership != nil {
		r.updateFollowers()
	}
}

func setMembership(configuration *multiraftpb.Configuration, membership *multiraftpb.Membership) {
	if configuration.Membership != nil && membership.Version <= configuration.Membership.Version {
		return
	}
	if configuration.Membership = membership; membership.Members[0].FirstDiskId != 0 {
		configuration.FirstMembership = membership.CloneVT()
	}
	for _, peer := range configuration.Replicas {
		if member := findMember(configuration, getNodeOf(peer.Id)); member != nil {
			peer.Address = member.Address
		}
	}
}

func makeConfState(configuration *multiraftpb.Configuration) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, peer := range configuration.Replicas {
		if peer.IsLearner {
			state.Learners = append(state.Learners, peer.Id)
		} else {
			state.Voters = append(state.Voters, peer.Id)
		}
	}
	return state
}

// findReplica returns the replica with the given id, or nil.
func findReplica(configuration *multiraftpb.Configuration, id uint64) *multiraftpb.Replica {
	for _, peer := range configuration.Replicas {
		if peer.Id == id {
			return peer
		}
	}
	return nil
}

// findReplicaOnNode returns the node's learner or voter, or nil.
func findReplicaOnNode(configuration *multiraftpb.Configuration, node ids.NodeID, isLearner bool) *multiraftpb.Replica {
	for _, peer := range configuration.Replicas {
		if getNodeOf(peer.Id) == node && peer.IsLearner == isLearner {
			return peer
		}
	}
	return nil
}

// findMember returns the member with the given node id, or nil.
func findMember(configuration *multiraftpb.Configuration, node ids.NodeID) *multiraftpb.Member {
	for _, member := range configuration.GetMembership().GetMembers() {
		if ids.NodeID(member.Node) == node {
			return member
		}
	}
	return nil
}

func countVoters(configuration *multiraftpb.Configuration) (count int) {
	for _, peer := range configuration.Replicas {
		if !peer.IsLearner {
			count++
		}
	}
	return count
}
