package cachehelper

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxCallCount bounds the concurrent calls of each Operation.
	maxCallCount = 4
	// maxPageReaderCount replaces it for ReadPages, which can wait for a READ that needs another such call.
	maxPageReaderCount = 32
	// Timeout ends a deadlock with a request that holds a kernel lock which the child needs.
	Timeout = 20 * time.Second
	// idleTimeout is the time without a call after which a child exits.
	idleTimeout = time.Minute
)

// Pool starts children on demand. State is what the mount needs to answer the FUSE requests of one call.
type Pool[State any] struct {
	// slots has a semaphore for each Operation. The holder of an inode's lock may need a call,
	// which must not queue behind those that wait for that lock.
	slots [operationCount]chan struct{}
	idle  chan *child[State]
	// children maps a process id to its *child until that has exited.
	children   sync.Map
	firstStart sync.Once
}

type child[State any] struct {
	process *os.Process
	input   io.Closer
	encoder *gob.Encoder
	decoder *gob.Decoder
	// state is nil while the child is idle, and after its call has failed.
	state    atomic.Pointer[State]
	idleTime time.Time
}

// NewPool returns a pool without children.
func NewPool[State any]() *Pool[State] {
	p := &Pool[State]{idle: make(chan *child[State], 2*maxCallCount)}
	for operation := range p.slots {
		p.slots[operation] = make(chan struct{}, maxCallCount)
	}
	p.slots[ReadPages] = make(chan struct{}, maxPageReaderCount)
	p.slots[FindMappedPage] = make(chan struct{}, 1) // Two children would find each other's mappings.
	return p
}

// StartFirstChild spares the first call the start of a process, in the background. That call reports any error.
func (p *Pool[State]) StartFirstChild() {
	p.firstStart.Do(func() {
		go func() {
			if c, _, err := p.acquireChild(); err == nil {
				p.releaseChild(c)
			}
		}()
	})
}

// FindCall reports whether processID is a child, and returns the state of its call in progress, or nil.
func (p *Pool[State]) FindCall(processID uint32) (_ *State, isChild bool) {
	if entry, isChild := p.children.Load(processID); isChild {
		return entry.(*child[State]).state.Load(), true
	}
	return nil, false
}

// RunCall performs request in a child, and returns the kernel's size of the file after that.
func (p *Pool[State]) RunCall(ctx context.Context, request Request, state *State) (size int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	slots := p.slots[request.Operation]
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return 0, fmt.Errorf("wait for an idle %s: %w", programName, ctx.Err())
	}
	for {
		c, isNew, err := p.acquireChild()
		if err != nil {
			return 0, fmt.Errorf("start %s: %s", programName, err.Error()) // Its errno must not reach a program.
		}
		result, err := c.sendRequest(ctx, request, state)
		if err != nil {
			_ = c.process.Kill() // It may have exited.
			if !isNew && ctx.Err() == nil {
				continue // A signal may have ended it while it was idle.
			}
			return 0, errors.Join(fmt.Errorf("%s did not answer: %s", programName, err.Error()), ctx.Err())
		}
		c.idleTime = time.Now()
		if p.releaseChild(c); result.Error != "" {
			return 0, fmt.Errorf("%s: %s", programName, result.Error)
		}
		return result.Size, nil
	}
}

func (p *Pool[State]) acquireChild() (_ *child[State], isNew bool, _ error) {
	select {
	case c := <-p.idle:
		return c, false, nil
	default:
	}
	command := exec.Command("/proc/self/exe")
	command.Args[0], command.Dir, command.Env = programName, "/", []string{"GOMAXPROCS=1"}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, false, err
	}
	if err := command.Start(); err != nil {
		return nil, false, err
	}
	c := &child[State]{process: command.Process, input: input}
	c.encoder, c.decoder = gob.NewEncoder(input), gob.NewDecoder(output)
	processID := uint32(c.process.Pid)
	p.children.Store(processID, c)
	go func() {
		_ = command.Wait() // sendRequest reports an unexpected exit.
		p.children.CompareAndDelete(processID, c)
	}()
	return c, true, nil
}

func (p *Pool[State]) releaseChild(c *child[State]) {
	select {
	case p.idle <- c:
	default:
		c.input.Close()
	}
}

// StopIdleChildren ends the children that have long had no call, except one. With isFinal it ends all idle ones.
func (p *Pool[State]) StopIdleChildren(isFinal bool) {
	for range len(p.idle) {
		select {
		case c := <-p.idle:
			if isFinal || time.Since(c.idleTime) > idleTimeout && len(p.idle) > 0 {
				c.input.Close()
			} else {
				p.releaseChild(c)
			}
		default:
		}
	}
}

func (c *child[State]) sendRequest(ctx context.Context, request Request, state *State) (response, error) {
	c.state.Store(state)
	defer c.state.Store(nil)
	var result response
	done := make(chan error, 1)
	go func() {
		err := c.encoder.Encode(request)
		if err == nil {
			err = c.decoder.Decode(&result)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done(): // The child may be in a wait that no signal ends.
		return response{}, ctx.Err()
	}
}
