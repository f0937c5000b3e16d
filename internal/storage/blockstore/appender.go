package blockstore

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/bufpool"
)

// maxCoalescedBytes is the most that is copied to save a write system call.
const maxCoalescedBytes = 64 << 10

// record is a record on its way to a segment and then into the index.
type record struct {
	recordHeader
	tree, data []byte
	// source is set by compaction: the record takes effect only if the block
	// is still stored there.
	source *location

	// at is set by the appender.
	at location
	// applied is set when the record takes effect. The header's stamp is then
	// the block's stamp.
	applied bool
}

// activeSegment is a segment with an open descriptor for writing.
type activeSegment struct {
	id   segmentID
	file vfs.File
	// size and batchCount are guarded by appender.mu.
	size int64
	// batchCount is the number of unfinished batches.
	batchCount int
	// syncErr is the first failed sync. The kernel reports lost pages once, so
	// no later sync of the file proves anything. Only leaders access it.
	syncErr error
}

// batch is a run of records in one segment that share one fsync.
type batch struct {
	segment *activeSegment
	records []*record
	// done is closed after err is set and the records are in the index.
	done chan struct{}
	err  error
}

// appender appends records to one segment at a time, with group commit.
//
// Each caller writes its own records and joins the open batch. The caller that
// opened the batch leads it: it waits for the previous batch, closes its own,
// syncs, and updates the index. So one sync is in flight while the next batch
// fills, an idle appender adds no delay, and no goroutine hand-off is needed.
type appender struct {
	files        *segmentFiles
	index        *index
	segmentBytes int64

	// mu orders the writes and guards the fields below. It is not held during
	// a sync.
	mu     sync.Mutex
	active *activeSegment
	// open is the batch that accepts records, if any; open.segment == active.
	open *batch
	// lastDone is the done channel of the latest batch. Batches finish in order.
	lastDone chan struct{}
}

func newAppender(files *segmentFiles, index *index, segmentBytes int64) *appender {
	lastDone := make(chan struct{})
	close(lastDone)
	return &appender{files: files, index: index, segmentBytes: segmentBytes, lastDone: lastDone}
}

// append returns when the records are durable and applied to the index.
func (appender *appender) append(records ...*record) error {
	appender.mu.Lock()
	if err := appender.writeLocked(records); err != nil {
		appender.mu.Unlock()
		return err
	}
	joined := appender.open
	if joined != nil {
		joined.records = append(joined.records, records...)
		appender.mu.Unlock()
		<-joined.done
		return joined.err
	}
	led := &batch{segment: appender.active, records: append([]*record(nil), records...), done: make(chan struct{})}
	previousDone := appender.lastDone
	appender.open, appender.lastDone = led, led.done
	led.segment.batchCount++
	appender.mu.Unlock()

	<-previousDone
	appender.commit(led)
	return led.err
}

func (appender *appender) writeLocked(records []*record) error {
	if appender.active != nil && appender.active.size >= appender.segmentBytes {
		appender.sealLocked()
	}
	if appender.active == nil {
		id, file, err := appender.files.create()
		if err != nil {
			return fmt.Errorf("create segment: %w", err)
		}
		appender.active = &activeSegment{id: id, file: file, size: segmentHeaderSize}
	}
	// After a failed write the size is unchanged, so the next write replaces
	// the partial record.
	segment := appender.active
	end, err := writeRecords(segment.file, location{segment.id, segment.size}, records)
	if err != nil {
		return fmt.Errorf("write segment %d at offset %d: %w", segment.id, segment.size, err)
	}
	segment.size = end
	return nil
}

// writeRecords writes records from start on, sets their locations and returns
// the offset of their end.
func writeRecords(file vfs.File, start location, records []*record) (int64, error) {
	buffer := bufpool.Get(2 * maxCoalescedBytes)[:0]
	defer bufpool.Put(buffer)
	offset := start.offset
	write := func(data []byte) error {
		_, err := file.WriteAt(data, offset)
		offset += int64(len(data))
		return err
	}
	for index, record := range records {
		record.at = location{start.segment, offset + int64(len(buffer))}
		buffer = append(appendRecordHeader(buffer, record.recordHeader, record.at), record.tree...)
		isCoalesced := len(record.data) <= maxCoalescedBytes
		if isCoalesced {
			buffer = append(buffer, record.data...)
			if len(buffer) < maxCoalescedBytes && index < len(records)-1 {
				continue
			}
		}
		err := write(buffer)
		if err == nil && !isCoalesced {
			err = write(record.data)
		}
		if err != nil {
			return 0, err
		}
		buffer = buffer[:0]
	}
	return offset, nil
}

// commit makes a batch durable and applies it. The previous batch has finished.
func (appender *appender) commit(led *batch) {
	segment := led.segment
	appender.mu.Lock()
	if appender.open == led {
		appender.open = nil
	}
	appender.mu.Unlock()

	if segment.syncErr == nil {
		segment.syncErr = segment.file.SyncData()
	}
	last := led.records[len(led.records)-1]
	led.err = appender.index.update(func(update *indexUpdate) error {
		// Covering a failed batch too keeps recovery from replaying it.
		update.coverSegment(segment.id, last.at.offset+getRecordSize(last.length))
		if segment.syncErr != nil {
			return nil
		}
		return update.applyRecords(led.records)
	})
	if segment.syncErr != nil {
		led.err = fmt.Errorf("sync segment %d: %w", segment.id, segment.syncErr)
	}

	// The followers need not wait for the lock, which a bulk write may hold.
	close(led.done)
	appender.mu.Lock()
	defer appender.mu.Unlock()
	segment.batchCount--
	switch {
	case appender.active != segment:
		segment.closeIfIdle()
	case led.err != nil:
		appender.sealLocked()
	}
}

// seal stops appending to the active segment if isSelected accepts it. On
// return, every record of a segment that is not active is in the index.
func (appender *appender) seal(isSelected func(segmentID) bool) {
	appender.mu.Lock()
	if appender.active != nil && isSelected(appender.active.id) {
		appender.sealLocked()
	}
	lastDone := appender.lastDone
	appender.mu.Unlock()
	<-lastDone
}

func (appender *appender) sealLocked() {
	appender.active.closeIfIdle()
	appender.active, appender.open = nil, nil
}

func (segment *activeSegment) closeIfIdle() {
	if segment.batchCount == 0 {
		_ = segment.file.Close() // Every acknowledged record has been synced.
	}
}
