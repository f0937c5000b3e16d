package blockstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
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
	// chunkBytes bounds a cached write, which does not cross a multiple of it. A direct
	// write takes a whole batch, because a hard disk would seek away between its parts.
	chunkBytes = 1 << 20
)

// segmentWriter writes whole pages to one segment: it pads the last page with
// zeros, and writes that page again with the next records.
type segmentWriter struct {
	id   segmentID
	file vfs.File
	mode writeMode
	// path and inodeNumber identify the file at its creation.
	path        string
	inodeNumber uint64
	// size is the end of the durable records; size <= paddedSize.
	size, paddedSize int64
	// chunk is the content of the file from chunkOffset, a multiple of pageSize,
	// on. Between batches it is the last page up to size.
	chunk       []byte
	chunkOffset int64
	// err is the first failure; later writes are skipped.
	err error
}

// createSegment returns a writer that gathers its writes in buffer, which is
// aligned to a page and has writeBufferBytes bytes.
func createSegment(files *segmentFiles, mode writeMode, buffer []byte) (*segmentWriter, error) {
	id, file, err := files.create()
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close(), files.fs.Remove(files.getPath(id)))
	}
	if mode == writeDirect && !enableDirectIO(file) {
		mode = writeCached
	}
	return &segmentWriter{
		id: id, file: file, mode: mode, size: segmentHeaderSize, chunk: append(buffer[:0], encodeSegmentHeader()...),
		path: files.getPath(id), inodeNumber: getInodeNumber(info),
	}, nil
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
	var header [recordHeaderSize]byte
	for _, record := range records {
		record.at = location{writer.id, writer.getPosition()}
		writer.addBytes(appendRecordHeader(header[:0], record.recordHeader, record.at))
		writer.addBytes(record.tree)
		writer.addBytes(record.data)
	}
	var lastPage [pageSize]byte
	tail := append(lastPage[:0], writer.chunk[len(writer.chunk)-int(end%pageSize):]...)
	writer.addBytes(zeros[:paddedEnd-end])
	writer.writeChunk()
	if writer.err == nil {
		writer.err = writer.file.SyncData()
	}
	if writer.err != nil {
		return fmt.Errorf("write segment %d at offset %d: %w", writer.id, writer.size, writer.err)
	}
	writer.chunk, writer.chunkOffset = append(writer.chunk[:0], tail...), end-int64(len(tail))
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

func (writer *segmentWriter) getPosition() int64 {
	return writer.chunkOffset + int64(len(writer.chunk))
}

// addBytes gathers data, and writes each chunk that it goes beyond.
func (writer *segmentWriter) addBytes(data []byte) {
	for len(data) > 0 {
		if writer.getChunkSpace() == 0 {
			writer.writeChunk()
			writer.startWriteback()
			writer.chunk, writer.chunkOffset = writer.chunk[:0], writer.getPosition()
		}
		length := min(len(data), writer.getChunkSpace())
		writer.chunk, data = append(writer.chunk, data[:length]...), data[length:]
	}
}

// getChunkSpace returns the number of bytes that the current chunk can still take.
func (writer *segmentWriter) getChunkSpace() int {
	if writer.mode == writeDirect {
		return cap(writer.chunk) - len(writer.chunk)
	}
	return chunkBytes - int(writer.chunkOffset%chunkBytes) - len(writer.chunk)
}

func (writer *segmentWriter) writeChunk() {
	if writer.err == nil {
		_, writer.err = writer.file.WriteAt(writer.chunk, writer.chunkOffset)
	}
}

// startWriteback lets the disk write a cached chunk while the next is copied.
// It does not wait, so it leaves any error for the sync to report.
func (writer *segmentWriter) startWriteback() {
	if writer.mode == writeCached {
		adviseKernel(writer.file, func(descriptor int) error {
			return unix.SyncFileRange(descriptor, writer.chunkOffset, int64(len(writer.chunk)),
				unix.SYNC_FILE_RANGE_WRITE)
		})
	}
}
