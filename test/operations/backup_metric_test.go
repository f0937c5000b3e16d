package operations

import (
	"math"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// getBackupTimestamp aggregates the gauge as the alert VulcanBackupStale does.
func (f fixture) getBackupTimestamp() float64 {
	sample, seconds := regexp.MustCompile(`(?m)^vulcan_meta_backup_timestamp_seconds (.*)`), math.Inf(1)
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		value, err := strconv.ParseFloat(sample.FindStringSubmatch(testcluster.ScrapeMetrics(f.t, node))[1], 64)
		require.NoError(f.t, err)
		seconds = min(seconds, value)
	}
	return seconds
}

func TestMetricHasTheTimeOfTheNewestHeldBackup(t *testing.T) {
	f := startFixture(t, 3)
	isMissing := func() bool { return f.getBackupTimestamp() == 0 }
	f.waitUntil("the gauge shows no backup", isMissing)
	start := time.Now()
	_, id := f.createBackup()
	f.waitUntil("the gauge shows the backup", func() bool {
		return math.Abs(f.getBackupTimestamp()-float64(start.Unix())) < time.Hour.Seconds()
	})
	f.RequireCommand("backup", "release", id)
	f.waitUntil("the gauge omits the released backup", isMissing)
}
