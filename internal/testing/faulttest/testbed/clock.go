package testbed

import (
	"path/filepath"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
)

func (t *Testbed) getClockOffsetPath(node Node) string {
	return filepath.Join(t.Directory, node.Name+".clock-offset")
}

// StepClocks sets the wall clocks of nodes to the true time plus offset, until EndFaults.
// The executable must pass clockoffset.CheckExecutable.
func (t *Testbed) StepClocks(nodes []Node, offset time.Duration) error {
	t.logger.Info("step clocks", "nodes", listNames(nodes), "offset", offset)
	return forEach(nodes, func(node Node) error {
		t.clockRepairs.add(func() error { return clockoffset.SetOffset(t.getClockOffsetPath(node), 0) })
		return clockoffset.SetOffset(t.getClockOffsetPath(node), offset)
	})
}

// DriftClocks makes the monotonic clocks of nodes run fast by driftPPM, or slow if it is negative,
// until EndFaults. The executable must pass clockoffset.CheckExecutable.
func (t *Testbed) DriftClocks(nodes []Node, driftPPM int64) error {
	t.logger.Info("drift clocks", "nodes", listNames(nodes), "ppm", driftPPM)
	return forEach(nodes, func(node Node) error {
		t.clockRepairs.add(func() error { return clockoffset.SetDrift(t.getClockOffsetPath(node), 0) })
		return clockoffset.SetDrift(t.getClockOffsetPath(node), driftPPM)
	})
}
