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

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 12, "the number of seeds per scenario")
	isTracing = flag.Bool("trace-events", false, "print every event; use it with -seeds 1")
)

// maxFailureCount ends a long run early.
const maxFailureCount = 5

func TestScenarios(t *testing.T) {
	for _, scenario := range Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			counters := runSeeds(t, scenario)
			for _, name := range slices.Sorted(maps.Keys(counters)) {
				t.Logf("%9d %s", counters[name], name)
			}
		})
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
			for name, count := range report.Counters {
				counters[name] += count
			}
			if err != nil {
				counters["failed runs"]++
				t.Errorf("%v\nreplay: go test ./internal/testing/simulation -run 'Scenarios/%s' -seed %d -seeds 1 -trace-events", err, scenario.Name, seed)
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
