package rpc

import "sync"

// maxIdleWorkers limits the goroutines that keep their grown stacks for reuse.
// A Raft batch releases hundreds of handlers at once.
const maxIdleWorkers = 1024

// workerPool runs calls on reused goroutines. The zero value is ready.
//
// Each idle worker waits on its own channel, and the one that finished last is
// reused first. With one channel for all of them, a metadata node served less
// than half as many calls (journal/metadata-speed.md).
type workerPool struct {
	mu struct {
		sync.Mutex
		idle     []chan *serverCall
		isClosed bool
	}
}

// dispatch runs call on an idle worker, or on a new one.
func (p *workerPool) dispatch(call *serverCall) {
	p.mu.Lock()
	last := len(p.mu.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.runWorker(call)
		return
	}
	calls := p.mu.idle[last]
	p.mu.idle = p.mu.idle[:last]
	p.mu.Unlock()
	calls <- call
}

func (p *workerPool) runWorker(call *serverCall) {
	calls := make(chan *serverCall, 1)
	for ; call != nil; call = <-calls {
		if call.run(); !p.addIdleWorker(calls) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(calls chan *serverCall) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mu.isClosed || len(p.mu.idle) >= maxIdleWorkers {
		return false
	}
	p.mu.idle = append(p.mu.idle, calls)
	return true
}

// close ends the idle workers, and the others when their calls return.
func (p *workerPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, calls := range p.mu.idle {
		close(calls)
	}
	p.mu.idle, p.mu.isClosed = nil, true
}
