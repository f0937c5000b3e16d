package accesstime

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// fakeShards has one shard for each of the slots 0 and 1.
type fakeShards struct {
	isDown                   [2]atomic.Bool
	callCounts, accessCounts [2]atomic.Int64
}

func (s *fakeShards) newTracker() *Tracker {
	return NewTracker(Options{
		ReadClock: func() int64 { return time.Now().UnixNano() },
		GetShard:  func(slot ids.Slot) ids.GroupID { return ids.GroupID(slot) },
		Report: func(_ context.Context, request *namespacepb.ReportAccessesRequest) error {
			if s.isDown[request.Group].Load() {
				return fserr.New(fserr.Unavailable, "injected outage")
			}
			s.callCounts[request.Group].Add(1)
			s.accessCounts[request.Group].Add(int64(len(request.Accesses)))
			return nil
		},
		CloseTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
	})
}

func makeOldFile(slot ids.Slot, counter uint64) *namespacepb.Attributes {
	return &namespacepb.Attributes{Inode: uint64(ids.MakeInode(slot, counter))}
}

func TestRepeatedReadsAreReportedOnceInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shards fakeShards
		tracker, readNs := shards.newTracker(), time.Now().UnixNano()
		for range 10 {
			for counter := range uint64(namespacepb.MaxPageEntries + 1) {
				tracker.RecordRead(makeOldFile(0, counter))
			}
			require.Equal(t, readNs, tracker.GetAccessTime(makeOldFile(0, 0)))
			time.Sleep(5 * time.Second)
		}
		tracker.Close()
		require.EqualValues(t, 2, shards.callCounts[0].Load())
		require.EqualValues(t, namespacepb.MaxPageEntries+1, shards.accessCounts[0].Load())
	})
}

func TestReadsOutlastOutageOfTheirShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shards fakeShards
		tracker := shards.newTracker()
		shards.isDown[0].Store(true)
		tracker.RecordRead(makeOldFile(0, 1))
		tracker.RecordRead(makeOldFile(1, 1))
		time.Sleep(time.Hour)
		require.EqualValues(t, 1, shards.accessCounts[1].Load())

		time.AfterFunc(30*time.Second, func() { shards.isDown[0].Store(false) })
		tracker.Close()
		require.EqualValues(t, 1, shards.accessCounts[0].Load())
	})
}

func TestCloseTimesOutInOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shards fakeShards
		tracker, start := shards.newTracker(), time.Now()
		shards.isDown[0].Store(true)
		tracker.RecordRead(makeOldFile(0, 1))
		tracker.Close()
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestReportCallsDoNotGrowWithShards(t *testing.T) {
	const shardCount, readCount = 100, 3000
	for _, relayErr := range []error{nil, fserr.New(fserr.Unavailable, "injected outage")} {
		synctest.Test(t, func(t *testing.T) {
			var callCount, accessCount atomic.Int64
			report := func(_ context.Context, request *namespacepb.ReportAccessesRequest) error {
				for _, access := range request.Accesses {
					assert.LessOrEqual(t, time.Since(time.Unix(0, access.TimeNs)), normalDelay)
				}
				callCount.Add(1)
				accessCount.Add(int64(len(request.Accesses)))
				return nil
			}
			tracker := new(fakeShards).newTracker()
			tracker.options.Report, tracker.options.Relay = report, report
			if relayErr != nil {
				tracker.options.Relay = func(context.Context, *namespacepb.ReportAccessesRequest) error {
					return relayErr
				}
			}
			for counter := range uint64(readCount) {
				file := makeOldFile(ids.Slot(counter%shardCount), counter)
				file.CtimeNs = time.Now().Add(-time.Minute).UnixNano()
				file.AtimeNs = file.CtimeNs
				tracker.RecordRead(file)
				time.Sleep(101 * time.Millisecond)
			}
			time.Sleep(normalDelay)
			require.EqualValues(t, readCount, accessCount.Load())
			if relayErr == nil {
				require.LessOrEqual(t, callCount.Load(), int64(12))
			}
			tracker.Close()
		})
	}
}
