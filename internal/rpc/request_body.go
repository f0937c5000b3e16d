package rpc

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// bodyTimeout is how long the body of a bulk request may hold Server.bulkBudget, and how long it may stall.
const bodyTimeout = 10 * time.Second

// readRequest reserves memory for the body of the frame that h begins, and reads it.
func (call *serverCall) readRequest(h header) (err error) {
	c := call.connection
	if err := c.budget.Acquire(c.ctx, int64(h.messageBytes+h.payloadBytes)); err != nil {
		return err
	}
	if h.payloadBytes == 0 {
		call.request, err = c.readBody(h)
		return err
	}
	if err := c.server.bulkBudget.Acquire(c.ctx, int64(h.payloadBytes)); err != nil {
		return err
	}
	watch := c.watchBody(int64(h.payloadBytes))
	call.request, err = c.readBody(h)
	if call.payloadBudget = watch.stop(); err != nil {
		call.payloadBudget.Release(int64(h.payloadBytes))
	}
	return err
}

// bodyWatch closes a connection whose sender stalls within a body. It moves a body that is merely slow to
// Server.slowBodyBudget, so that senders on slow links cannot take the memory that the others need.
type bodyWatch struct {
	connection   *serverConnection
	payloadBytes int64

	mu sync.Mutex
	// timer is nil after stop.
	timer  *time.Timer
	budget *semaphore.Weighted
}

func (c *serverConnection) watchBody(payloadBytes int64) *bodyWatch {
	w := &bodyWatch{connection: c, payloadBytes: payloadBytes, budget: c.server.bulkBudget}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(bodyTimeout, w.checkProgress)
	return w
}

func (w *bodyWatch) checkProgress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		return
	}
	slowBudget := w.connection.server.slowBodyBudget
	if w.budget != slowBudget && slowBudget.TryAcquire(w.payloadBytes) {
		w.budget.Release(w.payloadBytes)
		w.budget = slowBudget
	}
	readTime := w.connection.socket.slowBodyReadTime.Load()
	if w.budget != slowBudget || readTime == nil || time.Since(*readTime) >= bodyTimeout {
		w.connection.close()
		return
	}
	w.timer.Reset(bodyTimeout - time.Since(*readTime))
}

// stop returns the budget that holds the payload.
func (w *bodyWatch) stop() *semaphore.Weighted {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
	return w.budget
}
