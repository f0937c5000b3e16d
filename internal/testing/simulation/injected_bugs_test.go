package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

func TestLeaseScenarioDetectsInjectedBugs(t *testing.T) {
	requireDetection(t, runLeasesWithBug, `client \d+ (resolves|has the state)`, map[string]injectedBug{
		"excessive drift":           bugExcessiveDrift,
		"extension without recalls": bugExtensionWithoutRecalls,
		"new leader without a wait": bugUnloggedDuration,
	})
}

func TestLockScenarioDetectsInjectedBugs(t *testing.T) {
	requireDetection(t, runLocksWithBug, "under the lock of session", map[string]injectedBug{
		"release in the first round":     bugReleaseInFirstRound,
		"release during a staged rename": bugReleaseBeforeDecisions,
	})
}

func TestRaftScenarioDetectsInjectedBugs(t *testing.T) {
	requireDetection(t, runRaftWithBug, "a client-confirmed read of group", map[string]injectedBug{
		"confirmation by a minority":   bugMinorityConfirmation,
		"confirmation by a later term": bugConfirmationByLaterTerm,
	})
}

func TestReaderScenarioDetectsInjectedBugs(t *testing.T) {
	requireDetection(t, runReadersWithBug, `reader \d+ has (the size|read after)`, map[string]injectedBug{
		"acknowledgement without a new lease": bugEarlyAcknowledgement,
		"no report of a closed reader":        bugUnreportedClosedReader,
	})
}

func TestGCScenarioDetectsInjectedBugs(t *testing.T) {
	requireDetection(t, runGCWithBug, "after (its publication|.*in a snapshot), block", map[string]injectedBug{
		"pin after the cut":             bugPinAfterCut,
		"publication without the fence": bugPublicationWithoutFence,
	})
}

func TestDeferredMarksScenarioDetectsInjectedBugs(t *testing.T) {
	requireDetection(t, runDeferredMarksWithBug, `block \w+ of version \d+ of inode \d+ has \d copies`,
		map[string]injectedBug{"new horizon with old marks": bugNewHorizonWithOldMarks})
}

// requireDetection requires, for each of bugs, a seed that fails with expectedPattern and passes without the bug.
func requireDetection(
	t *testing.T, run func(*world.World, injectedBug) error, expectedPattern string, bugs map[string]injectedBug,
) {
	const maxSeedCount = 500
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				if err := run(world.New(seed, nil), bug); err != nil {
					require.Regexp(t, expectedPattern, err.Error())
					require.NoError(t, run(world.New(seed, nil), noBug))
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Errorf("none of %d seeds detected the bug", maxSeedCount)
		})
	}
}
