package core

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// The raft library's types have pointer fields and only reflective encoding.
// These functions convert them from and to the wire types.

// newRaftEntry allocates the entry and the targets of its pointers together.
func newRaftEntry(term, index uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	block := &struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}{term: term, index: index, entryType: entryType}
	block.entry.Term, block.entry.Index, block.entry.Type, block.entry.Data = &block.term,
		&block.index, &block.entryType, data
	return &block.entry
}

func newRaftSnapshot(last logPosition, configuration *multiraftpb.Configuration) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{
			Term: &last.term, Index: &last.index, ConfState: makeConfState(configuration),
		},
	}
}

func encodeEntries(entries []*raftpb.Entry) []*multiraftpb.Entry {
	if len(entries) == 0 {
		return nil
	}
	block := make([]multiraftpb.Entry, len(entries))
	encoded := make([]*multiraftpb.Entry, len(entries))
	for i, entry := range entries {
		encoded[i] = &block[i]
		block[i].Term, block[i].Index, block[i].Type, block[i].Data = entry.GetTerm(),
			entry.GetIndex(), int32(entry.GetType()), entry.Data
	}
	return encoded
}

func encodeMessage(group ids.GroupID, message *raftpb.Message) *multiraftpb.Message {
	return &multiraftpb.Message{
		Group: uint32(group), Type: int32(message.GetType()), To: message.GetTo(), From: message.GetFrom(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		Entries: encodeEntries(message.Entries),
	}
}

// decodeMessage returns a message that points into message.
func decodeMessage(message *multiraftpb.Message) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Type), To: &message.To, From: &message.From,
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
		Entries: make([]*raftpb.Entry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		decoded.Entries[i] = &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		}
	}
	return decoded
}

// isWellFormed reports whether message is one that a peer sends. The raft
// library panics on some others.
func isWellFormed(message *multiraftpb.Message) bool {
	for offset, entry := range message.Entries {
		if entry.Index != message.Index+1+uint64(offset) || entry.Term > message.Term {
			return false
		}
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeatResp:
		return message.Term != 0 && len(message.Context) == 0
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return message.Term != 0
	default:
		return false
	}
}

// raftLogger keeps the raft library's errors. Replicas log their own changes of
// state, in place of its many lines per election.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(values ...any) { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Fatal(values ...any) { l.Panic(values...) }
func (raftLogger) Panic(values ...any)   { panic(fmt.Sprint(values...)) }

func (l raftLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any) { l.Panic(fmt.Sprintf(format, values...)) }

// assertSuccess panics on an error that only a bug can cause.
func assertSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
