package daemon

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

func TestUnknownRetentionIsUnlimited(t *testing.T) {
	require.EqualValues(t, int64(math.MaxInt64), getRetention(config.Meta{Inherit: true}))
	retention := &config.Duration{Duration: time.Hour}
	require.Equal(t, time.Hour, getRetention(config.Meta{Inherit: true, Retention: retention}))
	require.Zero(t, getRetention(config.Meta{}))
}
