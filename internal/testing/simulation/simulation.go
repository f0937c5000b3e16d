// Package simulation runs the production state machines on a simulated disk,
// network and clock, injects faults, and checks the system's promises. A
// scenario and a seed determine a run completely, so a failure can be replayed.
//
// Each run injects faults for a while, ends them, and then requires progress.
package simulation

import (
	"io"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const (
	faultPeriod = 20 * time.Second
	timeLimit   = 5 * time.Minute
)

// Scenario is a workload with its checks.
type Scenario struct {
	Name string
	run  func(*world.World) error
}

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{"raft", runRaftScenario},
	{"namespace", runNamespaceScenario},
	{"split", runSplitScenario},
	{"gc", runGCScenario},
	{"deferred-marks", runDeferredMarksScenario},
	{"leases", runLeaseScenario},
	{"locks", runLockScenario},
	{"readers", runReaderScenario},
	{"growth-namespace", runNamespaceGrowthScenario},
	{"growth-leases", runLeaseGrowthScenario},
	{"growth-gc", runGCGrowthScenario},
	{"growth-locks", runLockGrowthScenario},
}

// Report describes a run.
type Report struct {
	// Digest is equal for equal runs.
	Digest uint64
	// Counters counts notable events by name.
	Counters map[string]int
}

// Run returns the first violation of the run with the given seed, or nil. If
// trace is not nil, it receives the run's events.
func (scenario Scenario) Run(seed uint64, trace io.Writer) (Report, error) {
	w := world.New(seed, trace)
	err := scenario.run(w)
	return Report{w.GetDigest(), w.Counters}, err
}
