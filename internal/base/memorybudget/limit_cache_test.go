package memorybudget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTasksOfOneTickShareAReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount := uint64(0)
		cache := limitCache{readLimit: func() (uint64, error) {
			readCount++
			return readCount, nil
		}}
		for tick := range uint64(3) {
			for range 3 {
				limitBytes, err := cache.getLimit()
				require.NoError(t, err)
				require.Equal(t, tick+1, limitBytes)
			}
			time.Sleep(pollInterval)
		}
	})
}
