package filedata

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// outageRetryDelay separates attempts that fail immediately. Most last a whole timeout.
const outageRetryDelay = 50 * time.Millisecond

// retryDuringOutage repeats an idempotent call for as long as the cluster is
// unavailable, ctx has not ended and Options.WaitsForOutage says so.
func retryDuringOutage[Result any](ctx context.Context, s *Store, call func() (Result, error)) (Result, error) {
	for {
		result, err := call()
		if !fserr.Is(err, fserr.Unavailable) || ctx.Err() != nil || s.ctx.Err() != nil || !s.options.WaitsForOutage() {
			return result, err
		}
		s.metrics.outageRetries.Inc()
		s.outageWarning.Do(func() { s.options.Logger.Warn("open files are waiting for the cluster", "error", err) })
		ctxtime.Sleep(ctx, outageRetryDelay)
	}
}

// RetryDuringOutage is retryDuringOutage for the other steps of a read, write or save of an open file.
func (s *Store) RetryDuringOutage(ctx context.Context, call func() error) error {
	_, err := retryDuringOutage(ctx, s, func() (any, error) { return nil, call() })
	return err
}

// retryUnderNewPins is retryDuringOutage that pins the latest epoch for each attempt, and returns the pin of the
// successful one. One pin for a whole outage would stop garbage collection for as long.
func (s *Store) retryUnderNewPins(ctx context.Context, call func(ids.Epoch) error) (epochPin, error) {
	return retryDuringOutage(ctx, s, func() (epochPin, error) {
		pin := s.session.pinLatestEpoch()
		if err := call(pin.GetEpoch()); err != nil {
			pin.Release()
			return nil, err
		}
		return pin, nil
	})
}

// commitPin covers the new version of a save, and any draft, from their creation.
type commitPin struct {
	epochPin
	coversDraft bool
}

// restampBlocks is Store.stampBlocks, which can wait out an outage. Unless a draft needs it, p is released meanwhile.
func (p *commitPin) restampBlocks(ctx context.Context, s *Store, sources []*blockSource) (epochPin, error) {
	if !p.coversDraft {
		p.Release()
		defer func() { p.epochPin = s.session.pinLatestEpoch() }()
	}
	return s.stampBlocks(ctx, sources, false)
}

// putBlock is Blocks.Put, repeated during an outage, and while the cluster may still free space for data.
// The caller owns the returned pin.
func (s *Store) putBlock(ctx context.Context, hash block.Hash, data []byte) (epochPin, error) {
	start := time.Now()
	for deadline := start.Add(2 * fullMarkLag); ; {
		pin, err := s.retryUnderNewPins(ctx, func(epoch ids.Epoch) error {
			return s.options.Blocks.Put(ctx, hash, data, epoch)
		})
		switch {
		case !fserr.Is(err, fserr.NoSpace):
			return pin, err
		case s.options.IsFreeingSpace() && time.Since(start) < freeSpaceTimeout:
			deadline = time.Now().Add(2 * fullMarkLag)
		case s.options.IsClusterFull() || time.Now().After(deadline): // Until then, the map may lag the nodes.
			return nil, err
		}
		if !ctxtime.Sleep(ctx, fullMarkLag/4) {
			return nil, err
		}
	}
}
