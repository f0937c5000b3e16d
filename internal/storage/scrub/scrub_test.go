package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

func TestFirstBlockOfAPassIsRereadWithinThePeriodAsLastOfTheNext(t *testing.T) {
	usage := blockstore.Usage{LiveBytes: 15e12}
	for _, period := range []time.Duration{30 * time.Second, 7 * 24 * time.Hour} {
		passSeconds := float64(usage.LiveBytes) / float64(computeRate(usage, period))
		require.InDelta(t, period.Seconds(), 2*passSeconds+getPause(period).Seconds(), 1e-3)
	}
}
