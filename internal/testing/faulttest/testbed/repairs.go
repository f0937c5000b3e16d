package testbed

import (
	"errors"
	"slices"
)

// repairList holds the actions that end the current faults of one kind.
type repairList []func() error

func (l *repairList) add(repair func() error) {
	*l = append(*l, repair)
}

func (l *repairList) addCommand(arguments ...string) {
	l.add(func() error { return runTool(arguments...) })
}

// runRepairs runs and removes the actions of repairs, newest first.
func (t *Testbed) runRepairs(message string, repairs *repairList) (err error) {
	if len(*repairs) > 0 {
		t.logger.Info(message)
	}
	for _, repair := range slices.Backward(*repairs) {
		err = errors.Join(err, repair())
	}
	*repairs = nil
	return err
}

// EndFaults repairs all links, disks and clocks, and resumes paused nodes. It starts no node.
func (t *Testbed) EndFaults() error {
	return errors.Join(t.Heal(), t.Resume(),
		t.runRepairs("repair disks", &t.diskRepairs), t.runRepairs("correct clocks", &t.clockRepairs))
}
