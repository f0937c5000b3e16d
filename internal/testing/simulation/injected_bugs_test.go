package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

func TestLeaseScenarioDetectsInjectedBugs(t *testing.T) {
	const maxSeedCount = 500
	for name, bug := range map[string]injectedBug{
		"excessive drift":           bugExcessiveDrift,
		"extension without recalls": bugExtensionWithoutRecalls,
		"new leader without a wait": bugUnloggedDuration,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				if err := runLeasesWithBug(world.New(seed, nil), bug); err != nil {
					require.Regexp(t, `client \d+ (resolves|has the state)`, err.Error())
					require.NoError(t, runLeasesWithBug(world.New(seed, nil), noBug))
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Errorf("none of %d seeds found a stale value", maxSeedCount)
		})
	}
}
