// Package workerpool runs short tasks on reused goroutines. A new goroutine copies its stack several times before it
// reaches the depth of a call through TLS, which took 4% of a mount's CPU time (journal/metadata-cpu.md).
package workerpool

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkerCount limits the goroutines that keep their grown stacks. A Raft batch releases hundreds of handlers.
const maxIdleWorkerCount = 1024

// pool has one channel for each idle worker, and reuses the one that finished last. With one channel for all of them,
// a metadata node served less than half as many calls (journal/metadata-speed.md).
type pool struct {
	mu   sync.Mutex
	idle []chan func()
}

var processPool atomic.Pointer[pool]

// EnableReuse makes Go keep idle goroutines until the process exits, which a library must not do to its host.
func EnableReuse() { processPool.CompareAndSwap(nil, new(pool)) }

// Go is the go statement for a task that leaves its goroutine and thread unchanged. It never waits.
func Go(task func()) {
	if p := processPool.Load(); p != nil {
		p.startTask(task)
	} else {
		go task()
	}
}

func (p *pool) startTask(task func()) {
	p.mu.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.runWorker(task)
		return
	}
	tasks := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	tasks <- task
}

func (p *pool) runWorker(task func()) {
	for tasks := make(chan func(), 1); ; task = <-tasks {
		if task(); !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *pool) addIdleWorker(tasks chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) >= maxIdleWorkerCount {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}
