// Package raftlog stores the Raft logs of all groups of a node as one sequence
// of records, with one write and one fdatasync per record.
//
// The log alternates between two segment files that are filled with zeros when
// they are created. An append therefore overwrites allocated blocks, and its
// fdatasync does not wait for the file system's journal.
//
// Invariants:
//   - A record is written only when its predecessor is durable, so only the last
//     record can be torn, which State.HasInvalidTail reports. Any other damage is reported as corruption.
//   - A segment's header has a size that covers every acknowledged record, so a
//     truncated file is not mistaken for a torn record.
//   - The caller switches segments with a record that restates all live state,
//     and only when it no longer needs the segment that is then overwritten.
package raftlog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/dirsync"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const (
	// blockBytes is the alignment of direct I/O.
	blockBytes             = 4096
	minBufferBytes         = 64 << 10
	zeroFillChunkBytes     = 64 << 10
	maxRetainedBufferBytes = 1 << 20
)

// Log is the writer of the shared log. It is not safe for concurrent use.
type Log struct {
	segments     [2]segment
	currentIndex int
	sequence     uint64
	// buffer has the bytes in use from blockOffset on, which is a multiple of
	// blockBytes. Each append writes them again, unchanged, before its frame.
	buffer      []byte
	blockOffset int64
}

type segment struct {
	file vfs.File
	salt salt
	// sizeBytes is the minimum size of the file.
	sizeBytes int64
	// endOffset is the end of the last block that this process has written, or 0.
	endOffset int64
}

// Open opens the log in an existing directory and returns its content. If there
// is no log, it creates one with two segments of segmentBytes each.
func Open(fileSystem vfs.FS, directory string, segmentBytes int64) (*Log, *State, error) {
	log := &Log{segments: [2]segment{{sizeBytes: segmentBytes}, {sizeBytes: segmentBytes}}}
	state, err := log.open(fileSystem, directory, segmentBytes)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the Raft log in %s: %w", directory, err), log.Close())
	}
	return log, state, nil
}

// GetSegmentPath returns the path of segment 0 or 1.
func GetSegmentPath(fileSystem vfs.FS, directory string, index int) string {
	return fileSystem.PathJoin(directory, fmt.Sprintf("segment-%d.log", index))
}

func (log *Log) open(fileSystem vfs.FS, directory string, segmentBytes int64) (*State, error) {
	parsed := [2]*parsedSegment{{}, {}}
	var missingIndexes []int
	for index := range parsed {
		segment, err := log.segments[index].open(fileSystem, GetSegmentPath(fileSystem, directory, index), 0)
		if errors.Is(err, fs.ErrNotExist) {
			missingIndexes = append(missingIndexes, index)
		} else if parsed[index] = segment; err != nil {
			return nil, fmt.Errorf("segment %d: %w", index, err)
		}
	}
	for _, index := range missingIndexes {
		if len(parsed[1-index].frames) > 0 {
			return nil, newCorruptionError("segment %d is missing", index)
		}
		path := GetSegmentPath(fileSystem, directory, index)
		err := createSegment(fileSystem, path, segmentBytes)
		if err == nil {
			parsed[index], err = log.segments[index].open(fileSystem, path, segmentHeaderBytes)
		}
		if err != nil {
			return nil, fmt.Errorf("create segment %d: %w", index, err)
		}
	}
	if err := dirsync.Sync(fileSystem, directory); err != nil {
		return nil, err
	}
	if parsed[1].getLastSequence() > parsed[0].getLastSequence() {
		log.currentIndex = 1
	}
	current := parsed[log.currentIndex]
	state, err := replaySegments(parsed[1-log.currentIndex], current)
	if err != nil {
		return nil, err
	}
	log.sequence = state.Sequence
	// The previous process may have ended before the last frame's fdatasync, or
	// after a failed one, which leaves its pages clean but not durable.
	start := len(current.data)
	if len(current.frames) > 0 {
		start -= len(current.frames[len(current.frames)-1])
	}
	start -= start % blockBytes
	log.blockOffset = int64(start)
	copy(log.extendBuffer(len(current.data)-start), current.data[start:])
	// An invalid tail stays until the next record, in which the caller notes it, overwrites it.
	return state, log.writeBuffer(current.padding)
}

// open parses the first sizeBytes of an existing segment, or all of it if that is 0.
func (s *segment) open(fileSystem vfs.FS, path string, sizeBytes int64) (*parsedSegment, error) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	if s.file, err = fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	parsed, err := readSegment(s.file, cmp.Or(sizeBytes, info.Size()))
	if err != nil {
		return nil, err
	}
	s.salt, s.sizeBytes = parsed.salt, cmp.Or(decodeSizeField(parsed.data), s.sizeBytes)
	if info.Size() < s.sizeBytes {
		return nil, newCorruptionError("the file was truncated from %d to %d bytes", s.sizeBytes, info.Size())
	}
	if descriptor := s.file.Fd(); descriptor != vfs.InvalidFd {
		// A file system that refuses direct I/O works too, with more CPU time.
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
	return parsed, nil
}

func createSegment(fileSystem vfs.FS, path string, segmentBytes int64) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(fillSegment(file, max(segmentBytes, segmentHeaderBytes)), file.Close()); err != nil {
		return err
	}
	return fileSystem.Rename(temporaryPath, path)
}

func fillSegment(file vfs.File, segmentBytes int64) error {
	zeros := make([]byte, min(zeroFillChunkBytes, segmentBytes))
	for remaining := segmentBytes; remaining > 0; remaining -= zeroFillChunkBytes {
		if _, err := file.Write(zeros[:min(remaining, zeroFillChunkBytes)]); err != nil {
			return err
		}
	}
	created := segment{file: file, sizeBytes: segmentBytes}
	rand.Read(created.salt[:])
	return created.writeHeader()
}

// writeHeader makes the header durable.
func (s *segment) writeHeader() error {
	header := allocateBlocks(segmentHeaderBytes)[:segmentHeaderBytes]
	copy(header, encodeSegmentHeader(s.salt))
	copy(header[sizeFieldOffset:], encodeSizeField(s.sizeBytes))
	if _, err := s.file.WriteAt(header, 0); err != nil {
		return err
	}
	return s.file.SyncData()
}

// Append makes record durable. If switchesSegment is true, record becomes the
// first of the other segment. Append returns the number of bytes in use in the
// record's segment. After an error, the log may only be closed.
func (log *Log) Append(record *multiraftpb.LogRecord, switchesSegment bool) (usedBytes int64, err error) {
	if switchesSegment {
		log.currentIndex, log.blockOffset, log.buffer = 1-log.currentIndex, segmentHeaderBytes, log.buffer[:0]
	}
	log.sequence++
	frame := log.extendBuffer(frameHeaderBytes + record.SizeVT())
	if _, err = record.MarshalToSizedBufferVT(frame[frameHeaderBytes:]); err == nil {
		sealFrame(frame, log.segments[log.currentIndex].salt, log.sequence)
		err = log.writeBuffer(nil)
	}
	if err != nil {
		return 0, fmt.Errorf("append record %d to the Raft log: %w", log.sequence, err)
	}
	return log.blockOffset + int64(len(log.buffer)), nil
}

// GetSequence returns the number of the last record.
func (log *Log) GetSequence() uint64 { return log.sequence }

// extendBuffer returns byteCount more bytes at the end of the buffer.
func (log *Log) extendBuffer(byteCount int) []byte {
	start := len(log.buffer)
	if start+byteCount > cap(log.buffer) {
		log.buffer = append(allocateBlocks(start+byteCount), log.buffer...)
	}
	log.buffer = log.buffer[:start+byteCount]
	return log.buffer[start:]
}

// writeBuffer makes the buffer durable, followed by padding and zeros, and keeps only its last, partial block.
func (log *Log) writeBuffer(padding []byte) error {
	blocks := log.buffer[:roundUpToBlock(len(log.buffer))]
	clear(blocks[len(log.buffer):])
	copy(blocks[len(log.buffer):], padding)
	current, endOffset := &log.segments[log.currentIndex], log.blockOffset+int64(len(blocks))
	if _, err := current.file.WriteAt(blocks, log.blockOffset); err != nil {
		return err
	}
	current.endOffset = endOffset
	fullBytes := len(log.buffer) - len(log.buffer)%blockBytes
	partialBlock := log.buffer[fullBytes:]
	if cap(log.buffer) > maxRetainedBufferBytes {
		log.buffer = allocateBlocks(0)
	}
	log.blockOffset, log.buffer = log.blockOffset+int64(fullBytes), append(log.buffer[:0], partialBlock...)
	if err := current.file.SyncData(); err != nil || endOffset <= current.sizeBytes {
		return err
	}
	// The header follows the growth, so that a crash between the two is no truncation.
	current.sizeBytes = endOffset
	return current.writeHeader()
}

func roundUpToBlock(byteCount int) int { return (byteCount + blockBytes - 1) / blockBytes * blockBytes }

// allocateBlocks returns an empty buffer that is aligned for direct I/O, with a
// capacity of whole blocks and at least byteCount.
func allocateBlocks(byteCount int) []byte {
	capacity := roundUpToBlock(max(2*byteCount, minBufferBytes))
	memory := make([]byte, capacity+blockBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % blockBytes)
	return memory[start : start : start+capacity]
}

// Close closes the segments.
func (log *Log) Close() (err error) {
	for _, segment := range log.segments {
		if segment.file != nil {
			err = errors.Join(err, segment.file.Close())
		}
	}
	return err
}

func newCorruptionError(format string, arguments ...any) error {
	return fserr.New(fserr.Corrupt, format, arguments...)
}
