package rpc

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// slowBodyDuration is the time after which the arrival of a frame's body counts as progress of all calls on its
// connection. Their responses may be behind it. A connection that completes its frames sooner delays no response
// for long, so its traffic says nothing about a call that is still unanswered.
const slowBodyDuration = 100 * time.Millisecond

// Progress tells a call that waits for a slow link from one that waits for its server. It observes one call at a time.
// The zero value is ready.
type Progress struct {
	mu             sync.Mutex
	connection     *clientConnection
	connectionTime time.Time
	// requestEnd is the offset in the connection's stream at which the request ends.
	requestEnd uint64
	// acknowledgedBytes is the offset that the server's machine had acknowledged at the last poll.
	acknowledgedBytes uint64
	lastTime          time.Time
}

type progressKey struct{}

// Observe returns a context whose calls report to p.
func (p *Progress) Observe(ctx context.Context) context.Context {
	return context.WithValue(ctx, progressKey{}, p)
}

// beginProgress attaches the Progress of ctx to connection. It returns nil if ctx has none.
func beginProgress(ctx context.Context, connection *clientConnection) *Progress {
	p, _ := ctx.Value(progressKey{}).(*Progress)
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.connection, p.requestEnd, p.acknowledgedBytes = connection, math.MaxUint64, 0
		p.connectionTime = time.Now()
	}
	return p
}

func (p *Progress) recordQueuedRequest() {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.requestEnd = p.connection.socket.writtenBytes.Load()
	}
}

// GetConnectionTime returns when the call obtained its connection, or the zero time while it waits for a dial.
func (p *Progress) GetConnectionTime() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.connectionTime
}

// GetLastTime returns when the link last moved bytes of the call or bytes ahead of it, or the zero time.
// It notices the progress of a request only if it is called while that request is in transit.
func (p *Progress) GetLastTime() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.connection == nil {
		return p.lastTime
	}
	if readTime := p.connection.socket.slowBodyReadTime.Load(); readTime != nil {
		p.advanceLocked(*readTime)
	}
	if p.acknowledgedBytes >= p.requestEnd {
		return p.lastTime
	}
	if info := p.connection.readTCPInfo(); info != nil && info.Bytes_acked > p.acknowledgedBytes {
		if p.acknowledgedBytes = info.Bytes_acked; p.acknowledgedBytes < p.requestEnd {
			p.advanceLocked(time.Now().Add(-time.Duration(info.Last_ack_recv) * time.Millisecond))
		}
	}
	return p.lastTime
}

// MeasureQueueingDelay returns by how much the recent round trips of the call's connection exceed its fastest.
func (p *Progress) MeasureQueueingDelay() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.connection != nil {
		if info := p.connection.readTCPInfo(); info != nil && info.Rtt > info.Min_rtt {
			return time.Duration(info.Rtt-info.Min_rtt) * time.Microsecond
		}
	}
	return 0
}

func (p *Progress) advanceLocked(progressTime time.Time) {
	if progressTime.After(p.lastTime) {
		p.lastTime = progressTime
	}
}

// WithStallTimeout returns a context for one bulk call, which ends once the call has made no progress for timeout.
// A limit on the whole call would restart the transfer for ever on a link that is too slow for it.
func WithStallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	const pollsPerTimeout = 8
	progress, isObserved := parent.Value(progressKey{}).(*Progress)
	if !isObserved {
		progress = new(Progress)
	}
	startTime := time.Now()
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for ctxtime.Sleep(ctx, timeout/pollsPerTimeout) {
			if min(time.Since(startTime), time.Since(progress.GetLastTime())) >= timeout {
				cancel(context.DeadlineExceeded)
			}
		}
	}()
	return progress.Observe(ctxtime.ReportTimeoutCause(ctx, parent)), func() { cancel(nil) }
}
