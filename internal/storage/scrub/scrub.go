// Package scrub rereads every block of a storage node in the background, so
// that a copy which no client reads is repaired before a second one fails.
package scrub

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

const (
	// minBytesPerSecond finishes a small store long before the period ends.
	minBytesPerSecond = 4 << 20
	// seekCostBytes is charged per block in addition to its length.
	seekCostBytes = 16 << 10
	// maxPause separates the passes over a small store.
	maxPause = 5 * time.Minute
	pageSize = 256
)

// Options configures Run.
type Options struct {
	Store *blockstore.Store
	// Period is the longest time that one pass over all blocks should take.
	Period     time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type scrubber struct {
	Options
	scrubbedBytes prometheus.Counter
}

// Run scrubs until ctx ends. The store reports the corrupt copies that it finds.
func Run(ctx context.Context, options Options) {
	scrubber := scrubber{Options: options, scrubbedBytes: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "vulcan_storage_scrubbed_bytes_total", Help: "Bytes that the scrubber has verified.",
	})}
	for ctxtime.Sleep(ctx, min(options.Period/2, maxPause)) {
		if err := scrubber.scrubAll(ctx); err != nil && ctx.Err() == nil {
			options.Logger.Warn("scrub pass failed", "error", err)
		}
	}
}

// scrubAll starts at a random group, so that frequent restarts starve none.
func (scrubber *scrubber) scrubAll(ctx context.Context) error {
	usage, err := scrubber.Store.GetUsage()
	if err != nil {
		return err
	}
	costBytes := float64(usage.LiveBytes + usage.BlockCount*seekCostBytes)
	limiter := rate.NewLimiter(rate.Limit(max(costBytes/scrubber.Period.Seconds(), minBytesPerSecond)), block.MaxSize+seekCostBytes)
	split := rand.N[placement.Group](placement.GroupCount - 1)
	if err := scrubber.scrubGroups(ctx, split+1, placement.GroupCount-1, limiter); err != nil {
		return err
	}
	return scrubber.scrubGroups(ctx, 0, split, limiter)
}

func (scrubber *scrubber) scrubGroups(ctx context.Context, first, last placement.Group, limiter *rate.Limiter) error {
	for page, err := range scrubber.Store.ListPages(first, last, pageSize) {
		if err != nil {
			return err
		}
		for _, info := range page {
			if err := limiter.WaitN(ctx, info.Length+seekCostBytes); err != nil {
				return err
			}
			if _, err := scrubber.Store.Verify(info.Hash); err != nil && !fserr.Is(err, fserr.Corrupt) && !fserr.Is(err, fserr.NotFound) {
				return err
			}
			scrubber.scrubbedBytes.Add(float64(info.Length))
		}
	}
	return nil
}
