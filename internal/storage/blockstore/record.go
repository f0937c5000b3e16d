package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A segment is a segment header followed by records. Integers are little-endian.
//
//	segment header: | "VULCSEG\n" | version u32 | CRC-32C u32 |
//	record:         | "VBLK" | length u24 | kind u8 | stamp u64 | hash [32] | CRC-32C u32 | hash tree | block |
//
// A record with a length of 0 is a stamp record: it has no body and raises the
// stamp of an existing block. A record's checksum covers its header, segment
// id and offset, so a segment stored as a block is not mistaken for records.
// The body needs no checksum, because the hash verifies it.
const (
	formatVersion     = 1
	segmentMagic      = "VULCSEG\n"
	segmentHeaderSize = 16
	recordMagic       = "VBLK"
	recordHeaderSize  = 52
	checksumSize      = 4
)

var (
	castagnoli        = crc32.MakeTable(crc32.Castagnoli)
	errUnknownVersion = errors.New("unknown format version")
)

type segmentID uint64

// location is where a record starts.
type location struct {
	segment segmentID
	offset  int64
}

type recordHeader struct {
	hash   block.Hash
	length int
	stamp  ids.Epoch
	kind   Kind
}

// getRecordSize returns the size of the record of a block of blockLength bytes.
func getRecordSize(blockLength int) int64 {
	return int64(recordHeaderSize + block.TreeSize(blockLength) + blockLength)
}

func encodeSegmentHeader() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

// checkSegmentVersion refuses a segment whose intact header has another
// version. A damaged header passes, since the records may still be good.
func checkSegmentVersion(file io.ReaderAt) error {
	var encoded [segmentHeaderSize]byte
	if _, err := file.ReadAt(encoded[:], 0); err != nil {
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
			return nil
		}
		return err
	}
	covered, checksum := encoded[:segmentHeaderSize-checksumSize], encoded[segmentHeaderSize-checksumSize:]
	version := binary.LittleEndian.Uint32(encoded[len(segmentMagic):])
	if crc32.Checksum(covered, castagnoli) == binary.LittleEndian.Uint32(checksum) && version != formatVersion {
		return fmt.Errorf("%w: segment has version %d, expected %d", errUnknownVersion, version, formatVersion)
	}
	return nil
}

func computeHeaderChecksum(covered []byte, at location) uint32 {
	const oddMultiplier = 0x9e3779b1 // Spreads consecutive segment ids over the seeds.
	return crc32.Update(uint32(at.segment)*oddMultiplier+uint32(at.offset), castagnoli, covered)
}

func appendRecordHeader(buffer []byte, header recordHeader, at location) []byte {
	start := len(buffer)
	buffer = append(buffer, recordMagic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(header.length)|uint32(header.kind)<<24)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.stamp))
	buffer = append(buffer, header.hash[:]...)
	return binary.LittleEndian.AppendUint32(buffer, computeHeaderChecksum(buffer[start:], at))
}

func decodeRecordHeader(encoded []byte, at location) (header recordHeader, ok bool) {
	covered, checksum := encoded[:recordHeaderSize-checksumSize], encoded[recordHeaderSize-checksumSize:]
	length, kind := binary.LittleEndian.Uint32(encoded[4:])&(1<<24-1), Kind(encoded[7])
	if !bytes.HasPrefix(encoded, []byte(recordMagic)) || length > block.MaxSize || kind > fragment.Count ||
		computeHeaderChecksum(covered, at) != binary.LittleEndian.Uint32(checksum) {
		return recordHeader{}, false
	}
	return recordHeader{
		hash:   block.Hash(encoded[16:]),
		length: int(length),
		kind:   kind,
		stamp:  ids.Epoch(binary.LittleEndian.Uint64(encoded[8:])),
	}, true
}

// scanRecords calls visit for each intact header between start and the offset
// end whose record fits in that range. It skips damage by searching for the
// next header, so a bad sector loses only the records in it.
func scanRecords(file io.ReaderAt, start location, end int64, visit func(recordHeader, location) error) error {
	const windowSize = 32 << 10
	buffer := make([]byte, windowSize)
	var window []byte // The bytes of the file from at.offset on.
	for at := start; end-at.offset >= recordHeaderSize; {
		if len(window) < recordHeaderSize {
			count, err := file.ReadAt(buffer[:min(windowSize, end-at.offset)], at.offset)
			if count < recordHeaderSize && errors.Is(err, syscall.EIO) {
				at.offset, window = alignUp(at.offset+int64(count)+1), nil
				continue
			} else if count < recordHeaderSize {
				return fmt.Errorf("read segment %d at offset %d: %w", at.segment, at.offset, err)
			}
			window = buffer[:count]
		}
		var step int64
		if header, ok := decodeRecordHeader(window, at); ok && getRecordSize(header.length) <= end-at.offset {
			if err := visit(header, at); err != nil {
				return err
			}
			step = getRecordSize(header.length)
		} else if next := bytes.Index(window[1:], []byte(recordMagic)); next >= 0 {
			step = int64(1 + next)
		} else {
			step = int64(len(window) - len(recordMagic) + 1)
		}
		at.offset += step
		window = window[min(step, int64(len(window))):]
	}
	return nil
}
