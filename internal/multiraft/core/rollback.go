package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// N6: a replica whose disk went back in time must not vote under its old id.
//
//  1. Every envelope carries the length of the sender's log, now and at its
//     start. A peer that has seen a longer log refuses the sender, which then
//     deletes its replicas and is invited back under new ids. It keeps a replica
//     whose creation id the peer has not seen with a longer log: that replica is
//     newer than the rollback, however late the report comes.
//  2. After a start, a replica sends no Raft messages until its peers have answered a probe,
//     or for verificationTicks.
//  3. In a copied directory there is no timeout: the replica waits for enough
//     voters to intersect every majority. Their memory of this disk may lag
//     their own logs, so it also obeys a voteFloor made from those logs.

const (
	verificationTicks = electionTicks
	// maxCreationIDCount bounds each envelope. Further replicas share the last id.
	maxCreationIDCount = 16
)

// bootState is what a node knows about its own disk since it started.
type bootState struct {
	// id changes with the disk id, and startID does not.
	id, startID uint64
	// sequence is the last log record that the start found.
	sequence uint64
	// identitySequence is the log record with the current identity.
	identitySequence uint64
	// isCopied is true if the fingerprint differs from that of the last start.
	isCopied bool
	// replies has the last probe reply from each address.
	replies map[string]*multiraftpb.Envelope
}

// voteFloor bounds what a replica may have promised before its disk was copied.
// Its methods admit everything if it is nil.
type voteFloor struct {
	term uint64
	last logPosition
}

func (floor *voteFloor) admitsCandidate(last logPosition) bool {
	return floor == nil || !last.isBefore(floor.last)
}

func (floor *voteFloor) admitsMessage(message *multiraftpb.Message) bool {
	messageType := raftpb.MessageType(message.Type)
	if floor == nil || messageType != raftpb.MsgVote && messageType != raftpb.MsgPreVote {
		return true
	}
	return message.Term > floor.term && floor.admitsCandidate(logPosition{message.LogTerm, message.Index})
}

func (node *Node) startBoot(logState *raftlog.State) {
	node.boot = bootState{
		id: node.generateID(), sequence: logState.Sequence, replies: map[string]*multiraftpb.Envelope{},
	}
	node.boot.startID, node.identity = node.boot.id, logState.Identity
	node.boot.isCopied = node.identity.GetFingerprint() != node.options.Fingerprint
	if node.identity == nil || node.identity.ClusterId == 0 && node.boot.isCopied {
		node.identity = &multiraftpb.Identity{DiskId: node.generateID()}
		node.boot.isCopied = false
	}
	if node.boot.isCopied {
		node.options.Logger.Warn("the data directory is a copy; its replicas wait until their peers verify it")
	}
	node.updateIdentity(func(identity *multiraftpb.Identity) { identity.Fingerprint = node.options.Fingerprint })
}

func (node *Node) updateIdentity(update func(*multiraftpb.Identity)) {
	node.identity = node.identity.CloneVT()
	update(node.identity)
	node.writer.getPendingRecord().Identity = node.identity
	node.boot.identitySequence = node.writer.getPendingSequence()
}

func (r *replica) tickVerification() {
	switch {
	case !r.isVerified:
		if r.node.tickCount%verificationTicks == 0 {
			r.announceToPeers()
		}
		r.verify()
	case r.isCopied && r.leaderID != 0 && r.floor.admitsCandidate(r.log.getLast()):
		// The log has reached the floor, in a term whose election is over.
		r.isCopied = false
		r.logUpdate(nil, false)
	}
}

func (node *Node) sendProbe(address string) {
	if address != node.options.Address {
		node.outbox.getItem(address).envelope.IsProbe = true
	}
}

// admitEnvelope reports whether the sender is in this cluster, or in none, and
// has not lost part of its log.
func (node *Node) admitEnvelope(envelope *multiraftpb.Envelope) bool {
	if envelope.ClusterId != node.identity.ClusterId && envelope.ClusterId != 0 && node.identity.ClusterId != 0 {
		return false
	}
	if !node.recordPeerNode(envelope) {
		return false
	}
	refusal := node.peers.recordEnvelope(envelope, node.tickCount)
	if refusal == nil {
		return true
	}
	if peer, isKnown := node.peerNodes[ids.NodeID(envelope.Node)]; isKnown {
		peer.admittedBootID = 0
		node.peerNodes[ids.NodeID(envelope.Node)] = peer
	}
	if !envelope.ProbeReply.GetIsRolledBack() {
		node.outbox.getItem(envelope.Address).envelope.ProbeReply = refusal
	}
	return false
}

func (node *Node) answerProbe(envelope *multiraftpb.Envelope) {
	reply := &multiraftpb.ProbeReply{BootId: envelope.BootId}
	if envelope.ClusterId == 0 {
		reply.Bootstrap = node.identity.Bootstrap
	}
	for r := range node.iterateReplicas {
		r.processReady()
		last := r.log.getLast()
		if r.installation != nil {
			last = logPosition{r.installation.snapshot.State.Term, r.installation.snapshot.State.Index}
		}
		reply.Positions = append(reply.Positions, &multiraftpb.ReplicaPosition{
			Group: uint32(r.group.id), ReplicaId: r.id, Term: max(r.hardState.term, last.term),
			LogTerm: last.term, Index: last.index,
			VoterIds: makeConfState(r.configuration).Voters, Commit: r.hardState.commit,
		})
	}
	// A floor that names an entry which no disk holds might never be reached.
	node.runWhenDurable(func() { node.outbox.getItem(envelope.Address).envelope.ProbeReply = reply })
}

func (node *Node) receiveProbeReply(envelope *multiraftpb.Envelope) {
	if envelope.ProbeReply.IsRolledBack {
		node.options.Logger.Warn("the data directory is out of date; rejoining with new replicas",
			"peer", envelope.Address)
		node.retireDisk(envelope.ProbeReply.IntactCreationIds)
		return
	}
	node.boot.replies[envelope.Address] = envelope
	if node.isAwaitingBootstrap() {
		node.continueBootstrap()
	}
	for r := range node.iterateReplicas {
		if !r.isVerified {
			r.verify()
		}
	}
}

// retireDisk deletes every replica that may have lost part of its past, and takes an
// identity that the reporting peer accepts. If only that peer's intactCreationIDs spare a
// replica, the disk id stays: a peer of release 0.2.0 knows a later rollback by no other id.
func (node *Node) retireDisk(intactCreationIDs []uint64) {
	var keepsDiskID bool
	for r := range node.iterateReplicas {
		switch {
		case r.isTrusted:
		case slices.Contains(intactCreationIDs, r.creationID):
			keepsDiskID = true
		default:
			r.group.deleteReplica(false)
		}
	}
	node.updateIdentity(func(identity *multiraftpb.Identity) {
		if keepsDiskID {
			// The report may predate the last creation id, or another peer's report.
			retiredIDCount := 1 + slices.Index(identity.CreationIds, intactCreationIDs[0])
			identity.RetiredIdCount = max(identity.RetiredIdCount, uint32(retiredIDCount))
			return
		}
		node.boot.id = node.generateID()
		identity.DiskId, identity.CreationIds, identity.RetiredIdCount = node.generateID(), nil, 0
	})
	for r := range node.iterateReplicas {
		if r.isTrusted {
			r.creationID = node.addCreationID()
			r.logUpdate(nil, false)
		}
	}
}

// addCreationID returns the creation id for a replica of the next log record.
func (node *Node) addCreationID() uint64 {
	ids := node.identity.CreationIds
	switch {
	case slices.Contains(ids, node.boot.startID):
	case len(ids) >= maxCreationIDCount:
		return ids[len(ids)-1]
	default:
		// An id that a crash undoes is harmless, so envelopes need not wait as for updateIdentity.
		node.identity = node.identity.CloneVT()
		node.identity.CreationIds = append(node.identity.CreationIds, node.boot.startID)
		node.writer.getPendingRecord().Identity = node.identity
	}
	return node.boot.startID
}

// checkAcknowledgedIndex deletes the replica, and reports false, if a heartbeat
// shows that it once acknowledged an entry that it lacks.
func (r *replica) checkAcknowledgedIndex(heartbeat *multiraftpb.Message) bool {
	if heartbeat.Commit <= r.log.getLast().index {
		return true
	}
	if r.processReady(); heartbeat.Commit <= r.log.getLast().index || heartbeat.Term < r.hardState.term {
		return true
	}
	r.logger.Warn("the log lacks acknowledged entries; rejoining with a new replica",
		"acknowledged_index", heartbeat.Commit)
	r.group.deleteReplica(false)
	return false
}

// verify probes the voters that have not answered, and lets the replica
// send Raft messages when enough have.
func (r *replica) verify() {
	node := r.node
	if r.applied.index < r.hardState.commit {
		return // The configuration is not current yet.
	}
	floor := &voteFloor{term: r.hardState.term, last: r.log.getLast()}
	var peerCount, replyCount, witnessCount int
	var witnessID uint64
	for _, peer := range r.configuration.Replicas {
		if peer.IsLearner || getNodeOf(peer.Id) == getNodeOf(r.id) {
			continue
		}
		peerCount++
		address := r.getAddress(peer.Id)
		reply := node.boot.replies[address]
		if reply != nil {
			replyCount++
		}
		if reported := r.findWitnessPosition(reply.GetProbeReply(), peer.Id); reported != nil {
			floor.raise(reported)
			witnessCount, witnessID = witnessCount+1, peer.Id
		} else if r.probeTick != node.tickCount {
			node.sendProbe(address)
		}
	}
	r.probeTick = node.tickCount
	if r.firstProbeTick == 0 {
		r.firstProbeTick = node.tickCount
	}
	switch {
	case !r.isCopied:
		r.isVerified = replyCount == peerCount || node.tickCount-r.firstProbeTick >= verificationTicks
	case r.configuration.Membership == nil:
		r.group.deleteReplica(false)
	case witnessCount >= min(peerCount, peerCount/2+1):
		// A majority with this replica has at least (peerCount+1)/2 of the peers.
		r.isVerified, r.isTrusted, r.floor = true, witnessCount == peerCount, floor
		if floor.term > r.hardState.term {
			r.step(&raftpb.Message{
				Type: raftpb.MsgHeartbeatResp.Enum(), From: &witnessID, To: &r.id, Term: &floor.term,
			})
		}
	}
}

// findWitnessPosition returns the position of a peer in reply, or nil. It ignores
// a peer that knows a voter which is newer than this replica's configuration:
// there may then be a majority that the peers of this replica do not intersect.
func (r *replica) findWitnessPosition(reply *multiraftpb.ProbeReply, peerID uint64) *multiraftpb.ReplicaPosition {
	isUnknown := func(id uint64) bool { return findReplica(r.configuration, id) == nil }
	for _, reported := range reply.GetPositions() {
		if ids.GroupID(reported.Group) == r.group.id && reported.ReplicaId == peerID &&
			(reported.Commit <= r.hardState.commit || !slices.ContainsFunc(reported.VoterIds, isUnknown)) {
			return reported
		}
	}
	return nil
}

func (floor *voteFloor) raise(reported *multiraftpb.ReplicaPosition) {
	floor.term = max(floor.term, reported.Term)
	if last := (logPosition{reported.LogTerm, reported.Index}); floor.last.isBefore(last) {
		floor.last = last
	}
}
