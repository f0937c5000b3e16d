package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// SnapshotTransfer is a request to stream a group's keys to a follower.
type SnapshotTransfer struct {
	Group   ids.GroupID
	Address string

	id       uint64
	envelope *multiraftpb.Envelope
}

// CreateFirstPage returns the header of the first page for a snapshot of the
// given state. It is safe to call on any goroutine.
func (transfer *SnapshotTransfer) CreateFirstPage(state statestore.AppliedState) (*multiraftpb.SnapshotPage, error) {
	envelope := transfer.envelope.CloneVT()
	message := envelope.Messages[0]
	if state.ReplicaID != message.From || state.Term > message.Term {
		return nil, fmt.Errorf("the leadership of group %d in term %d ended before its snapshot was taken",
			transfer.Group, message.Term)
	}
	message.LogTerm, message.Index = state.Term, state.Index
	return &multiraftpb.SnapshotPage{
		Envelope: envelope, Configuration: state.Configuration, TransferId: transfer.id,
	}, nil
}

// ParseSnapshotPage returns the state that the receiver of page stages.
func ParseSnapshotPage(page *multiraftpb.SnapshotPage) (ids.GroupID, statestore.AppliedState, error) {
	messages := page.GetEnvelope().GetMessages()
	if len(messages) != 1 || raftpb.MessageType(messages[0].Type) != raftpb.MsgSnap ||
		page.Configuration.GetMembership() == nil {
		return 0, statestore.AppliedState{}, fserr.New(fserr.Invalid,
			"page %d of a snapshot lacks its message or configuration", page.PageIndex)
	}
	message := messages[0]
	state := statestore.AppliedState{
		ReplicaID: message.To, Index: message.Index, Term: message.LogTerm, Configuration: page.Configuration,
	}
	return ids.GroupID(message.Group), state, nil
}

func (r *replica) startSnapshotTransfer(message *raftpb.Message) {
	node := r.node
	node.environment.SendSnapshot(&SnapshotTransfer{
		Group: r.group.id, Address: r.getAddress(message.GetTo()), id: node.generateID(),
		envelope: node.addSenderFields(&multiraftpb.Envelope{
			Messages: []*multiraftpb.Message{encodeMessage(r.group.id, message)},
		}),
	})
}

// CompleteSnapshotTransfer reports whether the follower received every page.
func (node *Node) CompleteSnapshotTransfer(transfer *SnapshotTransfer, isSuccessful bool) {
	message := transfer.envelope.Messages[0]
	r := node.getReplica(transfer.Group)
	if r == nil || r.leadership == nil || r.id != message.From || r.leadership.term != message.Term {
		return
	}
	status := raft.SnapshotFailure
	if isSuccessful {
		status = raft.SnapshotFinish
	}
	r.raft.ReportSnapshot(message.To, status)
	r.group.markDirty()
}

// pendingSnapshot is a snapshot that raft has accepted. The replica is suspended,
// with the rest of that Ready, until the snapshot is durably in the database.
type pendingSnapshot struct {
	ready    raft.Ready
	snapshot *statestore.StagedSnapshot
}

// ReceiveSnapshot takes a finished snapshot and the envelope of its last page.
func (node *Node) ReceiveSnapshot(envelope *multiraftpb.Envelope, snapshot *statestore.StagedSnapshot) {
	message := envelope.Messages[0]
	r := node.getTargetReplica(message.Group, message.To)
	if r == nil || !node.admitEnvelope(envelope) || message.Term < r.hardState.term {
		snapshot.Discard()
		return
	}
	if r.processReady(); !r.checkLeaderLog(message, snapshot.State.Configuration.TermStarts, message.Index) {
		snapshot.Discard()
		return
	}
	r.recordContact(message.From, envelope.Address)
	decoded := decodeMessage(message)
	decoded.Snapshot = newRaftSnapshot(logPosition{snapshot.State.Term, snapshot.State.Index},
		snapshot.State.Configuration)
	r.step(decoded)
	if r.processReady(); r.installation == nil {
		snapshot.Discard()
		return
	}
	r.installation.snapshot = snapshot
	if r.leadership != nil {
		r.endLeadership()
	}
}

func (r *replica) completeInstallation() {
	installed := r.installation
	state := installed.snapshot.State
	r.logger.Info("installed a snapshot", "index", state.Index)
	if len(r.applier.entries) > 0 {
		r.reportApplied(r.applier.entries)
	}
	failProposals(r.applier.proposals, r.newUnknownOutcomeError())
	r.installation, r.applier = nil, applier{}
	r.applied, r.configuration = logPosition{state.Term, state.Index}, state.Configuration
	r.configurationTick = r.node.tickCount
	r.log = &memoryLog{base: r.applied}
	r.handleReady(&installed.ready, true)
}
