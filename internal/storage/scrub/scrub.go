// Package scrub rereads every block of a storage node in the background, so
// that a copy which no client reads is repaired before a second one fails.
package scrub

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/diskset"
)

const (
	// minBytesPerSecond finishes a small store long before the period ends.
	minBytesPerSecond = 4 << 20
	// seekCostBytes is charged per block in addition to its length.
	seekCostBytes = 16 << 10
	// maxPause separates the passes over a small store.
	maxPause = 5 * time.Minute
)

// Options configures Run.
type Options struct {
	Disks *diskset.Set
	// Period is the longest time between two verifications of a block.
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
	scrubber := scrubber{Options: options, scrubbedBytes: promauto.With(options.Registerer).NewCounter(
		prometheus.CounterOpts{
			Name: "vulcan_storage_scrubbed_bytes_total", Help: "Bytes that the scrubber has verified.",
		})}
	for ctxtime.Sleep(ctx, getPause(options.Period)) {
		if err := options.Disks.ForEachDisk(ctx, scrubber.scrubDisk); err != nil && ctx.Err() == nil {
			options.Logger.Warn("scrub pass failed", "error", err)
		}
	}
}

func getPause(period time.Duration) time.Duration { return min(period/2, maxPause) }

// computeRate fits two passes and the pause between them into period, because a
// block can be the first of one pass and the last of the next.
func computeRate(usage blockstore.Usage, period time.Duration) rate.Limit {
	costBytes := float64(usage.LiveBytes + usage.BlockCount*seekCostBytes)
	passDuration := (period - getPause(period)) / 2
	return rate.Limit(max(costBytes/passDuration.Seconds(), minBytesPerSecond))
}

// scrubDisk verifies the blocks of store in disk order, which spares a hard disk most seeks.
func (scrubber *scrubber) scrubDisk(ctx context.Context, store *blockstore.Store) error {
	usage, err := store.GetUsage()
	if err != nil {
		return err
	}
	limiter := rate.NewLimiter(computeRate(usage, scrubber.Period), block.MaxSize+seekCostBytes)
	for info, err := range store.ListInDiskOrder() {
		if err != nil {
			return err
		}
		if err := limiter.WaitN(ctx, info.Length+seekCostBytes); err != nil {
			return err
		}
		_, err := store.Verify(info.Hash)
		if err != nil && !fserr.Is(err, fserr.Corrupt) && !fserr.Is(err, fserr.NotFound) {
			return err
		}
		scrubber.scrubbedBytes.Add(float64(info.Length))
	}
	return nil
}
