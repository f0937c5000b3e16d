package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// entryOverheadBytes approximates the cost of an entry beyond its data.
const entryOverheadBytes = 48

// storedEntry has one pointer where a raftpb.Entry has six, which matters to
// the garbage collector.
type storedEntry struct {
	term      uint64
	entryType raftpb.EntryType
	data      []byte
}

// memoryLog holds the retained entries of one replica, durable or not.
type memoryLog struct {
	// entries[i] has the index base.index+1+i.
	base      logPosition
	entries   []storedEntry
	sizeBytes int64
}

func (log *memoryLog) getLast() logPosition {
	if len(log.entries) == 0 {
		return log.base
	}
	return logPosition{log.entries[len(log.entries)-1].term, log.base.index + uint64(len(log.entries))}
}

func (log *memoryLog) getEntry(index uint64) *storedEntry {
	return &log.entries[index-log.base.index-1]
}

// appendEntries replaces the entries from the index of the first of entries.
func (log *memoryLog) appendEntries(entries []*multiraftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keptCount := entries[0].Index - log.base.index - 1
	log.sizeBytes -= getSizeBytes(log.entries[keptCount:])
	log.entries = log.entries[:keptCount]
	for _, entry := range entries {
		log.entries = append(log.entries, storedEntry{entry.Term, raftpb.EntryType(entry.Type), entry.Data})
	}
	log.sizeBytes += getSizeBytes(log.entries[keptCount:])
}

// truncateThrough drops the entries up to and including index.
func (log *memoryLog) truncateThrough(index uint64) {
	if index > log.base.index {
		count := index - log.base.index
		log.base = logPosition{log.getEntry(index).term, index}
		log.sizeBytes -= getSizeBytes(log.entries[:count])
		log.entries = slices.Clone(log.entries[count:])
	}
}

// getEntriesAfter returns the entries whose index exceeds index.
func (log *memoryLog) getEntriesAfter(index uint64) []*multiraftpb.Entry {
	var entries []*multiraftpb.Entry
	for _, stored := range log.entries[index-log.base.index:] {
		index++
		entries = append(entries, &multiraftpb.Entry{
			Term: stored.term, Index: index, Type: int32(stored.entryType), Data: stored.data,
		})
	}
	return entries
}

func getSizeBytes(entries []storedEntry) (sizeBytes int64) {
	for _, entry := range entries {
		sizeBytes += int64(len(entry.data)) + entryOverheadBytes
	}
	return sizeBytes
}

// raftStorage presents a replica to the raft library as a raft.Storage.
type raftStorage replica

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.hardState
	return &raftpb.HardState{
		Term: &state.term, Vote: &state.vote, Commit: &state.commit,
	}, makeConfState(s.configuration), nil
}

func (s *raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var sizeBytes uint64
	for index := low; index < high; index++ {
		stored := s.log.getEntry(index)
		if sizeBytes += uint64(len(stored.data)) + entryOverheadBytes; sizeBytes > maxBytes && index > low {
			break
		}
		entries = append(entries, newRaftEntry(stored.term, index, stored.entryType, stored.data))
	}
	return slices.Clip(entries), nil
}

func (s *raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.index:
		return 0, raft.ErrCompacted
	case index == s.log.base.index:
		return s.log.base.term, nil
	case index > s.log.getLast().index:
		return 0, raft.ErrUnavailable
	}
	return s.log.getEntry(index).term, nil
}

func (s *raftStorage) LastIndex() (uint64, error) { return s.log.getLast().index, nil }

func (s *raftStorage) FirstIndex() (uint64, error) { return s.log.base.index + 1, nil }

// Snapshot returns a lower bound of the position that a transfer will send.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(s.applied, s.configuration), nil
}
