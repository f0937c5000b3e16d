package multiraft

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// sendQueueLength bounds the envelopes that wait for one peer. Raft's flow
// control bounds the entries in them.
const sendQueueLength = 1024

// endedContext makes a send fail instead of wait.
var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// sender sends the envelopes for one peer in order. Whoever claims it sends:
// normally the goroutine that produced the envelope, which saves a wake-up. The
// sender's own goroutine takes over when that one would wait or has other work.
type sender struct {
	host    *Host
	address string
	// claims passes the claim to the sender's goroutine.
	claims chan struct{}

	mu struct {
		sync.Mutex
		queue []*multiraftpb.Envelope
		// A non-empty queue implies isClaimed.
		isClaimed bool
	}
}

func newSender(host *Host, address string) *sender {
	s := &sender{host: host, address: address, claims: make(chan struct{}, 1)}
	host.workers.Go(s.run)
	return s
}

// enqueue reports whether the caller has claimed the sender. It must then call
// sendInline.
func (s *sender) enqueue(envelope *multiraftpb.Envelope) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mu.queue) < sendQueueLength {
		s.mu.queue = append(s.mu.queue, envelope)
	} else {
		s.host.metrics.droppedEnvelopes.Inc()
	}
	wasClaimed := s.mu.isClaimed
	s.mu.isClaimed = true
	return !wasClaimed
}

// sendInline sends the first envelope if that needs no waiting.
func (s *sender) sendInline() {
	s.mu.Lock()
	first := s.mu.queue[0]
	s.mu.Unlock()
	err := multiraftpb.Deliver.Send(endedContext, s.host.pool, s.address, first)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.mu.queue = slices.Delete(s.mu.queue, 0, 1)
	}
	if s.mu.isClaimed = len(s.mu.queue) > 0; s.mu.isClaimed {
		s.claims <- struct{}{}
	}
}

func (s *sender) run() {
	var envelopes []*multiraftpb.Envelope
	for {
		select {
		case <-s.claims:
			for envelopes = s.swapQueue(envelopes); len(envelopes) > 0; envelopes = s.swapQueue(envelopes) {
				s.sendMerged(envelopes)
			}
		case <-s.host.ctx.Done():
			return
		}
	}
}

// swapQueue returns the queue and reuses spent. An empty result ends the claim.
func (s *sender) swapQueue(spent []*multiraftpb.Envelope) []*multiraftpb.Envelope {
	clear(spent)
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.mu.queue
	s.mu.queue, s.mu.isClaimed = spent[:0], len(queue) > 0
	return queue
}

// sendMerged sends envelopes in as few messages as possible. After a failure it
// drops the rest and waits for a tick, which limits the connection attempts.
func (s *sender) sendMerged(envelopes []*multiraftpb.Envelope) {
	host := s.host
	for len(envelopes) > 0 {
		merged := envelopes[0]
		for envelopes = envelopes[1:]; len(envelopes) > 0 && core.MergeEnvelopes(merged, envelopes[0]); {
			envelopes = envelopes[1:]
		}
		if err := multiraftpb.Deliver.Send(host.ctx, host.pool, s.address, merged); err != nil {
			if errors.Is(err, syscall.ECONNREFUSED) {
				host.executor.submit(func() { host.node.ReportConnectionRefused(s.address) })
			}
			host.metrics.droppedEnvelopes.Add(float64(1 + len(envelopes)))
			ctxtime.Sleep(host.ctx, host.options.TickInterval)
			return
		}
	}
}
