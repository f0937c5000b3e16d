package raftlog

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const testSegmentBytes = 8 << 10

// makeRecord returns the entries first to last of group 1.
func makeRecord(term, first, last uint64) *multiraftpb.LogRecord {
	update := &multiraftpb.ReplicaUpdate{Group: 1, ReplicaId: 7, Term: term}
	for index := first; index <= last; index++ {
		update.Entries = append(update.Entries, &multiraftpb.Entry{Term: term, Index: index, Data: []byte("command")})
	}
	return &multiraftpb.LogRecord{Updates: []*multiraftpb.ReplicaUpdate{update}}
}

// testLog is a log that can be damaged and recovered.
type testLog struct {
	*Log
	t     *testing.T
	files *vfs.MemFS
}

func openTestLog(t *testing.T) *testLog {
	log := &testLog{t: t, files: vfs.NewCrashableMem()}
	require.Empty(t, log.recoverTerms())
	return log
}

func (log *testLog) appendRecord(record *multiraftpb.LogRecord, switchesSegment bool) (endOffset int64) {
	endOffset, err := log.Append(record, switchesSegment)
	require.NoError(log.t, err)
	return endOffset
}

func (log *testLog) recoverState() (state *State, err error) {
	log.files = log.files.CrashClone(vfs.CrashCloneCfg{})
	log.Log, state, err = Open(log.files, "/", testSegmentBytes)
	return state, err
}

// recoverTerms simulates a power loss and returns the terms of group 1 by index.
func (log *testLog) recoverTerms() map[uint64]uint64 {
	state, err := log.recoverState()
	require.NoError(log.t, err)
	terms := map[uint64]uint64{}
	for _, entry := range state.Replicas[1].GetEntries() {
		terms[entry.Index] = entry.Term
	}
	return terms
}

func (log *testLog) overwrite(segmentIndex int, offset int64, data ...byte) {
	file, err := log.files.OpenReadWrite(GetSegmentPath(log.files, "/", segmentIndex), vfs.WriteCategoryUnspecified)
	require.NoError(log.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(log.t, err)
	require.NoError(log.t, file.Sync())
}

func TestLaterEntriesReplaceTheSuffix(t *testing.T) {
	log := openTestLog(t)
	log.appendRecord(makeRecord(1, 1, 4), false)
	log.appendRecord(makeRecord(2, 3, 3), false)
	require.Equal(t, map[uint64]uint64{1: 1, 2: 1, 3: 2}, log.recoverTerms())

	discarding := makeRecord(3, 4, 4)
	discarding.Updates[0].DiscardsLog = true
	log.appendRecord(discarding, false)
	require.Equal(t, map[uint64]uint64{4: 3}, log.recoverTerms())

	otherReplica := makeRecord(3, 1, 0)
	otherReplica.Updates[0].ReplicaId++
	log.appendRecord(otherReplica, false)
	require.Empty(t, log.recoverTerms())
}

func TestReusedSegmentHidesItsOldRecords(t *testing.T) {
	log := openTestLog(t)
	for index := uint64(1); index <= 7; index++ {
		log.appendRecord(makeRecord(1, index, index), index == 5 || index == 7)
	}
	require.Equal(t, map[uint64]uint64{5: 1, 6: 1, 7: 1}, log.recoverTerms())
}

func TestTornLastRecordIsDropped(t *testing.T) {
	for _, switchesSegment := range []bool{false, true} {
		log := openTestLog(t)
		log.appendRecord(makeRecord(1, 1, 1), false)
		endOffset := log.appendRecord(makeRecord(1, 2, 2), switchesSegment)
		log.overwrite(log.currentIndex, endOffset-1, 0xff)
		require.Equal(t, map[uint64]uint64{1: 1}, log.recoverTerms())
		log.appendRecord(makeRecord(2, 2, 2), false)
		require.Equal(t, map[uint64]uint64{1: 1, 2: 2}, log.recoverTerms())
	}
}

func TestDamageBeforeTheLastRecordIsCorruption(t *testing.T) {
	for _, switchesSegment := range []bool{false, true} {
		log := openTestLog(t)
		log.appendRecord(makeRecord(1, 1, 1), false)
		endOffset := log.appendRecord(makeRecord(1, 2, 2), switchesSegment)
		log.appendRecord(makeRecord(1, 3, 3), false)
		log.overwrite(log.currentIndex, endOffset-1, 0xff)
		_, err := log.recoverState()
		fserrtest.RequireKind(t, err, fserr.Corrupt)
		require.ErrorContains(t, err, "record 2 is damaged")
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	log := openTestLog(t)
	log.overwrite(0, int64(len(magic)), 9)
	_, err := log.recoverState()
	require.ErrorContains(t, err, "unknown Raft log format version 9")
}

func TestMissingSegmentIsRefused(t *testing.T) {
	for removedIndex := range 2 {
		log := openTestLog(t)
		log.appendRecord(makeRecord(1, 1, 1), false)
		log.appendRecord(makeRecord(1, 2, 2), true)
		require.NoError(t, log.files.Remove(GetSegmentPath(log.files, "/", removedIndex)))
		_, _, err := Open(log.files, "/", testSegmentBytes)
		fserrtest.RequireKind(t, err, fserr.Corrupt)
	}
}

// FuzzReplay parses arbitrary bytes after a valid header, and after a frame that
// gives arbitrary bytes a valid checksum.
func FuzzReplay(f *testing.F) {
	testSalt := salt{1, 2, 3, 4, 5, 6, 7, 8}
	payload, err := makeRecord(1, 1, 3).MarshalVT()
	require.NoError(f, err)
	valid := append(make([]byte, frameHeaderBytes), payload...)
	sealFrame(valid, testSalt, 2)
	f.Add(payload, valid)
	f.Add([]byte{}, valid[:len(valid)-1])
	f.Add(payload[1:], binary.LittleEndian.AppendUint64(testSalt[:], 1<<64-1))
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		_, _ = parseSegment(tail)
		data := make([]byte, segmentHeaderBytes)
		copy(data, encodeSegmentHeader(testSalt))
		first := append(make([]byte, frameHeaderBytes), payload...)
		sealFrame(first, testSalt, 1)
		segment, err := parseSegment(bytes.Join([][]byte{data, first, tail}, nil))
		require.NoError(t, err)
		require.Equal(t, frame(first), segment.frames[0])
		state, err := replaySegments(new(parsedSegment), segment)
		if err != nil {
			fserrtest.RequireKind(t, err, fserr.Corrupt)
			return
		}
		for _, replica := range state.Replicas {
			for offset, entry := range replica.Entries {
				require.Equal(t, replica.Entries[0].Index+uint64(offset), entry.Index)
			}
		}
	})
}
