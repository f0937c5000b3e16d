package fuse

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestInterruptBypassesTheRateLimitOfKillChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, interruptedID = 3000, 7
		var scheduler killCheckScheduler
		var isFinished atomic.Bool
		var checkCounts [requestCount]atomic.Int32
		for id := range uint64(requestCount) {
			go scheduler.runChecks(id, &isFinished, func() bool {
				checkCounts[id].Add(1)
				return false
			})
		}
		time.Sleep(time.Second + killCheckInterval/2)
		scheduler.recordInterrupt(interruptedID)
		scheduler.recordInterrupt(requestCount) // No request has this id.
		time.Sleep(killCheckInterval)
		assert.EqualValues(t, 2, checkCounts[interruptedID].Load())
		assert.EqualValues(t, 1, checkCounts[0].Load())

		time.Sleep(5 * time.Second)
		assert.EqualValues(t, 2, checkCounts[interruptedID].Load(), "an INTERRUPT causes one check")
		assert.EqualValues(t, 2, checkCounts[0].Load(), "a request without an INTERRUPT is checked after 6 s")

		isFinished.Store(true)
		time.Sleep(interruptRetention)
		assert.Zero(t, scheduler.blockedCount.Load())
		assert.Zero(t, scheduler.recentInterrupts.size.Load())
	})
}
