package blockstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBatchBytes closes a batch, which bounds the wait of its first record and
	// the excess of a segment over its nominal size.
	maxBatchBytes = 4 << 20
	// maxLargeBatchBytes lets several large blocks share the seeks of a hard disk.
	maxLargeBatchBytes = 16 << 20
	// minFastBytesPerSecond exceeds the rate of a hard disk.
	minFastBytesPerSecond = 300e6
)

// record is a record to be written to a segment and then added to the index.
type record struct {
	recordHeader
	tree, data []byte
	// source is set by compaction: the record takes effect only if the block
	// is still stored there.
	source *location
	// isUnverified is set by a rebuild that has not read the body.
	isUnverified bool

	// at is set when the record is written.
	at location
	// applied is set when the record takes effect. The header's stamp is then
	// the block's stamp.
	applied bool
}

func sumRecordSizes(records []*record) (size int64) {
	for _, record := range records {
		size += getRecordSize(record.length)
	}
	return size
}

// batch is a run of records that share one write and one fsync.
type batch struct {
	records   []*record
	byteCount int64
	// previousDone is the done channel of the preceding batch.
	previousDone chan struct{}
	// done is closed after err is set and the records are in the index.
	done chan struct{}
	err  error
}

// appender appends records to one segment at a time, with group commit.
//
// Each caller joins the open batch. The caller that opened it leads it: it
// waits for the previous batch, closes its own, writes, syncs and updates the
// index. So the next batch fills while one is on its way to the disk, an idle
// appender adds no delay, and there is no timer and no goroutine handoff.
type appender struct {
	files        *segmentFiles
	index        *index
	segmentBytes int64
	batchBytes   int64
	mode         writeMode

	// writer is the active segment, or nil. It and buffer belong to the leader
	// of the oldest unfinished batch.
	writer *segmentWriter
	buffer []byte

	// hasFailed is set while the last batch has failed.
	hasFailed atomic.Bool
	// isFast is set while the last batch has reached minFastBytesPerSecond.
	isFast atomic.Bool
	// pendingBytes is the size of the records of the running calls of append.
	pendingBytes atomic.Int64

	// mu guards the fields below. It is never held during I/O.
	mu sync.Mutex
	// open is the batch that accepts records, if any.
	open *batch
	// lastDone is the done channel of the newest batch.
	lastDone chan struct{}
}

func (store *Store) newAppender(id appenderID) *appender {
	lastDone := make(chan struct{})
	close(lastDone)
	batchBytes := int64(maxBatchBytes)
	if id == largeCachedAppender || id == largeDirectAppender || id >= secondCachedAppender {
		batchBytes = store.space.largeBatchBytes
	}
	return &appender{
		files: store.files, index: store.index, segmentBytes: store.space.segmentBytes, batchBytes: batchBytes,
		mode: appenderModes[id], buffer: store.writeBuffers.getBuffer(id), lastDone: lastDone,
	}
}

// append returns when the records are durable and applied to the index.
func (appender *appender) append(records ...*record) error {
	byteCount := sumRecordSizes(records)
	appender.pendingBytes.Add(byteCount)
	defer appender.pendingBytes.Add(-byteCount)
	appender.mu.Lock()
	isLeader := appender.open == nil || appender.open.byteCount >= appender.batchBytes
	if isLeader {
		appender.open = appender.enqueueBatchLocked()
	}
	joined := appender.open
	joined.records = append(joined.records, records...)
	joined.byteCount += byteCount
	appender.mu.Unlock()

	if isLeader {
		<-joined.previousDone
		appender.mu.Lock()
		if appender.open == joined {
			appender.open = nil
		}
		appender.mu.Unlock()
		startTime := time.Now()
		joined.err = appender.commit(joined.records)
		appender.isFast.Store(float64(joined.byteCount) >= minFastBytesPerSecond*time.Since(startTime).Seconds())
		appender.hasFailed.Store(joined.err != nil)
		close(joined.done)
	}
	<-joined.done
	return joined.err
}

func (appender *appender) enqueueBatchLocked() *batch {
	added := &batch{previousDone: appender.lastDone, done: make(chan struct{})}
	appender.lastDone = added.done
	return added
}

// commit makes records durable and applies them. Any failure seals the segment:
// the kernel reports lost pages once, so a later fsync would prove nothing.
func (appender *appender) commit(records []*record) (err error) {
	if appender.writer == nil {
		if appender.writer, err = createSegment(appender.files, appender.mode, appender.buffer); err != nil {
			return fmt.Errorf("create segment: %w", err)
		}
	}
	writer := appender.writer
	writeErr := writer.writeDurably(records)
	if writeErr == nil {
		writeErr = appender.files.checkPath(writer)
	}
	err = errors.Join(writeErr, appender.index.update(func(update *indexUpdate) error {
		// A segment whose first write failed is listed too, so that it gets removed.
		update.coverSegment(writer.id, writer.size)
		if writeErr != nil {
			return nil
		}
		return update.applyRecords(records)
	}))
	if err != nil || writer.size >= appender.segmentBytes {
		appender.closeWriter()
	}
	return err
}

// seal stops appending to the active segment if isSelected accepts it. On
// return, every record of a segment that is not active is in the index.
func (appender *appender) seal(isSelected func(segmentID) bool) {
	appender.mu.Lock()
	turn := appender.enqueueBatchLocked()
	appender.mu.Unlock()
	defer close(turn.done)
	<-turn.previousDone
	if appender.writer != nil && isSelected(appender.writer.id) {
		appender.closeWriter()
	}
}

func (appender *appender) closeWriter() {
	appender.writer.close()
	appender.writer = nil
}
