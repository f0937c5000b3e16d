// Package logwriter keeps a hung disk or a full pipe from blocking the code that logs.
package logwriter

import (
	"errors"
	"io"
	"sync"
	"time"
)

const maxQueuedBytes = 16 << 20

// ErrQueueFull is the result of a Write that was dropped.
var ErrQueueFull = errors.New("the output accepts no writes, and its queue is full")

// Writer queues lines, and writes them in order on another goroutine. It is safe for concurrent use.
type Writer struct {
	output      io.Writer
	timeout     time.Duration
	reportError func(error)

	mu    sync.Mutex
	queue []byte
	// written is closed when all lines so far have been written.
	written chan struct{}
	// writeStart is the start of the running write, or zero if the writer is idle.
	writeStart time.Time
}

// New returns a writer whose Flush waits for a write to output until that is timeout old. It
// passes the errors of output to reportError.
func New(output io.Writer, timeout time.Duration, reportError func(error)) *Writer {
	return &Writer{output: output, timeout: timeout, reportError: reportError}
}

// Write queues line. It does not block.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) >= maxQueuedBytes {
		return 0, ErrQueueFull
	}
	if len(w.queue) == 0 {
		w.written = make(chan struct{})
	}
	w.queue = append(w.queue, line...)
	if w.writeStart.IsZero() {
		w.writeStart = time.Now()
		go w.drainQueue()
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue) > 0 {
		lines, written := w.queue, w.written
		w.queue, w.writeStart = nil, time.Now()
		w.mu.Unlock()
		if _, err := w.output.Write(lines); err != nil {
			w.reportError(err)
		}
		close(written)
		w.mu.Lock()
	}
	w.writeStart = time.Time{}
}

// Flush waits until the queued lines are written or the output is overdue.
func (w *Writer) Flush() {
	w.mu.Lock()
	written, deadline := w.written, w.writeStart.Add(w.timeout)
	w.mu.Unlock()
	select {
	case <-written:
	case <-time.After(time.Until(deadline)):
	}
}

// FlushingWriter is a Writer that flushes each line.
type FlushingWriter struct{ *Writer }

func (w FlushingWriter) Write(line []byte) (int, error) {
	defer w.Flush()
	return w.Writer.Write(line)
}
