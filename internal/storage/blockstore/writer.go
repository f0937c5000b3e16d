package blockstore

import (
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/bufpool"
)

// writeMode says how a segment's bytes reach the disk. The files are the same.
// journal/block-store.md has the measurements.
type writeMode int

const (
	// writeCached leaves the records in the page cache for their first reader.
	writeCached writeMode = iota
	// writeZeroFilled is writeCached for small records. It fills the file with
	// zeros ahead of them, so that most syncs change no file metadata.
	writeZeroFilled
	// writeDirect bypasses the page cache if the file system allows it.
	writeDirect
)

const (
	// pageSize is the alignment of every write.
	pageSize      = 4 << 10
	zeroFillBytes = 128 << 10
	// A cached write starts the writeback of each chunk before it copies the next.
	cachedChunkBytes = 1 << 20
	directChunkBytes = block.MaxSize + 32<<10
)

// segmentWriter writes whole pages to one segment: it pads the last page with
// zeros, and writes that page again with the next records.
type segmentWriter struct {
	id   segmentID
	file vfs.File
	mode writeMode
	// size is the end of the durable records; size <= paddedSize.
	size, paddedSize int64
	// tail is the content of the last page up to size.
	tail []byte
}

func createSegment(files *segmentFiles, mode writeMode) (*segmentWriter, error) {
	id, file, err := files.create()
	if err != nil {
		return nil, err
	}
	if mode == writeDirect && !enableDirectIO(file) {
		mode = writeCached
	}
	return &segmentWriter{id: id, file: file, mode: mode, size: segmentHeaderSize, tail: encodeSegmentHeader()}, nil
}

func enableDirectIO(file vfs.File) bool {
	return adviseKernel(file, func(descriptor int) error {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
		return err
	})
}

// adviseKernel makes a system call that correctness does not depend on, if file
// has a descriptor, and reports whether it succeeded.
func adviseKernel(file vfs.File, call func(descriptor int) error) bool {
	return file.Fd() != vfs.InvalidFd && call(int(file.Fd())) == nil
}

func alignUp(size int64) int64 {
	return (size + pageSize - 1) / pageSize * pageSize
}

// writeDurably appends and syncs records, and sets their locations. After an
// error the writer must be closed.
func (writer *segmentWriter) writeDurably(records []*record) error {
	end := writer.size + sumRecordSizes(records)
	paddedEnd := alignUp(end)
	if writer.mode == writeZeroFilled && paddedEnd > writer.paddedSize {
		paddedEnd += zeroFillBytes
	}
	stream := writer.newStream(paddedEnd)
	defer bufpool.Put(stream.allocation)
	stream.add(writer.tail)
	var header [recordHeaderSize]byte
	for _, record := range records {
		record.at = location{writer.id, stream.offset + int64(len(stream.chunk))}
		stream.add(appendRecordHeader(header[:0], record.recordHeader, record.at))
		stream.add(record.tree)
		stream.add(record.data)
	}
	writer.tail = append(writer.tail[:0], stream.chunk[len(stream.chunk)-int(end%pageSize):]...)
	stream.add(zeros[:paddedEnd-end])
	if stream.flush(); stream.err == nil {
		stream.err = writer.file.SyncData()
	}
	if stream.err != nil {
		return fmt.Errorf("write segment %d at offset %d: %w", writer.id, writer.size, stream.err)
	}
	writer.size, writer.paddedSize = end, max(writer.paddedSize, paddedEnd)
	return nil
}

var zeros [zeroFillBytes + pageSize]byte

// close cuts off the padding and any failed write, which saves recovery from
// scanning them.
func (writer *segmentWriter) close() {
	adviseKernel(writer.file, func(descriptor int) error { return unix.Ftruncate(descriptor, writer.size) })
	_ = writer.file.Close() // Every acknowledged record has been synced.
}

// chunkStream gathers bytes in an aligned buffer, and writes it whenever it is full.
type chunkStream struct {
	writer     *segmentWriter
	allocation []byte
	// chunk is the content of the file from offset on. Its capacity is whole pages.
	chunk  []byte
	offset int64
	// err is the first failure; later writes are skipped.
	err error
}

func (writer *segmentWriter) newStream(end int64) *chunkStream {
	offset, chunkBytes := writer.size-int64(len(writer.tail)), int64(cachedChunkBytes)
	if writer.mode == writeDirect {
		chunkBytes = directChunkBytes
	}
	chunkBytes = min(chunkBytes, end-offset)
	allocation := bufpool.Get(int(chunkBytes) + pageSize)
	address := int64(uintptr(unsafe.Pointer(unsafe.SliceData(allocation))))
	start := alignUp(address) - address
	return &chunkStream{writer: writer, allocation: allocation, chunk: allocation[start : start : start+chunkBytes], offset: offset}
}

func (stream *chunkStream) add(data []byte) {
	for len(data) > 0 {
		if len(stream.chunk) == cap(stream.chunk) {
			stream.flush()
			stream.startWriteback()
		}
		length := min(len(data), cap(stream.chunk)-len(stream.chunk))
		stream.chunk, data = append(stream.chunk, data[:length]...), data[length:]
	}
}

func (stream *chunkStream) flush() {
	if stream.err == nil {
		_, stream.err = stream.writer.file.WriteAt(stream.chunk, stream.offset)
	}
	stream.offset += int64(len(stream.chunk))
	stream.chunk = stream.chunk[:0]
}

// startWriteback does not wait, so it leaves any error for the sync to report.
func (stream *chunkStream) startWriteback() {
	if stream.writer.mode == writeCached {
		length := int64(cap(stream.chunk))
		adviseKernel(stream.writer.file, func(descriptor int) error {
			return unix.SyncFileRange(descriptor, stream.offset-length, length, unix.SYNC_FILE_RANGE_WRITE)
		})
	}
}
