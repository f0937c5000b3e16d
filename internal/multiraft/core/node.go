// Package core is the protocol logic of a node that hosts many Raft groups. It
// does no I/O, starts no goroutine and has no clock: a driver passes it inputs,
// calls ProcessOutputs, and performs what it asks of the Environment. The same
// inputs, times and seed give the same outputs.
//
// Invariants:
//   - A vote, a vote request or an append acknowledgement, including a leader's
//     to itself, is released only when every earlier log update is durable.
//     Everything else is sent immediately, so a leader writes in parallel with its
//     followers and commits without its own disk if they are faster.
//   - Only committed entries are applied. The database may be ahead of the log
//     after a crash, or behind it; recovery handles both.
//   - A replica that may have lost votes or acknowledgements is silent until its peers
//     have bounded them. A node that has lost a whole replica takes a new id (N6).
package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// Environment performs the node's I/O. Its methods must not block or call the
// Node, and own their arguments. A disk error ends the node: the driver then
// reports no completion.
type Environment interface {
	// Send sends envelope to the node at address. It may lose, delay, duplicate
	// and reorder envelopes.
	Send(address string, envelope *multiraftpb.Envelope)
	// AppendLog starts a raftlog.Log.Append, which CompleteLogAppend ends. At
	// most one runs at a time.
	AppendLog(record *multiraftpb.LogRecord, switchesSegment bool)
	// RunJob starts a statestore.Store.RunJob, which CompleteJob ends. At most
	// one per group runs at a time.
	RunJob(job *statestore.Job)
	// FlushState starts a statestore.Store.Flush, which CompleteFlush ends.
	FlushState()
	// SendSnapshot starts a transfer, which CompleteSnapshotTransfer ends.
	SendSnapshot(transfer *SnapshotTransfer)
	// PublishStatus reports the first or a changed status of a group. It
	// precedes the group's first job.
	PublishStatus(group ids.GroupID, status Status)
	// ReadMonotonicClock returns the time since an arbitrary earlier instant. It affects only which followers get
	// entries first. All timeouts count ticks.
	ReadMonotonicClock() time.Duration
}

// Options configures a Node.
type Options struct {
	Address        string
	InitialMembers []string
	InitialGroups  []GroupPlan
	// ForbidsBootstrap keeps the node from bootstrapping a cluster until AllowBootstrap.
	ForbidsBootstrap bool
	// StickyGroups do not return their leadership to the preferred leader.
	StickyGroups []ids.GroupID
	// PrepareTransfer, if not nil, delays a healthy leader's transfer until it returns true.
	PrepareTransfer func(ids.GroupID) (isReady bool)
	// ObserveFollowerRead, if not nil, is called on a leader before it lets a follower serve reads. It must not block.
	ObserveFollowerRead func(ids.GroupID)
	// Fingerprint changes when the data directory is copied.
	Fingerprint string
	// HighWaterMark is the last one that an earlier run stored, or the zero value.
	HighWaterMark raftlog.HighWaterMark
	// StartTimeMicroseconds is the Unix time of this start.
	StartTimeMicroseconds uint64
	// SegmentBytes is the size at which the log switches segments.
	SegmentBytes int64
	Random       *rand.Rand
	Logger       *slog.Logger
}

// Node is the state of all replicas of one node. It is not safe for concurrent use.
type Node struct {
	options     Options
	environment Environment
	// identity is replaced, never modified: log records share it.
	identity  *multiraftpb.Identity
	tickCount uint64

	groups map[ids.GroupID]*group
	// sortedGroups has the values of groups in order of id.
	sortedGroups []*group
	// dirtyGroups may have output.
	dirtyGroups []*group

	writer    logWriter
	outbox    outbox
	boot      bootState
	peers     peerTable
	latencies latencyTable
	senders   senderTable
	peerNodes map[ids.NodeID]peerNode
	// nodeAddresses are those of SetNodeAddresses.
	nodeAddresses []string

	// isStalled is true while disk I/O is overdue.
	isStalled      bool
	hasOverdueRead bool
	fullness       Fullness

	impairedNodes []ids.NodeID
	slowNodes     []ids.NodeID

	isShortOfCPU     bool
	appendLatencies  appendLatencyTable
	nextRevisionTime time.Duration

	// isStopping is true since handoverTick.
	isStopping   bool
	handoverTick uint64
}

// Tick advances the node's clock by one heartbeat interval. A driver that falls
// behind must skip ticks, so that a pause of this node starts no election.
func (node *Node) Tick() {
	node.tickCount++
	node.latencies.deleteExpired(node.tickCount)
	node.senders.deleteExpired(node.tickCount)
	node.appendLatencies.publishEstimates()
	node.nextRevisionTime = 0
	node.tickPeerNodes()
	node.tickDiskHealth()
	if node.isAwaitingBootstrap() {
		node.tickBootstrap()
	}
	node.boot.lacksWitnesses = false
	for _, group := range node.sortedGroups {
		group.markDirty()
		if group.replica != nil {
			node.boot.lacksWitnesses = node.boot.lacksWitnesses || !group.replica.hasWitnesses
			group.replica.tick()
		}
	}
}

// Receive processes an envelope from a peer.
func (node *Node) Receive(envelope *multiraftpb.Envelope) {
	if !node.admitEnvelope(envelope) {
		return
	}
	node.latencies.recordEnvelope(envelope, node.tickCount)
	node.senders.recordEnvelope(envelope, node.tickCount)
	if envelope.IsProbe && !node.refusesBootstrapWith(envelope) {
		node.answerProbe(envelope)
	}
	if reply := envelope.ProbeReply; reply != nil && !reply.IsRolledBack && reply.BootId == node.boot.id {
		node.receiveProbeReply(envelope)
	}
	for _, notice := range envelope.Notices {
		node.receiveNotice(envelope, notice)
	}
	for _, message := range envelope.Messages {
		if replica := node.getTargetReplica(message.Group, message.To); replica != nil {
			replica.receiveMessage(envelope.Address, message)
		}
	}
	for _, query := range envelope.ReadQueries {
		if replica := node.getTargetReplica(query.Group, query.To); replica != nil {
			replica.answerReadQuery(envelope.Address, query)
		}
	}
	for _, confirmation := range envelope.ReadConfirmations {
		if replica := node.getTargetReplica(confirmation.Group, confirmation.To); replica != nil {
			replica.receiveReadConfirmation(confirmation)
		}
	}
}

// ProcessOutputs passes the effects of all inputs so far to the Environment.
// Inputs between two calls share log records, envelopes and read rounds.
func (node *Node) ProcessOutputs() {
	node.reviseMajorities()
	for i := 0; i < len(node.dirtyGroups); i++ {
		group := node.dirtyGroups[i]
		group.isDirty = false
		group.processOutputs()
	}
	node.dirtyGroups = node.dirtyGroups[:0]
	node.sendEnvelopes()
	node.startLogAppend()
}

// Close fails every outstanding request. The node takes no further input.
func (node *Node) Close() {
	for r := range node.iterateReplicas {
		r.close()
	}
}

// GetID returns the node's id, or 0 until it has bootstrapped or joined a cluster.
func (node *Node) GetID() ids.NodeID { return ids.NodeID(node.identity.Node) }

// GetClusterID returns the id that all nodes of the cluster share, or 0 while GetID does.
func (node *Node) GetClusterID() uint64 { return node.identity.ClusterId }

// getReplica returns this node's replica of a group, or nil.
func (node *Node) getReplica(id ids.GroupID) *replica {
	if group := node.groups[id]; group != nil {
		return group.replica
	}
	return nil
}

// getTargetReplica returns the replica with the given id, if it can process a message.
func (node *Node) getTargetReplica(group uint32, id uint64) *replica {
	replica := node.getReplica(ids.GroupID(group))
	if replica == nil || replica.id != id || !replica.isParticipating() {
		return nil
	}
	return replica
}

func (node *Node) getOrCreateGroup(id ids.GroupID) *group {
	if node.groups[id] == nil {
		created := &group{node: node, id: id}
		node.groups[id] = created
		index, _ := slices.BinarySearchFunc(node.sortedGroups, id,
			func(g *group, id ids.GroupID) int { return int(g.id) - int(id) })
		node.sortedGroups = slices.Insert(node.sortedGroups, index, created)
	}
	return node.groups[id]
}

// iterateReplicas yields the replicas in order of group.
func (node *Node) iterateReplicas(yield func(*replica) bool) {
	for _, group := range node.sortedGroups {
		if group.replica != nil && !yield(group.replica) {
			return
		}
	}
}

func (node *Node) hasReplicas() bool {
	return slices.ContainsFunc(node.sortedGroups, func(g *group) bool { return g.replica != nil })
}

// generateID returns a random number other than 0.
func (node *Node) generateID() uint64 { return node.options.Random.Uint64() | 1 }
