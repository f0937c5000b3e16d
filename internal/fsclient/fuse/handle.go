package fuse

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// maxRecordedWriters bounds fileHandle.writers.
const maxRecordedWriters = 16

// fileHandle is an open file description of a regular file.
type fileHandle struct {
	node           *node
	isWritable     bool
	isOnWriterNode bool
	// hasTruncateFlag is set by O_TRUNC, also if the open created the file.
	hasTruncateFlag bool
	opener          threadID

	// isFlushed and isReleased are set by the first FLUSH and by RELEASE.
	isFlushed, isReleased atomic.Bool
	// writebackCount counts the writes of mapped pages since the last save, or the
	// last wait for a RELEASE that did not come.
	writebackCount atomic.Int64
	// writebackMu is read-locked during each of those writes.
	writebackMu sync.RWMutex

	// reader is set if the node is a version node that shows a saved version.
	// Each handle has its own, so that read-ahead sees one access pattern.
	// node.readerMu guards it.
	reader *filedata.Reader

	mu sync.Mutex
	// writers changed the file through this handle since the handle last saved.
	writers []writerIdentity
}

// isOpen is false after RELEASE, from which on the node may belong to another writer.
// A request must check it for any handle but its own. The caller holds inode.mu.
func (h *fileHandle) isOpen() bool {
	return slices.Contains(h.node.handles, h)
}

// writerIdentity identifies a process. The zero value is an unknown process.
type writerIdentity struct {
	thread threadID
	// lockOwner is the kernel's id of the process's descriptor table, or 0.
	lockOwner uint64
}

func (h *fileHandle) recordWriter(thread threadID, lockOwner uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	isRecorded := slices.ContainsFunc(h.writers, func(writer writerIdentity) bool {
		return writer.lockOwner == lockOwner && (lockOwner != 0 || writer.thread == thread)
	})
	switch {
	case isRecorded:
	case len(h.writers) < maxRecordedWriters:
		h.writers = append(h.writers, writerIdentity{thread, lockOwner})
	default:
		h.writers[0] = writerIdentity{}
	}
}

// isUnrelatedProcess reports whether the closing process certainly neither opened nor
// wrote the handle. Its close must not publish half a file (F3).
func (h *fileHandle) isUnrelatedProcess(thread threadID, lockOwner uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, writer := range h.writers {
		if writer.lockOwner == lockOwner || writer.lockOwner == 0 && !areSeparateProcesses(thread, writer.thread) {
			return false
		}
	}
	return areSeparateProcesses(thread, h.opener)
}
