package redirect

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
)

const (
	readerCount  = 2500
	transferTime = 100 * time.Millisecond
)

var whole = block.Range{Hash: block.Sum([]byte("reference")), BlockLength: block.MaxSize, Length: block.MaxSize}

// simulation runs readers against a tracker on simulated time.
type simulation struct {
	Tracker
	t          *testing.T
	clusterMap *placement.Map

	resultMutex sync.Mutex
	// sources has the address from which each finished reader got the block.
	sources map[string]string
}

func runSimulation(t *testing.T, run func(*simulation)) {
	addresses := make([]string, 600)
	for index := range addresses {
		addresses[index] = fmt.Sprintf("storage-%d:7400", index)
	}
	clusterMap := placementtest.NewMap(t, placementtest.NewRecord(addresses...))
	synctest.Test(t, func(t *testing.T) {
		run(&simulation{t: t, clusterMap: clusterMap, sources: map[string]string{}})
	})
}

func (s *simulation) findSource(reader Reader) (string, bool) {
	return s.FindSource(s.t.Context(), whole.Hash, reader, s.clusterMap)
}

// fetchBlock is one reader. Its transfer takes the time that getDuration gives for its source.
func (s *simulation) fetchBlock(address string, getDuration func(source string) time.Duration) {
	source, isFound := "", false
	for !isFound {
		source, isFound = s.findSource(Reader{Address: address})
	}
	s.resultMutex.Lock()
	if source != "" {
		assert.Contains(s.t, s.sources, source, "a source has the whole block")
	}
	duration := getDuration(source)
	s.resultMutex.Unlock()
	time.Sleep(duration)
	s.resultMutex.Lock()
	s.sources[address] = source
	s.resultMutex.Unlock()
	s.RecordTransfer(whole.Hash, address, source)
}

// startReaders starts readerCount readers concurrently on hostCount hosts.
func (s *simulation) startReaders(hostCount int, getDuration func(source string) time.Duration) *sync.WaitGroup {
	var readers sync.WaitGroup
	for index := range readerCount {
		readers.Go(func() { s.fetchBlock(fmt.Sprintf("host-%d:%d", index%hostCount, index), getDuration) })
	}
	return &readers
}

func (s *simulation) countTransfers(matches func(reader, source string) bool) (count int) {
	s.resultMutex.Lock()
	defer s.resultMutex.Unlock()
	for reader, source := range s.sources {
		if matches(reader, source) {
			count++
		}
	}
	return count
}

func getTransferTime(string) time.Duration { return transferTime }

func TestCopiesTripleInEachRound(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		startTime := time.Now()
		s.startReaders(readerCount, getTransferTime).Wait()
		require.Equal(t, 8*transferTime, time.Since(startTime), "2 * 3^7 copies exceed readerCount")
		require.Equal(t, seedBurst, s.countTransfers(func(_, source string) bool { return source == "" }))
	})
}

func TestEachHostReceivesTheBlockOnce(t *testing.T) {
	const hostCount = 250
	runSimulation(t, func(s *simulation) {
		s.startReaders(hostCount, getTransferTime).Wait()
		require.Equal(t, hostCount, s.countTransfers(func(reader, source string) bool {
			return getHostName(reader) != getHostName(source)
		}))
	})
}

func TestSlowSourceDelaysOnlyItsOwnReaders(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		slowSource := ""
		readers := s.startReaders(250, func(source string) time.Duration {
			if slowSource == "" {
				slowSource = source
			}
			if source != "" && source == slowSource {
				return time.Minute
			}
			return transferTime
		})
		time.Sleep(2 * hostTimeout)
		require.GreaterOrEqual(t, s.countTransfers(func(_, _ string) bool { return true }),
			readerCount-2*slotsPerSource)
		readers.Wait()
	})
}

func TestOnlyAnOverdueDelegateGetsACacheNode(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		var source string
		for index := range seedBurst + cacheNodeThreshold + 1 {
			source, _ = s.findSource(Reader{Address: fmt.Sprintf("host-%d:1", index), IsOverdue: true})
		}
		require.Contains(t, source, "storage-")
		_, isFound := s.findSource(Reader{Address: "host-0:2", IsOverdue: true})
		require.False(t, isFound, "another mount of the host is fetching the block")
	})
}

func TestSourcesThatMayHaveEvictedTheBlockAreNotNamed(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.RecordTransfer(whole.Hash, "a:1", "")
		source, _ := s.findSource(Reader{Address: "a:1", HasFailed: true})
		require.Empty(t, source, "a reader is not its own source")
		s.RecordTransfer(whole.Hash, "a:1", "")
		time.Sleep(slotLifetime)
		source, _ = s.findSource(Reader{Address: "b:1"})
		require.Empty(t, source)
	})
}

func TestReadersWithoutAnAddressSpreadOverCacheNodes(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		servedCounts := make(map[string]int)
		for range readerCount {
			source, _ := s.findSource(Reader{})
			servedCounts[source]++
		}
		require.Equal(t, cacheNodeThreshold, servedCounts[""])
		require.Less(t, len(servedCounts), 60)
		require.Less(t, slices.Max(slices.Collect(maps.Values(servedCounts))), 110)
	})
}

func TestBlockIsHotOnlyWhileItsDemandLasts(t *testing.T) {
	part, small := whole, whole
	part.Length = block.GroupSize
	small.BlockLength, small.Length = block.GroupSize, block.GroupSize
	runSimulation(t, func(s *simulation) {
		for _, read := range []block.Range{whole, part} {
			for range directBytes / read.Length {
				require.True(t, s.AdmitRead(read))
			}
			require.False(t, s.AdmitRead(read))
		}
		time.Sleep(window)
		require.True(t, s.AdmitRead(part))
		s.startReaders(readerCount, getTransferTime).Wait()
		require.False(t, s.AdmitRead(part), "the block has a large swarm")
		for range readerCount {
			require.True(t, s.AdmitRead(small))
		}
		time.Sleep(window + slotLifetime)
		require.True(t, s.AdmitRead(whole))
		require.Empty(t, s.swarms)
		require.Zero(t, s.hostCount)
	})
}

func TestSourceThatEvictedTheBlockIsNotNamedAgain(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.RecordTransfer(whole.Hash, "b:1", "")
		s.RecordTransfer(whole.Hash, "a:1", "")
		source, _ := s.findSource(Reader{Address: "a:2"})
		require.Equal(t, "a:1", source)
		source, _ = s.findSource(Reader{Address: "a:2", HasFailed: true, EvictedAddress: source})
		require.Equal(t, "b:1", source)
	})
}

func TestNoReaderWaitsForASourceThatEvictedTheBlock(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.RecordTransfer(whole.Hash, "a:1", "")
		startTime := time.Now()
		for _, reader := range []Reader{
			{Address: "b:1", HasFailed: true, EvictedAddress: "a:1"},
			{Address: "a:2"},
			{Address: "c:1", HasFailed: true, EvictedAddress: "a:1"}, // The budget for seeds is spent.
		} {
			_, isFound := s.findSource(reader)
			require.True(t, isFound, reader.Address)
		}
		require.Zero(t, time.Since(startTime))
	})
}
