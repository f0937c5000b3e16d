package fault

import "testing"

func TestMajorityWithOldOrDamagedDisksGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for _, metaCount := range []string{"3", "5"} {
		t.Run(metaCount, func(t *testing.T) {
			t.Parallel()
			runScenario(t, "random --duration 0 --classes saved --faults restored-majority,damaged-majority --meta "+
				metaCount)
		})
	}
}

func TestNodesStartWhileCutFromTheControlLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, "random --duration 0 --classes saved --mounts 3 --faults start-with-cut-link")
}
