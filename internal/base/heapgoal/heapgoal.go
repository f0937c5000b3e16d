// Package heapgoal paces Go's garbage collector for a process whose heap is
// mostly byte buffers.
//
// By default the heap may grow to twice its live size, so a full block cache
// costs twice its capacity. But a collection's work depends on the memory that
// has pointers, and buffers have none. Here the headroom above the live heap is
// bounded, unless that memory exceeds the bound.
package heapgoal

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The headroom is the live heap, limited to this range. A lower maximum
	// slows the pipeline wave (journal/block-cache.md).
	minHeadroomBytes = 32 << 20
	maxHeadroomBytes = 224 << 20
	// minLiveBytes is the runtime's smallest heap goal at a percentage of 100.
	minLiveBytes = 4 << 20
)

// Start adjusts the collector after each of its cycles, for the life of the
// process. It does nothing if the environment sets GOGC.
func Start() {
	if os.Getenv("GOGC") == "" {
		adjustCollector(0)
	}
}

func adjustCollector(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := computePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	// SetGCPercent stops the world, so small changes are not worth it.
	if 10*max(percent-previousPercent, previousPercent-percent) > previousPercent {
		debug.SetGCPercent(percent)
	} else {
		percent = previousPercent
	}
	// The next cycle finds this object unreachable.
	runtime.AddCleanup(new(*byte), adjustCollector, percent)
}

// computePercent returns the headroom as a percentage of the live heap.
func computePercent(liveBytes, scannableBytes uint64) int {
	headroomBytes := max(minHeadroomBytes, min(liveBytes, maxHeadroomBytes), scannableBytes)
	return int(max(100*headroomBytes/max(liveBytes, minLiveBytes), 1))
}
