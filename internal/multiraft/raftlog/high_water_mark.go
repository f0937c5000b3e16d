package raftlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// highWaterMarkBytes is the size of | start count (8) | sequence (8) | CRC-32C (4) |.
const highWaterMarkBytes = 20

// HighWaterMark names a durable record of a node. It is kept outside the log's directory,
// and only grows, also when that directory is replaced.
type HighWaterMark struct {
	StartCount, Sequence uint64
}

// IsBelow reports whether the log has lost the record of mark.
func (state *State) IsBelow(mark HighWaterMark) bool {
	startCount := state.Identity.GetStartCount()
	return startCount < mark.StartCount || startCount == mark.StartCount && state.Sequence < mark.Sequence
}

// HasTerm reports whether record has a replica with a Raft term. A run raises the mark from its first such record
// on. It has acknowledged nothing before, so a start with an empty directory does not outdate the intact one.
func HasTerm(record *multiraftpb.LogRecord) bool {
	return slices.ContainsFunc(record.Updates, func(update *multiraftpb.ReplicaUpdate) bool { return update.Term != 0 })
}

// ReadHighWaterMark returns the zero value if file is new or damaged.
func ReadHighWaterMark(file *os.File) (HighWaterMark, error) {
	var data [highWaterMarkBytes]byte
	if _, err := file.ReadAt(data[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return HighWaterMark{}, err
	}
	mark := HighWaterMark{binary.LittleEndian.Uint64(data[:]), binary.LittleEndian.Uint64(data[8:])}
	if mark.encode() != data {
		return HighWaterMark{}, nil
	}
	return mark, nil
}

// WriteHighWaterMark overwrites the mark in file, without a sync.
func WriteHighWaterMark(file *os.File, mark HighWaterMark) error {
	data := mark.encode()
	_, err := file.WriteAt(data[:], 0)
	return err
}

func (mark HighWaterMark) encode() (data [highWaterMarkBytes]byte) {
	binary.LittleEndian.PutUint64(data[:], mark.StartCount)
	binary.LittleEndian.PutUint64(data[8:], mark.Sequence)
	binary.LittleEndian.PutUint32(data[16:], crc32.Checksum(data[:16], castagnoli))
	return data
}
