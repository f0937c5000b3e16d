package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWavePlanHasSpecifiedMix(t *testing.T) {
	options := Options{Mounts: slices.Repeat([]string{"/unused"}, 8), Seed: 3, WorkerCount: 1}
	w := newWave(newRunner(t.Context(), "plan", options), 1, 0)
	require.Len(t, w.jobs, 2000)

	var sizes []int64
	var totalSize int64
	var wholeCount, directoryCount int
	popularity := map[int64]int{}
	for _, j := range w.jobs {
		sizes, totalSize = append(sizes, j.inputSize), totalSize+j.inputSize
		popularity[j.reference.size]++
		if j.readsWholeReference {
			wholeCount++
		}
		if j.publishesDirectory {
			directoryCount++
		}
		if mountIndex := j.index % 8; mountIndex < len(w.references) {
			require.NotEqual(t, w.references[mountIndex].path, j.reference.path, "a job reads what its own mount wrote")
		}
	}
	slices.Sort(sizes)
	require.InEpsilon(t, medianInputSize, sizes[1000], 0.01)
	require.InEpsilon(t, meanInputSize, totalSize/2000, 0.03)
	require.LessOrEqual(t, sizes[1999], int64(maxInputSize))
	require.Equal(t, 250, wholeCount)
	require.Equal(t, 500, directoryCount)
	require.InEpsilon(t, 2000*6/11, popularity[256*mebibyte], 0.1)
	require.InEpsilon(t, 2000*3/11, popularity[64*mebibyte], 0.1)
}
