package fault

import "testing"

// These runs spend most of their time waiting, so they are parallel and have a light load.

func TestWaveSurvivesASlowMetadataDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, "wave-meta-slow-disk --duration 0 --scale 0.03")
}

func TestDriftingClocksGiveNoStaleAnswer(t *testing.T) {
	t.Parallel()
	runScenario(t, "minority-drift")
}

func TestDriftingClocksFailNoCall(t *testing.T) {
	t.Parallel()
	runScenario(t, "random --duration 0 --classes replaced,timed --faults clock-rate")
}
