// Package backoff computes exponentially growing delays. Callers sleep and add
// jitter themselves, because some of them run on a simulated clock.
package backoff

import "time"

// GetDelay returns minDelay, doubled retryIndex times and limited to maxDelay.
func GetDelay(minDelay, maxDelay time.Duration, retryIndex int) time.Duration {
	if minDelay > maxDelay>>retryIndex {
		return maxDelay
	}
	return minDelay << retryIndex
}

// Sequence yields the delays of consecutive retries. It is not safe for concurrent use.
type Sequence struct {
	minDelay, maxDelay time.Duration
	previousDelay      time.Duration
}

// New returns the sequence that starts at minDelay and doubles up to maxDelay.
func New(minDelay, maxDelay time.Duration) Sequence {
	return Sequence{minDelay: minDelay, maxDelay: maxDelay}
}

// Next returns the next delay.
func (s *Sequence) Next() time.Duration {
	s.previousDelay = min(max(2*s.previousDelay, s.minDelay), s.maxDelay)
	return s.previousDelay
}

// Reset starts the sequence again.
func (s *Sequence) Reset() { s.previousDelay = 0 }

// ContinueAfter makes the sequence go on as if Next had just returned delay.
func (s *Sequence) ContinueAfter(delay time.Duration) { s.previousDelay = delay }
