package fuse

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// simulateScan reads [0, end) as the kernel does, and returns the bytes of its batches.
func simulateScan(t *testing.T, handleCount uint64, end int64, afterRead func(*sharedScan)) (batchBytes int64) {
	scan := new(sharedScan)
	for offset, index := int64(0), uint64(0); offset < end; index++ {
		batchOffset, batchLength := scan.recordRead(index%handleCount, offset, adviceBytes)
		if offset += adviceBytes; batchLength > 0 {
			require.Equal(t, offset, batchOffset)
			require.LessOrEqual(t, batchLength, min(offset, maxBatchBytes))
		}
		offset, batchBytes = offset+batchLength, batchBytes+batchLength
		afterRead(scan)
	}
	return batchBytes
}

func TestOnlyLongScansAndThoseOfSeveralHandlesGetBatches(t *testing.T) {
	const size, shortSize = 1 << 30, minUnsharedScanBytes - adviceBytes
	require.Zero(t, simulateScan(t, minSharingHandleCount-1, shortSize, func(*sharedScan) {}))
	require.Positive(t, simulateScan(t, minSharingHandleCount, shortSize, func(*sharedScan) {}))
	require.InEpsilon(t, size, simulateScan(t, 1, size, func(*sharedScan) {}), 0.04)
	require.InEpsilon(t, size, simulateScan(t, minSharingHandleCount, size, func(*sharedScan) {}), 0.02)
}

func TestRandomReadsNeitherGetBatchesNorEndAScan(t *testing.T) {
	const size = 1 << 30
	random := rand.New(rand.NewPCG(1, 1))
	require.InEpsilon(t, size, simulateScan(t, 16, size, func(scan *sharedScan) {
		_, batchLength := scan.recordRead(random.Uint64(), 2*size+random.Int64N(size), adviceBytes)
		require.Zero(t, batchLength)
	}), 0.02)
}

func TestSwappedLargeRequestsContinueAScan(t *testing.T) {
	scan, batchBytes := new(sharedScan), int64(0)
	for index := range int64(minUnsharedScanBytes / maxRequestBytes) {
		if index >= 8 {
			index ^= 1
		}
		_, batchLength := scan.recordRead(1, index*maxRequestBytes, maxRequestBytes)
		batchBytes += batchLength
	}
	require.EqualValues(t, maxBatchBytes, batchBytes)
}
