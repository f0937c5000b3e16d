package namespacepb

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameHashIsStable(t *testing.T) {
	require.EqualValues(t, uint32(0xa4d02102), HashName([]byte("sample1.bam")))
}

func TestSequentialNamesSpreadEvenly(t *testing.T) {
	const namesPerPartition = 1000
	for _, partitionCount := range []uint32{4, 5, 16, 32} {
		counts := make([]int, partitionCount)
		for index := range partitionCount * namesPerPartition {
			counts[HashName(fmt.Append(nil, "job", index))%partitionCount]++
		}
		for _, count := range counts {
			require.InEpsilon(t, namesPerPartition, count, 0.15)
		}
	}
}
