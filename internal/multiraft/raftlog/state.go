package raftlog

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// State is the sum of the log's records.
type State struct {
	// Sequence is the number of the last record, or 0 for an empty log.
	Sequence uint64
	// HasInvalidTail is true if a further record is torn or damaged. If it is damaged, it was acknowledged.
	HasInvalidTail bool
	// Identity is nil for an empty log.
	Identity *multiraftpb.Identity
	// Replicas has each group's last update, with all of its remaining entries.
	Replicas map[ids.GroupID]*multiraftpb.ReplicaUpdate
	// Peers is keyed by disk id.
	Peers map[uint64]*multiraftpb.PeerProgress
}

func replaySegments(previous, current *parsedSegment) (*State, error) {
	state := &State{
		Sequence: current.getLastSequence(),
		Replicas: map[ids.GroupID]*multiraftpb.ReplicaUpdate{},
		Peers:    map[uint64]*multiraftpb.PeerProgress{},
	}
	if trailing := max(previous.trailingSequence, current.trailingSequence); trailing > state.Sequence {
		return nil, newCorruptionError("record %d is damaged, but record %d exists", state.Sequence+1, trailing)
	}
	// The next record may have been the first of the other segment.
	state.HasInvalidTail = current.hasInvalidTail || previous.hasInvalidTail && len(previous.frames) == 0
	frames := current.frames
	// A crash during a switch can damage the segment that was no longer needed.
	if len(frames) > 0 && previous.getLastSequence()+1 == frames[0].getSequence() {
		frames = append(previous.frames, frames...)
	}
	for _, frame := range frames {
		record := new(multiraftpb.LogRecord)
		if err := record.UnmarshalVT(frame[frameHeaderBytes:]); err != nil {
			return nil, newCorruptionError("decode record %d: %v", frame.getSequence(), err)
		}
		if err := state.addRecord(record); err != nil {
			return nil, err
		}
	}
	return state, nil
}

func (state *State) addRecord(record *multiraftpb.LogRecord) error {
	if record.Identity != nil {
		state.Identity = record.Identity
	}
	for _, peer := range record.Peers {
		state.Peers[peer.DiskId] = peer
	}
	for _, update := range record.Updates {
		for offset, entry := range update.Entries {
			if expected := update.Entries[0].Index + uint64(offset); entry.Index != expected {
				return newCorruptionError("group %d has entry %d where %d is expected",
					update.Group, entry.Index, expected)
			}
		}
		group := ids.GroupID(update.Group)
		if last := state.Replicas[group]; last != nil && last.ReplicaId == update.ReplicaId && !update.DiscardsLog {
			update.Entries = mergeEntries(last.Entries, update.Entries)
		}
		state.Replicas[group] = update
	}
	return nil
}

// mergeEntries returns the consecutive entries that end with added.
func mergeEntries(existing, added []*multiraftpb.Entry) []*multiraftpb.Entry {
	if len(added) == 0 {
		return existing
	}
	if len(existing) == 0 || added[0].Index < existing[0].Index ||
		added[0].Index-existing[0].Index > uint64(len(existing)) {
		return added
	}
	return append(existing[:added[0].Index-existing[0].Index], added...)
}
