package gc

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A mark reads every inode and a sweep every block, however little garbage there is.
const (
	// Both are due immediately when 1/garbageDivisor of the stored bytes is known to be garbage.
	garbageDivisor = 1000
	// Otherwise each inode and each mark adds intervalPerItem, about 100 times what it costs. The garbage that no shard
	// counts waits for that long: abandoned uploads, and the blocks of released backups and snapshots.
	intervalPerItem = 50 * time.Microsecond
	maxMarkInterval = 6 * time.Hour
)

// GetMarkInterval returns the time from the mark of last to the next. garbageBytes have been reclaimed since then.
func GetMarkInterval(last *controlpb.GCCycle, inodeCount, usedBytes uint64, garbageBytes int64) time.Duration {
	if garbageBytes > int64(usedBytes/garbageDivisor) {
		return 0
	}
	itemCount := inodeCount
	for _, shard := range last.GetShards() {
		itemCount += shard.MarkCount
	}
	return min(time.Duration(itemCount)*intervalPerItem, maxMarkInterval)
}
