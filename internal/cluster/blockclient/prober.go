package blockclient

import (
	"context"
	"maps"
	"runtime"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// probeInterval is how long the result of a probe is used.
	probeInterval = 250 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
	// recheckInterval is how often a slow call asks whether its server responds.
	recheckInterval = 50 * time.Millisecond
	// firstProbeDelay avoids the probe, and its connection, unless the watched call
	// outlasts the longest wait of storagepb.FindSource.
	firstProbeDelay = 1250 * time.Millisecond
	// Above maxProbedAddressCount, the prober forgets the expired results.
	maxProbedAddressCount = 256
)

// prober tells a congested server from one that is paused or cut off, which the
// latency of a transfer cannot: a probe does not queue behind block data. A
// hedge helps only in the second case, and in the first it adds to the load.
type prober struct {
	pool *rpc.Pool
	// slowNodes is the result of the storage nodes' probes of each other.
	slowNodes placement.SlowNodes

	mu     sync.Mutex
	probes map[string]probe
}

// probe is the state of one address.
type probe struct {
	isInFlight, hasFailed bool
	// startTime is that of the probe that set hasFailed.
	startTime, endTime time.Time
}

func (p probe) isExpired(now time.Time) bool {
	return !p.isInFlight && now.Sub(p.endTime) >= probeInterval
}

// isResponsive reports, without blocking, whether the last probe of address has
// not failed. If it has, or with isSuspect, it starts a probe unless there is a
// recent one. A probe needs its own connection, so it often costs a handshake.
func (p *prober) isResponsive(address string, isSuspect bool) bool {
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.probes[address]
	if (isSuspect || last.hasFailed) && last.isExpired(now) {
		if len(p.probes) >= maxProbedAddressCount {
			maps.DeleteFunc(p.probes, func(_ string, other probe) bool { return other.isExpired(now) })
		}
		p.probes[address] = probe{isInFlight: true, hasFailed: last.hasFailed, startTime: last.startTime}
		go p.runProbe(address)
	}
	return !last.hasFailed
}

// hasFailedSince reports whether the last probe of address began after since and has failed.
func (p *prober) hasFailedSince(address string, since time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.probes[address]
	return last.hasFailed && last.startTime.After(since)
}

// hasJustAnswered reports whether a probe of address has succeeded within probeInterval.
func (p *prober) hasJustAnswered(address string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.probes[address]
	return !last.hasFailed && time.Since(last.endTime) < probeInterval
}

func (p *prober) runProbe(address string) {
	startTime := time.Now()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go cancelAfterObservedTime(ctx, probeTimeout, cancel)
	// A dial in progress is as good a probe, and a second one would double the
	// load of a server that is behind with its handshakes.
	wasDialing, err := p.pool.WaitForBulkDial(ctx, address)
	if !wasDialing {
		_, err = storagepb.Probe.Call(ctx, p.pool, address, &storagepb.ProbeRequest{})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.probes[address] = probe{hasFailed: err != nil, startTime: startTime, endTime: time.Now()}
}

// cancelAfterObservedTime calls cancel after timeout, unless ctx ends first. It
// does not count the time for which this process is starved of CPU, when every
// server would look unresponsive.
func cancelAfterObservedTime(ctx context.Context, timeout time.Duration, cancel func()) {
	for range timeout / recheckInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(recheckInterval):
			runtime.Gosched() // A timer bypasses the run queue in which the response waits.
		}
	}
	cancel()
}

// watchServer returns a context for a call to address, which ends after timeout
// or when the server fails a probe.
func (p *prober) watchServer(
	ctx context.Context, address string, timeout time.Duration,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	go func() {
		for delay := firstProbeDelay; ctxtime.Sleep(ctx, delay); delay = recheckInterval {
			if !p.isResponsive(address, true) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}
