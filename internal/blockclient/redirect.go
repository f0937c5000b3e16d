package blockclient

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/bufpool"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/proto/storagepb"
)

const (
	// redirectedAttemptLimit leaves a get's last owner to serve it directly.
	redirectedAttemptLimit = 2
	// sourceTimeout bounds the wait for a source that answers probes. It may be
	// waiting for its own source.
	sourceTimeout = 15 * time.Second
	// After redirectFailureLimit consecutive sources that cannot be reached, as
	// behind a firewall, the client refuses redirects for redirectPause.
	redirectFailureLimit = 16
	redirectPause        = 30 * time.Second
)

// redirectBreaker is the circuit breaker of redirects.
type redirectBreaker struct {
	mu           sync.Mutex
	failureCount int
	pausedUntil  time.Time
}

func (b *redirectBreaker) isPaused() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.pausedUntil)
}

func (b *redirectBreaker) recordResult(isReachable bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if isReachable {
		b.failureCount = 0
	} else if b.failureCount++; b.failureCount >= redirectFailureLimit {
		b.failureCount, b.pausedUntil = 0, time.Now().Add(redirectPause)
	}
}

// acceptsRedirect reports whether the attemptNumber-th attempt to get part, from
// 1 on, lets the storage node name another source.
func (c *Client) acceptsRedirect(part block.Range, attemptNumber int32) bool {
	return !c.options.RefusesRedirects && part.Length == part.BlockLength && attemptNumber <= redirectedAttemptLimit && !c.redirects.isPaused()
}

// fetchFromCache gets a whole block from a mount or a cache node and verifies it (B2).
func (c *Client) fetchFromCache(ctx context.Context, address string, whole block.Range) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	go c.prober.cancelIfUnresponsive(ctx, address, cancel)
	request := &storagepb.GetCachedRequest{Hash: whole.Hash[:], Length: uint32(whole.Length)}
	_, payload, err := storagepb.GetCached.Call(ctx, c.options.Pool, address, request, nil)
	c.metrics.fetchedBytes.Add(float64(len(payload)))
	c.redirects.recordResult(err == nil || fserr.Is(err, fserr.NotFound))
	if err == nil {
		_, err = block.VerifyPayload(whole.Hash, whole.BlockLength, 0, whole.Length, payload)
	}
	if err != nil {
		bufpool.Put(payload)
		c.metrics.failedAttempts.WithLabelValues("redirect").Inc()
		return nil, err
	}
	return payload, nil
}
