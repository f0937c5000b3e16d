package simulation

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "the number of seeds per scenario")
	isTracing = flag.Bool("trace-events", false, "print every event; use it with -seeds 1")
)

const (
	defaultSeedCount = 12
	// maxFailureCount ends a long run early.
	maxFailureCount = 5
)

// The default seeds of each scenario must reach its scenarioEvents, and those of all scenarios together
// the raftEvents. Rarer events are left out, because any change to the simulated code changes every run.
var (
	raftEvents = []string{
		"became the leader", "is no longer the leader", "changed the configuration", "installed a snapshot",
		"created a replica on invitation", "deleting a replica that was removed from its group", "segment switch",
		"empty disk", "slightly old disk", "torn log append", "truncated log", "replacing an impaired leader",
		"the data directory is out of date; its replicas wait until their peers verify it",
		"the log ends below its high-water mark; its replicas wait until their peers verify it",
		"damaged last record",
		"the data directory is a copy; its replicas wait until their peers verify it",
	}
	transactionEvents = []string{
		"prepare, MODE_PREDICT", "prepare, MODE_SEQUENTIAL", "prepare, MODE_STAGE", "inquiry about an intent",
	}
	growthEvents   = []string{"split step: freeze", "split step: abort", "split step: activate", "split step: prune"}
	scenarioEvents = map[string][]string{
		"growth-namespace": slices.Concat(growthEvents, transactionEvents),
		"growth-leases":    append([]string{"lookup from a lease", "long grant"}, growthEvents...),
		"growth-gc":        append([]string{"swept block", "snapshot", "loop over an old shard list"}, growthEvents...),
		"growth-locks":     append([]string{"checked lock", "lost lock"}, growthEvents...),
		"raft": {
			"increment", "read", "read on any voter", "client-confirmed read", "read without a confirmation",
		},
		"namespace": append([]string{
			"namespace operation, successful=true", "namespace operation, successful=false",
		}, transactionEvents...),
		"split": append([]string{
			"namespace split, successful=true", "namespace chmod, successful=true",
			"namespace listing, successful=true", "namespace paged listing, successful=true",
			"namespace incremental listing, successful=true",
		}, transactionEvents...),
		"gc": {
			"GC cycle", "commit", "fenced commit", "expired session", "file read", "hold", "storage crash",
			"swept block", "snapshot", "fenced snapshot",
		},
		"deferred-marks": {
			"GC cycle", "deferred mark", "deferred mark above the swept horizon", "commit", "hold", "swept block",
			"snapshot",
		},
		"locks": {"checked lock", "lost lock", "expired session", "prepare, MODE_STAGE"},
		"readers": {
			"append with a reader", "report of a closed reader", "tentative mtime, kept=true",
			"tentative mtime, kept=false",
		},
		"leases": append([]string{
			"grant", "long grant", "lookup from a lease", "listing from a lease", "revalidated inode", "paused holder",
			"wait for a recall", "wait for an unresponsive holder", "mutation with an unknown outcome",
			"long grant of a popular key", "batched extension", "lookup from a lease that expired during its wait",
			"complete handover",
		}, transactionEvents...),
	}
)

func TestScenarios(t *testing.T) {
	scenarioCounters := make(chan map[string]int, len(Scenarios))
	t.Cleanup(func() {
		if close(scenarioCounters); len(scenarioCounters) < len(Scenarios) {
			return // -run or -seeds selected a subset.
		}
		totals := map[string]int{}
		for counters := range scenarioCounters {
			addCounters(totals, counters)
		}
		assertEventsReached(t, totals, raftEvents)
	})
	for _, scenario := range Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			counters := runSeeds(t, scenario)
			for _, name := range slices.Sorted(maps.Keys(counters)) {
				t.Logf("%9d %s", counters[name], name)
			}
			require.Contains(t, scenarioEvents, scenario.Name)
			if *seedCount < defaultSeedCount {
				return // A replay of a few seeds need not reach every event.
			}
			assertEventsReached(t, counters, scenarioEvents[scenario.Name])
			scenarioCounters <- counters
		})
	}
}

func assertEventsReached(t *testing.T, counters map[string]int, events []string) {
	for _, event := range events {
		assert.Positive(t, counters[event], "no run reached the event %q", event)
	}
}

func addCounters(totals, counters map[string]int) {
	for name, count := range counters {
		totals[name] += count
	}
}

// runSeeds returns the sums of the runs' counters.
func runSeeds(t *testing.T, scenario Scenario) map[string]int {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	var mutex sync.Mutex
	counters := map[string]int{}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		mutex.Lock()
		failureCount := counters["failed runs"]
		mutex.Unlock()
		if failureCount >= maxFailureCount {
			break
		}
		runs.Go(func() error {
			report, err := scenario.Run(seed, trace)
			mutex.Lock()
			defer mutex.Unlock()
			counters["runs"]++
			addCounters(counters, report.Counters)
			if err != nil {
				counters["failed runs"]++
				t.Errorf("%v\nreplay: go test ./internal/testing/simulation "+
					"-run 'Scenarios/%s' -seed %d -seeds 1 -trace-events", err, scenario.Name, seed)
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	return counters
}

func TestSeedDeterminesRun(t *testing.T) {
	for _, scenario := range Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			first, _ := scenario.Run(*firstSeed, nil)
			second, _ := scenario.Run(*firstSeed, nil)
			other, _ := scenario.Run(*firstSeed+1, nil)
			require.Equal(t, first, second)
			require.NotEqual(t, first.Digest, other.Digest)
		})
	}
}
