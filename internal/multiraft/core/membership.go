package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A leader invites each member that has no active replica. The member creates
// one with a new random id if it has none, and announces it. The leader adds it
// as a learner, waits until it has caught up, removes the member's previous
// replica and promotes the new one. Raft messages never create a replica, so a
// deleted one cannot return. A new member and an emptied one are the same case.

const (
	invitationIntervalTicks = 2
	maxQueuedChangeCount    = 16
	// removalDelayTicks is the minimum time by which a removed replica outlives the change.
	removalDelayTicks = 40
)

// SetMembers logs the desired members of a group, unless version is not above
// the logged one.
func (node *Node) SetMembers(group ids.GroupID, version uint64, members []Member, waiter Waiter) {
	membership, err := makeMembership(version, members)
	if err != nil {
		waiter.Complete(nil, 0, err)
		return
	}
	r := node.getLeader(group, waiter)
	switch {
	case r == nil:
	case len(r.leadership.queuedChanges) >= maxQueuedChangeCount:
		waiter.Complete(nil, 0, fserr.New(fserr.Overloaded, "group %d has %d queued membership changes",
			group, maxQueuedChangeCount))
	default:
		r.leadership.queueChange(encodeMembershipChange(membership), waiter)
	}
}

// ListMembers returns the committed members of all groups, each with one of its groups.
func (node *Node) ListMembers() map[Member]ids.GroupID {
	members := map[Member]ids.GroupID{}
	for r := range node.iterateReplicas {
		r.processReady()
		for _, member := range r.configuration.GetMembership().GetMembers() {
			members[Member{ids.NodeID(member.Node), member.Address}] = r.group.id
		}
	}
	return members
}

func makeMembership(version uint64, members []Member) (*multiraftpb.Membership, error) {
	if len(members) == 0 {
		return nil, fserr.New(fserr.Invalid, "members is empty")
	}
	membership := &multiraftpb.Membership{Version: version}
	for i, member := range members {
		isRepeated := slices.ContainsFunc(members[:i], func(other Member) bool {
			return other.Node == member.Node || other.Address == member.Address
		})
		if member.Node == 0 || member.Address == "" || isRepeated {
			return nil, fserr.New(fserr.Invalid, "members[%d] has an empty or repeated node %d or address %q",
				i, member.Node, member.Address)
		}
		membership.Members = append(membership.Members, &multiraftpb.Member{
			Node: uint32(member.Node), Address: member.Address,
		})
	}
	return membership, nil
}

// nopWaiter is the waiter of a change that the next tick retries if necessary.
type nopWaiter struct{}

func (nopWaiter) Complete(any, uint64, error) {}

func (l *leadership) queueChange(data []byte, waiter Waiter) {
	l.queuedChanges = append(l.queuedChanges, &proposal{data: data, waiter: waiter, term: l.term})
	l.uncommittedBytes += len(data)
}

func (r *replica) canChangeConfiguration() bool { return r.leadership.changeIndex <= r.applied.index }

func (r *replica) hasActiveReplicaOn(node ids.NodeID) bool {
	return node == getNodeOf(r.id) || slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return getNodeOf(f.id) == node && f.isActive(r.node.tickCount)
	})
}

func (r *replica) inviteMembers() {
	if r.node.tickCount%invitationIntervalTicks != 0 {
		return
	}
	for _, member := range r.configuration.Membership.Members {
		if !r.hasActiveReplicaOn(ids.NodeID(member.Node)) {
			r.node.outbox.addNotice(r.node.resolveAddress(ids.NodeID(member.Node), member.Address), &multiraftpb.Notice{
				Kind: multiraftpb.Notice_KIND_INVITATION, Group: uint32(r.group.id), Node: member.Node,
				FirstMembership: r.getFirstMembership(ids.NodeID(member.Node)),
			})
		}
	}
}

// reconcileConfiguration queues the next step toward the membership, and
// reports whether there is one.
func (r *replica) reconcileConfiguration() bool {
	var change []byte
	for _, member := range r.configuration.Membership.Members {
		if change = r.planAddition(member); change != nil {
			break
		}
	}
	if change == nil {
		change = r.planRemoval()
	}
	if change == nil && r.configuration.LastRemovedId != 0 {
		// Until a majority has logged the commit of a removal, it may need the removed
		// replica's vote. The commit of any later change proves that it has.
		change = encodeMembershipChange(r.configuration.Membership)
	}
	if change != nil {
		r.leadership.queueChange(change, nopWaiter{})
	}
	return change != nil
}

// planAddition returns the next change that gives member a voter, or nil.
func (r *replica) planAddition(member *multiraftpb.Member) []byte {
	l, node := r.leadership, ids.NodeID(member.Node)
	learner, voter := findReplicaOnNode(r.configuration, node, true), findReplicaOnNode(r.configuration, node, false)
	announcedID := l.announcements[node]
	if announcedID == 0 || findReplica(r.configuration, announcedID) != nil || r.hasActiveReplicaOn(node) {
		announcedID = 0
		delete(l.announcements, node)
	}
	switch {
	case announcedID != 0 && learner != nil:
		return encodeChange(raftpb.ConfChangeRemoveNode, learner.Id, nil)
	case announcedID != 0:
		return encodeChange(raftpb.ConfChangeAddLearnerNode, announcedID, []byte(member.Address))
	case learner == nil:
		return nil
	case voter != nil &&
		(voter.Id == r.id || l.findFollower(voter.Id).responseTick > l.findFollower(learner.Id).responseTick):
		// The learner came from a delayed announcement.
		return encodeChange(raftpb.ConfChangeRemoveNode, learner.Id, nil)
	case l.findFollower(learner.Id).caughtUpTicks == 0:
		return nil
	case voter != nil:
		// The voter is gone permanently, so its removal cannot weaken a majority.
		return encodeChange(raftpb.ConfChangeRemoveNode, voter.Id, nil)
	default:
		return encodeChange(raftpb.ConfChangeAddNode, learner.Id, []byte(member.Address))
	}
}

// planRemoval returns the removal of a follower that is not on a member, or nil.
// A voter is removed only when all members vote and an active majority remains.
// A leader that is not on a member transfers its leadership instead.
func (r *replica) planRemoval() []byte {
	allMembersVote := !slices.ContainsFunc(r.configuration.Membership.Members, func(member *multiraftpb.Member) bool {
		return findReplicaOnNode(r.configuration, ids.NodeID(member.Node), false) == nil
	})
	for _, removed := range r.leadership.followers {
		if findMember(r.configuration, getNodeOf(removed.id)) != nil {
			continue
		}
		activeCount := 1
		for _, f := range r.leadership.followers {
			if f != removed && !f.isLearner && f.caughtUpTicks > 0 {
				activeCount++
			}
		}
		if removed.isLearner || allMembersVote && activeCount > (countVoters(r.configuration)-1)/2 {
			return encodeChange(raftpb.ConfChangeRemoveNode, removed.id, nil)
		}
	}
	return nil
}

func (r *replica) makeAnnouncement() *multiraftpb.Notice {
	return &multiraftpb.Notice{Kind: multiraftpb.Notice_KIND_ANNOUNCEMENT, Group: uint32(r.group.id), ReplicaId: r.id}
}

func (r *replica) announceTo(address string) { r.node.outbox.addNotice(address, r.makeAnnouncement()) }

// announceToPeers lets a replica without a leader learn that it was removed.
func (r *replica) announceToPeers() {
	for _, known := range r.contacts {
		if findReplica(r.configuration, known.id) == nil {
			r.announceTo(known.address)
		}
	}
	for _, peer := range r.configuration.Replicas {
		if getNodeOf(peer.Id) != getNodeOf(r.id) {
			notice := r.makeAnnouncement()
			notice.FirstMembership = r.getFirstMembership(getNodeOf(peer.Id))
			r.node.outbox.addNotice(r.getAddress(peer.Id), notice)
		}
	}
}

func (node *Node) receiveNotice(envelope *multiraftpb.Envelope, notice *multiraftpb.Notice) {
	node.createFirstReplica(ids.GroupID(notice.Group), notice.FirstMembership)
	r := node.getReplica(ids.GroupID(notice.Group))
	switch {
	case notice.Kind == multiraftpb.Notice_KIND_INVITATION:
		node.acceptInvitation(envelope, notice)
	case r == nil:
	case notice.Kind == multiraftpb.Notice_KIND_ANNOUNCEMENT && r.configuration.Membership != nil:
		r.receiveAnnouncement(envelope.Address, notice.ReplicaId)
	case notice.Kind == multiraftpb.Notice_KIND_REMOVAL && notice.ReplicaId == r.id:
		// A replica with a later entry may have been added after that position.
		if !(logPosition{notice.LogTerm, notice.Index}).isBefore(r.log.getLast()) {
			r.logger.Info("deleting a replica that was removed from its group")
			r.group.deleteReplica(true)
		}
	}
}

func (r *replica) receiveAnnouncement(address string, id uint64) {
	switch {
	case findMember(r.configuration, getNodeOf(id)) != nil:
		if r.leadership != nil {
			r.leadership.announcements[getNodeOf(id)] = id
		}
	case findReplica(r.configuration, id) == nil && len(r.applier.entries) == 0 &&
		id != r.configuration.LastRemovedId && r.node.tickCount-r.configurationTick >= removalDelayTicks:
		r.node.outbox.addNotice(address, &multiraftpb.Notice{
			Kind: multiraftpb.Notice_KIND_REMOVAL, Group: uint32(r.group.id), ReplicaId: id,
			LogTerm: r.applied.term, Index: r.applied.index,
		})
	}
}

func (node *Node) acceptInvitation(envelope *multiraftpb.Envelope, notice *multiraftpb.Notice) {
	if !node.adoptIdentity(envelope, notice.Node) {
		return
	}
	g := node.getOrCreateGroup(ids.GroupID(notice.Group))
	if r := g.replica; r != nil && r.suspicion != notSuspected && !r.isVerified {
		// The leader names the current voters, of which the replica may know none.
		if node.getRecentReply(envelope.Address) == nil {
			node.sendProbe(envelope.Address)
		} else if r.surveyVoters().isSuperseded {
			r.logger.Warn("deleting a replica that a later one of this node has replaced")
			g.deleteReplica(false)
		}
	}
	if g.replica == nil {
		g.createReplica(makeReplicaID(node.GetID(), uint32(node.generateID())), node.addCreationID(), nil)
		g.replica.recordContact(raft.None, envelope.Address)
		g.replica.logger.Info("created a replica on invitation")
	}
	if r := g.replica; r.isVerified {
		node.runWhenDurable(func() { r.announceTo(envelope.Address) })
	}
}
