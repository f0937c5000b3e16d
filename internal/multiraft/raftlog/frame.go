package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// A segment is a header followed by frames. Integers are
// little-endian.
//
//	header: | "VULCANRL" | version (4) | salt (8) | CRC-32C (4) | zeros to 512 |
//	        | minimum file size (8) | CRC-32C (4) | zeros to 4096 |
//	frame:  | salt (8) | CRC-32C (4) | length (4) | sequence (8) | LogRecord |
//
// Only the minimum file size ever changes, in a sector of its own.
// A frame's checksum covers everything after it. The salt is random and never
// leaves the node, so no command can contain something that parses as a frame.
const (
	magic              = "VULCANRL"
	formatVersion      = 1
	segmentHeaderBytes = 4096
	frameHeaderBytes   = 24
	sizeFieldOffset    = 512
)

type salt [8]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func encodeSegmentHeader(salt salt) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	header = append(header, salt[:]...)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

func encodeSizeField(sizeBytes int64) []byte {
	field := binary.LittleEndian.AppendUint64(nil, uint64(sizeBytes))
	return binary.LittleEndian.AppendUint32(field, crc32.Checksum(field, castagnoli))
}

// decodeSizeField returns 0 if the field is torn, or if release 0.3.0 wrote the header.
func decodeSizeField(header []byte) int64 {
	field := header[sizeFieldOffset:]
	if sizeBytes := int64(binary.LittleEndian.Uint64(field)); bytes.HasPrefix(field, encodeSizeField(sizeBytes)) {
		return sizeBytes
	}
	return 0
}

func decodeSegmentHeader(data []byte) (salt, error) {
	if len(data) < segmentHeaderBytes || !bytes.HasPrefix(data, []byte(magic)) {
		return salt{}, fserr.New(fserr.Corrupt, "the file is not a Raft log segment")
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version != formatVersion {
		return salt{}, fmt.Errorf("unknown Raft log format version %d, expected %d", version, formatVersion)
	}
	found := salt(data[12:])
	if !bytes.HasPrefix(data, encodeSegmentHeader(found)) {
		return salt{}, fserr.New(fserr.Corrupt, "the segment header has a wrong checksum")
	}
	return found, nil
}

// sealFrame fills in the header that precedes the record in buffer.
func sealFrame(buffer []byte, salt salt, sequence uint64) {
	copy(buffer, salt[:])
	binary.LittleEndian.PutUint32(buffer[12:], uint32(len(buffer)-frameHeaderBytes))
	binary.LittleEndian.PutUint64(buffer[16:], sequence)
	binary.LittleEndian.PutUint32(buffer[8:], crc32.Checksum(buffer[12:], castagnoli))
}

// frame is a whole frame with a valid checksum.
type frame []byte

func (f frame) getSequence() uint64 { return binary.LittleEndian.Uint64(f[16:]) }

// decodeFrame returns the frame at the start of data, or nil.
func decodeFrame(data []byte, salt salt) frame {
	if len(data) < frameHeaderBytes || !bytes.HasPrefix(data, salt[:]) {
		return nil
	}
	end := frameHeaderBytes + uint64(binary.LittleEndian.Uint32(data[12:]))
	if end > uint64(len(data)) || binary.LittleEndian.Uint32(data[8:]) != crc32.Checksum(data[12:end], castagnoli) {
		return nil
	}
	return data[:end]
}

// parsedSegment is the content of one segment.
type parsedSegment struct {
	salt salt
	// frames start after the header and have consecutive sequence numbers.
	frames []frame
	// data is the header and the frames.
	data []byte
	// padding is the rest of the block in which data ends. An append fills it with zeros.
	padding []byte
	// hasInvalidTail is true if part of a further frame follows data.
	hasInvalidTail bool
	// trailingSequence is the highest sequence number of a frame after
	// data. Such frames normally remain from the segment's previous use.
	trailingSequence uint64
}

func (s *parsedSegment) getLastSequence() uint64 {
	if len(s.frames) == 0 {
		return 0
	}
	return s.frames[len(s.frames)-1].getSequence()
}

// isInvalidFrame reports whether rest, which follows the frames, starts with a torn or damaged frame.
// After the padding, any bytes may remain from the segment's previous use.
func (s *parsedSegment) isInvalidFrame(rest []byte) bool {
	if len(bytes.TrimLeft(s.padding, "\x00")) > 0 {
		return true
	}
	if len(rest) < frameHeaderBytes || decodeFrame(rest, s.salt) != nil {
		return false
	}
	if len(s.frames) == 0 {
		return len(bytes.TrimLeft(rest[:min(blockBytes, len(rest))], "\x00")) > 0
	}
	return bytes.HasPrefix(rest, s.salt[:]) || frame(rest).getSequence() == s.getLastSequence()+1
}

func parseSegment(data []byte) (*parsedSegment, error) {
	salt, err := decodeSegmentHeader(data)
	if err != nil {
		return nil, err
	}
	segment := &parsedSegment{salt: salt}
	rest := data[segmentHeaderBytes:]
	for {
		next := decodeFrame(rest, salt)
		if next == nil || len(segment.frames) > 0 && next.getSequence() != segment.getLastSequence()+1 {
			break
		}
		segment.frames = append(segment.frames, next)
		rest = rest[len(next):]
	}
	segment.data = data[:len(data)-len(rest)]
	segment.padding = rest[:min(roundUpToBlock(len(segment.data))-len(segment.data), len(rest))]
	segment.hasInvalidTail = segment.isInvalidFrame(rest)
	for offset := bytes.Index(rest, salt[:]); offset >= 0; offset = bytes.Index(rest, salt[:]) {
		trailing := decodeFrame(rest[offset:], salt)
		if trailing != nil {
			segment.trailingSequence = max(segment.trailingSequence, trailing.getSequence())
		}
		rest = rest[offset+max(len(trailing), 1):]
	}
	return segment, nil
}
