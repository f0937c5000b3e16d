package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const (
	// maxPendingLogBytes is the backlog of the disk at which a node takes no
	// more entries.
	maxPendingLogBytes = 64 << 20
	// catchUpSegmentCount bounds, in segments, the memory for entries that a
	// node retains for followers that are catching up.
	catchUpSegmentCount = 8
)

// logWriter groups the updates of all replicas into one record per fdatasync:
// a record takes whatever arrived while its predecessor was written.
type logWriter struct {
	durableSequence uint64
	// running is being written as durableSequence+1 if it has a record.
	running, pending logBatch
	// startTick is the time at which the write of running started.
	startTick uint64
	// usedBytes is the durable size of the current segment, and
	// checkpointBytes that of its last checkpoint.
	usedBytes, checkpointBytes int64
	// isFlushing is true while recovery still needs the previous segment.
	isFlushing bool
	// switchCallbacks are the arguments of SwitchSegment since the last switch.
	switchCallbacks []func()
}

type logBatch struct {
	record    *multiraftpb.LogRecord
	sizeBytes int
	// continuations run when record is durable.
	continuations []continuation
}

// continuation is a message of a replica, or else a function.
type continuation struct {
	replica  *replica
	message  *raftpb.Message
	function func()
}

func (w *logWriter) getPendingRecord() *multiraftpb.LogRecord {
	if w.pending.record == nil {
		w.pending.record = new(multiraftpb.LogRecord)
	}
	return w.pending.record
}

// getPendingSequence returns the number of the record that is durable when all
// updates so far are.
func (w *logWriter) getPendingSequence() uint64 {
	sequence := w.durableSequence
	if w.running.record != nil {
		sequence++
	}
	if w.pending.record != nil {
		sequence++
	}
	return sequence
}

func (w *logWriter) addUpdate(update *multiraftpb.ReplicaUpdate) {
	record := w.getPendingRecord()
	record.Updates = append(record.Updates, update)
	for _, entry := range update.Entries {
		w.pending.sizeBytes += len(entry.Data) + entryOverheadBytes
	}
}

func (w *logWriter) isBacklogged() bool { return w.pending.sizeBytes > maxPendingLogBytes }

// addContinuation runs c as soon as all updates so far are durable.
func (w *logWriter) addContinuation(c continuation) {
	switch {
	case w.pending.record != nil:
		w.pending.continuations = append(w.pending.continuations, c)
	case w.running.record != nil:
		w.running.continuations = append(w.running.continuations, c)
	default:
		c.run()
	}
}

func (c continuation) run() {
	if c.function != nil {
		c.function()
	} else if c.replica.group.replica == c.replica {
		c.replica.releaseMessage(c.message)
	}
}

func (node *Node) runWhenDurable(function func()) {
	node.writer.addContinuation(continuation{function: function})
}

// SwitchSegment ends the current segment early, and calls onDurable when the other one has its checkpoint.
func (node *Node) SwitchSegment(onDurable func()) {
	node.writer.switchCallbacks = append(node.writer.switchCallbacks, onDurable)
}

func (node *Node) startLogAppend() {
	w := &node.writer
	isSwitchRequested := len(w.switchCallbacks) > 0 && !w.isFlushing
	if isSwitchRequested {
		w.getPendingRecord()
	}
	if w.running.record != nil || w.pending.record == nil {
		return
	}
	switchesSegment := !w.isFlushing && w.usedBytes >= max(node.options.SegmentBytes, 2*w.checkpointBytes)
	if switchesSegment = switchesSegment || isSwitchRequested; switchesSegment {
		node.addCheckpoint()
		for _, onDurable := range w.switchCallbacks {
			node.runWhenDurable(onDurable)
		}
		w.switchCallbacks = nil
		node.truncateMemoryLogs()
		w.isFlushing = true
		node.environment.FlushState()
	}
	w.pending.record.Peers = node.peers.takeChanges()
	w.running, w.pending = w.pending, logBatch{continuations: w.running.continuations}
	w.startTick = node.tickCount
	node.environment.AppendLog(w.running.record, switchesSegment)
}

// CompleteLogAppend reports that the record is durable.
func (node *Node) CompleteLogAppend(usedBytes int64) {
	w := &node.writer
	w.durableSequence++
	w.usedBytes, w.running.record = usedBytes, nil
	for _, c := range w.running.continuations {
		c.run()
	}
	clear(w.running.continuations)
	w.running.continuations = w.running.continuations[:0]
}

// CompleteFlush reports that the database is durable.
func (node *Node) CompleteFlush() { node.writer.isFlushing = false }

// addCheckpoint restates everything but the applied entries. Once those are
// flushed, recovery needs no earlier record, even if a group without a majority
// has had unapplied entries for a long time.
func (node *Node) addCheckpoint() {
	w := &node.writer
	initialBytes := w.pending.sizeBytes
	w.getPendingRecord().Identity = node.identity
	node.peers.markAllChanged()
	for _, g := range node.sortedGroups {
		if r := g.replica; r != nil {
			r.logUpdate(r.log.getEntriesAfter(r.applied.index), false)
		} else if g.isRemoved {
			w.addUpdate(&multiraftpb.ReplicaUpdate{Group: uint32(g.id), IsRemoved: true})
		}
	}
	w.checkpointBytes = int64(w.pending.sizeBytes - initialBytes)
}

// truncateMemoryLogs drops the entries that were applied at the previous switch.
func (node *Node) truncateMemoryLogs() {
	var totalBytes int64
	for r := range node.iterateReplicas {
		totalBytes += r.log.sizeBytes
	}
	for r := range node.iterateReplicas {
		index := r.checkpointIndex
		if r.leadership != nil && totalBytes < catchUpSegmentCount*node.options.SegmentBytes {
			index = min(index, r.getCatchUpIndex())
		}
		r.log.truncateThrough(index)
		r.checkpointIndex = r.applied.index
	}
}
