package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

func TestSplitSurvivesFaultOfEachRoleAfterEachStep(t *testing.T) {
	steps := []splitStep{
		stepPlan, stepBegin, stepImport, stepFreeze, stepLastImport, stepPrepare, stepCommit, stepActivate, stepFinish,
		stepPrune,
	}
	seed := *firstSeed
	for _, step := range steps {
		for _, fault := range splitFaults {
			seed++
			w := world.New(seed, nil)
			t.Run(fmt.Sprintf("%s after %s", fault, step), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, new(namespaceScenario).runAndCheck(w, &growthOptions{faultStep: step, fault: fault}))
			})
		}
	}
}

func TestGrowthScenariosDetectInjectedBugs(t *testing.T) {
	runNamespace := func(w *world.World, bug injectedBug) error {
		return new(namespaceScenario).runAndCheck(w, &growthOptions{bug: bug})
	}
	const expected = "differ from the .* of its frozen source|not linearizable"
	requireDetection(t, runNamespace, expected, map[string]injectedBug{
		"copy without the later writes": bugUntrackedWrites,
		"read of a moved slot":          bugUncheckedOwnership,
	})
	runCollection := func(w *world.World, bug injectedBug) error { return runGC(w, noBug, 0, &growthOptions{bug: bug}) }
	requireDetection(t, runCollection, `block \w+ of version \d+ of inode \d+ has \d copies`, map[string]injectedBug{
		"marks of an old shard list": bugUncheckedShardCount,
	})
}
