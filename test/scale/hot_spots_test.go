package scale

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// These tests run the metadata calls of `vulcan bench hotdir` and `peak` without mounts, so that one machine
// can host thousands of clients. The process needs client-count times meta-count file descriptors.
//
//	go test ./test/scale -v -run HotSpots -client-count 2540 -meta-count 6 -shard-count 120 -file-count 60000
var (
	metaCount     = flag.Int("meta-count", 3, "number of metadata processes in TestHotSpots")
	shardCount    = flag.Int("shard-count", 12, "number of shards in TestHotSpots")
	operationRate = flag.Int("operation-rate", 10, "operations per second of each client in TestHotSpots")
	loadTime      = flag.Duration("load-time", 2*time.Second, "length of the scheduled load in TestHotSpots")
	readTime      = flag.Duration("read-time", 0, "time before the changes in TestHotSpots; 100s makes files stable")
)

const (
	popularDirectoryCount  = 64
	maxOperationsPerClient = 128
)

type hotSpotFixture struct {
	*fixture
	pathClients []pathClient
}

func TestHotSpots(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{
		MetaCount: *metaCount, StorageCount: 3,
		Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.ShardCount, file.Meta.ReplicaCount = uint16(*shardCount), 3
		},
	})
	pathClients := make([]pathClient, max(*clientCount, sharingClientCount))
	newFixture := func(t *testing.T) hotSpotFixture {
		return hotSpotFixture{&fixture{Cluster: cluster, t: t}, pathClients}
	}
	file, err := config.Load(cluster.GetAdminConfigPath())
	require.NoError(t, err)
	newFixture(t).runParallel(len(pathClients), 64, func(ctx context.Context, index int) (err error) {
		pathClients[index], err = connectPathClient(ctx, t, file)
		return err
	})
	t.Run("FileRenames", func(t *testing.T) { newFixture(t).renameIntoOneDirectory("/files", fileMode) })
	t.Run("DirectoryRenames", func(t *testing.T) { newFixture(t).renameIntoOneDirectory("/trees", directoryMode) })
	t.Run("ScheduledLoad", func(t *testing.T) { newFixture(t).runScheduledLoad() })
	t.Run("PopularChanges", func(t *testing.T) { newFixture(t).changePopularInodes() })
}

func (f hotSpotFixture) getClient(index int) pathClient {
	return f.pathClients[index%len(f.pathClients)]
}

func (f hotSpotFixture) createEach(count int, mode uint32, getPath func(index int) string) {
	f.runParallel(count, 256, func(ctx context.Context, index int) error {
		return f.getClient(index).createPath(ctx, getPath(index), mode)
	})
}

func (f hotSpotFixture) renameIntoOneDirectory(top string, mode uint32) {
	const workDirectoryCount = 256
	jobCount := len(f.pathClients) * 6 / 5
	getSource := func(job int) string { return fmt.Sprintf("%s/work%d/job%d", top, job%workDirectoryCount, job) }
	require.NoError(f.t, f.getClient(0).createPath(f.t.Context(), top, directoryMode))
	require.NoError(f.t, f.getClient(0).createPath(f.t.Context(), top+"/run", directoryMode))
	f.createEach(workDirectoryCount, directoryMode, func(index int) string { return fmt.Sprint(top, "/work", index) })
	f.createEach(jobCount, mode, getSource)
	f.measureCalls(jobCount, func() {
		f.runParallel(jobCount, jobCount, func(ctx context.Context, job int) error {
			return f.getClient(job).renamePath(ctx, getSource(job), fmt.Sprint(top, "/run/job", job))
		})
	})
	entries, err := f.Connect(f.t).ReadDir(f.t.Context(), top+"/run")
	require.NoError(f.t, err)
	require.Len(f.t, entries, jobCount)
}

func getPopularPath(index int) string {
	return fmt.Sprintf("/load/popular%d/file%d", index%popularDirectoryCount, index)
}

// runScheduledLoad starts each operation at its scheduled time, and counts its latency from then.
func (f hotSpotFixture) runScheduledLoad() {
	require.NoError(f.t, f.getClient(0).createPath(f.t.Context(), "/load", directoryMode))
	f.createEach(popularDirectoryCount, directoryMode,
		func(index int) string { return fmt.Sprint("/load/popular", index) })
	f.createEach(len(f.pathClients), directoryMode, func(index int) string { return fmt.Sprint("/load/client", index) })
	f.createEach(*fileCount, fileMode, getPopularPath)
	latencies := make([]time.Duration, int(float64(len(f.pathClients)**operationRate)*loadTime.Seconds()))
	f.measureCalls(len(latencies), func() {
		start := time.Now()
		f.runParallel(len(f.pathClients), len(f.pathClients), func(ctx context.Context, clientIndex int) error {
			// A context that all clients shared would be a contended lock.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			var operations errgroup.Group
			operations.SetLimit(maxOperationsPerClient)
			for index := clientIndex; index < len(latencies); index += len(f.pathClients) {
				scheduled := start.Add(*loadTime * time.Duration(index) / time.Duration(len(latencies)))
				time.Sleep(time.Until(scheduled))
				operations.Go(func() error {
					err := f.runOperation(ctx, index)
					latencies[index] = time.Since(scheduled)
					return err
				})
			}
			return operations.Wait()
		})
	})
	for second, part := range slices.Collect(slices.Chunk(latencies, len(f.pathClients)**operationRate)) {
		f.logLatencies(fmt.Sprint("second ", second), part)
	}
	f.logLatencies("whole load", latencies)
}

func (f hotSpotFixture) runOperation(ctx context.Context, index int) error {
	c, random := f.getClient(index), rand.New(rand.NewPCG(1, uint64(index)))
	path := getPopularPath(int(rand.NewZipf(random, 1.1, 1, uint64(*fileCount-1)).Uint64()))
	switch {
	case random.IntN(10) == 0:
		return c.createPath(ctx, fmt.Sprintf("/load/client%d/file%d", index%len(f.pathClients), index), fileMode)
	case random.IntN(4) == 0:
		return c.checkAbsent(ctx, path+".absent")
	default:
		_, err := c.resolvePath(ctx, path)
		return err
	}
}

func (f hotSpotFixture) logLatencies(description string, latencies []time.Duration) {
	sorted := slices.Sorted(slices.Values(latencies))
	getPercentile := func(percent int) int64 { return sorted[(len(sorted)-1)*percent/100].Milliseconds() }
	f.t.Logf("%s: p50 %d, p99 %d, maximum %d ms", description, getPercentile(50), getPercentile(99), getPercentile(100))
}

var callMetricPattern = regexp.MustCompile(
	`(?m)^vulcan_meta_(shard_call|follower_read|lease_recall)_seconds_(count|sum)\{\w+="(\w+)"\} (\S+)$`)

// scrapeCalls returns the count and the total seconds of each kind of call, summed over the metadata nodes.
func (f hotSpotFixture) scrapeCalls() (counts, seconds map[string]float64) {
	totals := map[string]map[string]float64{"count": {}, "sum": {}}
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		for _, match := range callMetricPattern.FindAllStringSubmatch(testcluster.ScrapeMetrics(f.t, node), -1) {
			value, err := strconv.ParseFloat(match[4], 64)
			require.NoError(f.t, err)
			totals[match[2]][match[1]+" "+match[3]] += value
		}
	}
	return totals["count"], totals["sum"]
}

// measureCalls logs the calls and the CPU time that the metadata nodes spend on each operation of run.
func (f hotSpotFixture) measureCalls(operationCount int, run func()) {
	// A garbage collection of this process slows all clients at once, so the measurement starts after one.
	runtime.GC()
	countsBefore, secondsBefore := f.scrapeCalls()
	cpuBefore, _ := f.sampleProcesses(f.ListNodes(localcluster.RoleMeta))
	f.measureStep(fmt.Sprint(operationCount, " operations"), run)
	cpuAfter, _ := f.sampleProcesses(f.ListNodes(localcluster.RoleMeta))
	f.t.Logf("metadata CPU per operation: %.0f µs", 1e6*(cpuAfter-cpuBefore)/float64(operationCount))
	counts, seconds := f.scrapeCalls()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if count := counts[name] - countsBefore[name]; count > 0 {
			f.t.Logf("%-32s %.3f per operation, mean %.1f ms",
				name, count/float64(operationCount), 1e3*(seconds[name]-secondsBefore[name])/count)
		}
	}
}
