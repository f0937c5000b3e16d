package rpc

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/processors"
)

func TestHandshakeMessagesCarryTheAcknowledgements(t *testing.T) {
	f := newFixture(t)
	// A process that is descheduled for 40 ms causes separate ACKs, so the best of several handshakes counts.
	for range 100 {
		c, err := f.client.Pool.dial(route{address: f.address})
		require.NoError(t, err)
		info := c.readTCPInfo()
		c.close()
		// The only segments without data are the SYN and the SYN-ACK.
		if info.Segs_out-info.Data_segs_out == 1 && info.Segs_in-info.Data_segs_in == 1 {
			return
		}
	}
	t.Fatal("each handshake had a separate ACK")
}

// BenchmarkFirstContact reports the sum of both ends for a new connection and its first call.
func BenchmarkFirstContact(b *testing.B) {
	f := newFixture(b)
	pool, payload := f.client.Pool, make([]byte, 32<<10)
	readMemory := func() (heapBytes, stackBytes float64) {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(samples)
		return float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
	}
	startHeapBytes, startStackBytes := readMemory()
	startCPUTime := processors.GetCPUTime()
	b.ReportAllocs()
	for b.Loop() {
		pool.mu.Lock()
		clear(pool.mu.connections) // The connections stay open.
		pool.mu.Unlock()
		pool.sessions.Put(f.address, nil)
		_, _, err := bulkEchoMethod.Call(b.Context(), pool, f.address, &rawMessage{}, payload)
		require.NoError(b, err)
	}
	b.ReportMetric(float64((processors.GetCPUTime()-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	heapBytes, stackBytes := readMemory()
	b.ReportMetric((heapBytes-startHeapBytes)/float64(b.N), "live-heap-B/op")
	b.ReportMetric((stackBytes-startStackBytes)/float64(b.N), "stack-B/op")
}
