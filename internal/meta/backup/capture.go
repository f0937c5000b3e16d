package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
)

const (
	// captureIdleTimeout frees the snapshot of a backup whose caller is gone.
	captureIdleTimeout = 2 * time.Minute
	chunkBytes         = 256 << 10
	pageBytes          = 512 << 10
)

// capture is one backup of one shard, on the node that led the shard in term.
type capture struct {
	*machine
	backup *backuppb.Backup
	term   uint64
	// firstTag is the lowest tag of the keys that the capture exports.
	firstTag byte
	// cancel ends the capture. idleTimer calls it.
	cancel    context.CancelFunc
	idleTimer *time.Timer

	// startHold closes holdRequested. The caller's clock has passed the cut.
	startHold     func()
	holdRequested chan struct{}
	// held closes when the marks are logged, or holdErr is set.
	held    chan struct{}
	holdErr error

	// snapshotOnce makes an Apply after the cut wait for the snapshot.
	snapshotOnce sync.Once
	// snapshotMu keeps snapshot open for readers. It is nil after the capture ends.
	snapshotMu sync.RWMutex
	snapshot   *pebble.Snapshot
	// holdsSnapshot follows the logging of the marks, so it has the holds of this backup and all earlier ones.
	holdsSnapshot *pebble.Snapshot
}

func newCapture(m *machine, backup *backuppb.Backup, term uint64, cancel context.CancelFunc) *capture {
	c := &capture{
		machine: m, backup: backup, term: term, cancel: cancel, holdRequested: make(chan struct{}),
		held: make(chan struct{}), firstTag: firstExportedTag,
	}
	c.startHold = sync.OnceFunc(func() { close(c.holdRequested) })
	c.idleTimer = time.AfterFunc(captureIdleTimeout, cancel)
	return c
}

func (c *capture) takeSnapshot() {
	c.snapshotOnce.Do(func() { c.snapshot = c.group.GetDB().NewSnapshot() })
}

// run logs the marks on request, and frees the snapshot when ctx ends.
func (c *capture) run(ctx context.Context) {
	select {
	case <-c.holdRequested:
	case <-ctx.Done():
	}
	c.takeSnapshot()
	c.holdErr = c.logMarks(ctx)
	c.holdsSnapshot = c.group.GetDB().NewSnapshot()
	close(c.held)

	<-ctx.Done()
	c.idleTimer.Stop()
	c.capture.CompareAndSwap(c, nil)
	c.snapshotMu.Lock()
	defer c.snapshotMu.Unlock()
	c.snapshot.Close()
	c.holdsSnapshot.Close()
	c.snapshot = nil
}

// logMarks logs the snapshot's marks in the capture's term. That it can also
// proves that no other node led the shard at the cut.
func (c *capture) logMarks(ctx context.Context) error {
	chunk := &backuppb.MarkChunk{Backup: c.backup}
	logChunk := func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		// A release waits for held, so it follows this entry in the log.
		err := proposeCommand(context.WithoutCancel(ctx), c.group, c.term, &backuppb.Command{
			Action: &backuppb.Command_AddMarks{AddMarks: chunk},
		})
		chunk.Index, chunk.Marks = chunk.Index+1, chunk.Marks[:0]
		return err
	}
	addMark := func(mark placement.Mark) error {
		chunk.Marks = binary.BigEndian.AppendUint64(chunk.Marks, uint64(mark))
		if len(chunk.Marks) < chunkBytes {
			return nil
		}
		return logChunk()
	}
	record, err := namespace.ReadShardRecord(c.snapshot, c.id)
	if record.IsFrozen() { // No control group would end the freeze of its restored copy.
		err = namespace.CheckServing(record, 0)
	}
	if err == nil {
		err = c.ScanMarks(c.snapshot, 0, func(hash block.Hash) error { return addMark(placement.GetMark(hash)) })
	}
	if err == nil {
		err = scanRange(c.snapshot, c.makeKey(seriesMarksTag), c.makeKey(seriesMarksTag+1), newChunkVisitor(addMark))
	}
	if err == nil {
		err = logChunk()
	}
	if err != nil {
		return fserr.New(fserr.Conflict, "hold the blocks of shard %d: %v", c.group.GetID(), err)
	}
	return nil
}

// readPage implements the call Read. held must be closed.
func (c *capture) readPage(request *backuppb.ReadRequest) (*backuppb.Page, error) {
	c.snapshotMu.RLock()
	defer c.snapshotMu.RUnlock()
	if c.snapshot == nil {
		return nil, fserr.New(fserr.Conflict, "the snapshot of backup %016x was discarded", c.backup.Id)
	}
	start := c.makeKey(c.firstTag)
	if request.ValueOffset > 0 {
		start = c.makeKey(request.AfterKey...)
	} else if len(request.AfterKey) > 0 {
		start = append(c.makeKey(request.AfterKey...), 0)
	}
	page, prefixLength, size := &backuppb.Page{ShardId: uint32(c.group.GetID())}, len(c.makeKey()), 0
	addRecord := func(key, value []byte) (bool, error) {
		value = value[min(request.ValueOffset, uint64(len(value))):]
		if maxBytes := int(request.MaxValueBytes); maxBytes > 0 && len(value) > maxBytes {
			value, page.IsPartial = value[:maxBytes], true
		}
		page.Keys = append(page.Keys, append([]byte{}, key[prefixLength:]...))
		page.Values = append(page.Values, append([]byte{}, value...))
		size += len(key) + len(value)
		return size < pageBytes && !page.IsPartial && request.ValueOffset == 0, nil
	}
	if namespaceStart := c.makeKey(firstExportedTag); bytes.Compare(start, namespaceStart) < 0 {
		if err := scanRange(c.holdsSnapshot, start, namespaceStart, addRecord); err != nil || len(page.Keys) > 0 {
			return page, err
		}
		start = namespaceStart
	}
	return page, scanRange(c.snapshot, start, c.makeKey(endTag), addRecord)
}

func (c *capture) getIndexOffset() (uint64, error) {
	state, err := c.readRestoreState(c.group.GetDB())
	return state.GetIndexOffset(), err
}

// proposeCommand logs command in term. A refusal is returned as the error.
func proposeCommand(ctx context.Context, group *multiraft.Group, term uint64, command *backuppb.Command) error {
	encoded, err := command.MarshalVT()
	if err != nil {
		return err
	}
	result, err := group.ProposeInTerm(ctx, term, append([]byte{commandTag}, encoded...))
	if refusal, isRefused := result.(error); isRefused {
		return refusal
	}
	return err
}
