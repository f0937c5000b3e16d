package blockstore

import (
	"io"
	"unsafe"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

// checkBodyOnDevice reads the hash tree and the bytes of a block as a restarted node would: through
// the segment's path, and bypassing the page cache. It returns the result of check, which must not retain body.
func (store *Store) checkBodyOnDevice(existing entry, check func(body []byte) error) error {
	store.readLimits.verifications <- struct{}{}
	defer func() { <-store.readLimits.verifications }()
	file, err := store.options.FS.Open(store.files.getPath(existing.segment))
	if err != nil {
		return classifyReadError(existing, err)
	}
	defer file.Close()
	enableDirectIO(file)

	start, end := existing.offset+recordHeaderSize, existing.offset+getRecordSize(existing.length)
	alignedStart := start / pageSize * pageSize
	buffer := bufpool.Get(int(alignUp(end)-alignedStart) + pageSize)
	defer bufpool.Put(buffer)
	paddingBytes := -uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % pageSize
	pages := buffer[paddingBytes:][:len(buffer)-pageSize]
	count, err := file.ReadAt(pages, alignedStart)
	switch {
	case int64(count) >= end-alignedStart:
		return check(pages[start-alignedStart : end-alignedStart])
	case count%pageSize != 0:
		// ReadAt has continued at the unaligned end of the file, which direct I/O may refuse with EINVAL.
		err = io.EOF
	}
	return classifyReadError(existing, err)
}
