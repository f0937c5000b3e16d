package loglimit

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedRecordIsCountedAndHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := slog.New(NewHandler(slog.NewTextHandler(&output, nil)))
		for index := range 10_001 {
			if index == 10_000 {
				logger.Warn("other failure")
				time.Sleep(time.Second)
			}
			logger.With("index", index).Error("write failed")
		}
		require.Equal(t, siteBurstCount+1, strings.Count(output.String(), "write failed"))
		require.Contains(t, output.String(), "other failure")
		require.Contains(t, output.String(), "index=10000 suppressed_count=9900")
	})
}

func TestCallSitesShareTheLimitOfTheProcess(t *testing.T) {
	var output strings.Builder
	limited, now := NewHandler(slog.NewTextHandler(&output, nil)), time.Now()
	for programCounter := range uintptr(2 * processBurstCount) {
		require.NoError(t, limited.Handle(t.Context(), slog.NewRecord(now, slog.LevelWarn, "failed", programCounter)))
	}
	require.Equal(t, processBurstCount, strings.Count(output.String(), "\n"))
}
