package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// MaxCommandBytes is the size limit of one command.
	MaxCommandBytes = 4 << 20

	// A leader refuses proposals beyond these limits as Overloaded.
	maxUncommittedBytes = 32 << 20
	maxProposalCount    = 1 << 16
)

type proposal struct {
	// data is a command, or an encoded raftpb.ConfChange.
	data   []byte
	waiter Waiter
	// index is set when the proposal enters the log.
	term, index uint64
}

// Propose replicates and applies command. If term is not 0, the command enters
// the log only in that term.
func (node *Node) Propose(group ids.GroupID, term uint64, command []byte, waiter Waiter) {
	if len(command) == 0 || len(command) > MaxCommandBytes {
		waiter.Complete(nil, 0, fserr.New(fserr.Invalid, "the command has %d bytes, expected 1 to %d",
			len(command), MaxCommandBytes))
		return
	}
	r := node.getLeader(group, waiter)
	if r == nil {
		return
	}
	switch l := r.leadership; {
	case term != 0 && term != l.term:
		waiter.Complete(nil, 0, r.newNotLeaderError())
	case l.uncommittedBytes > maxUncommittedBytes || node.writer.isBacklogged() ||
		len(l.queued)+len(l.uncommitted)+len(r.applier.proposals) >= maxProposalCount:
		waiter.Complete(nil, 0, fserr.New(fserr.Overloaded, "group %d has too many unapplied proposals", group))
	default:
		l.queued = append(l.queued, &proposal{data: command, waiter: waiter, term: l.term})
		l.uncommittedBytes += len(command)
	}
}

// getLeader returns the replica if it leads. Otherwise it fails waiter.
func (node *Node) getLeader(group ids.GroupID, waiter Waiter) *replica {
	r := node.getReplica(group)
	switch {
	case r == nil:
		waiter.Complete(nil, 0, fserr.New(fserr.NotLeader, "node %d has no replica of group %d", node.GetID(), group))
	case r.leadership == nil:
		waiter.Complete(nil, 0, r.newNotLeaderError())
	default:
		r.group.markDirty()
		return r
	}
	return nil
}

func (r *replica) newNotLeaderError() error {
	err := fserr.New(fserr.NotLeader, "node %d does not lead group %d in the required term",
		getNodeOf(r.id), r.group.id)
	if r.leaderID != 0 && r.leaderID != r.id {
		err.Redirect = r.getAddress(r.leaderID)
	}
	return err
}

func (r *replica) newUnknownOutcomeError() error {
	return fserr.New(fserr.Unavailable, "node %d lost the leadership of group %d with the proposal in its log",
		getNodeOf(r.id), r.group.id)
}

func failProposals(proposals []*proposal, err error) {
	for _, p := range proposals {
		p.waiter.Complete(nil, 0, err)
	}
}

// submitProposals passes queued proposals to raft, which has no other output.
func (r *replica) submitProposals() {
	l := r.leadership
	switch {
	case l.transfer.targetID != 0:
		r.continueTransfer()
	case len(l.queuedChanges) > 0 && r.canChangeConfiguration():
		r.appendProposals(raftpb.EntryConfChange, l.queuedChanges[:1])
		l.queuedChanges = l.queuedChanges[1:]
		l.changeIndex = r.log.getLast().index + 1
		r.group.markDirty()
	case len(l.queued) > 0:
		r.appendProposals(raftpb.EntryNormal, l.queued)
		l.queued = dropFirst(l.queued, len(l.queued))
	}
}

// appendProposals requires that r.log has all of raft's entries.
func (r *replica) appendProposals(entryType raftpb.EntryType, proposals []*proposal) {
	l := r.leadership
	entries := make([]*raftpb.Entry, len(proposals))
	for i, p := range proposals {
		p.index = r.log.getLast().index + 1 + uint64(i)
		entries[i] = &raftpb.Entry{Data: p.data}
		if entryType != raftpb.EntryNormal {
			entries[i].Type = entryType.Enum()
		}
	}
	if err := r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: entries}); err != nil {
		for _, p := range proposals {
			l.uncommittedBytes -= len(p.data)
		}
		failProposals(proposals, r.newNotLeaderError())
		return
	}
	l.uncommitted = append(l.uncommitted, proposals...)
	r.node.recordSentAppend(&l.unacknowledged, proposals[len(proposals)-1].index)
}

// takeCommitted removes the proposals up to commitIndex. A leader never replaces
// its own entries, so the index identifies a proposal.
func (l *leadership) takeCommitted(commitIndex uint64) []*proposal {
	count := 0
	for ; count < len(l.uncommitted) && l.uncommitted[count].index <= commitIndex; count++ {
		l.uncommittedBytes -= len(l.uncommitted[count].data)
	}
	committed := l.uncommitted[:count]
	l.uncommitted = l.uncommitted[count:]
	return committed
}
