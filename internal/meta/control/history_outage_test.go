package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullNodeThatRunsAloneCostsNoHistory(t *testing.T) {
	for _, hasReported := range []bool{false, true} {
		current := makeSpaceHealth(100, 0, 900, 900, 900, 900, 900)
		for index := 1; index < len(current.storage); index++ {
			stopped := &current.storage[index]
			stopped.isUp, stopped.node.Down, stopped.node.CapacityBytes = false, true, 1000
			if !hasReported {
				stopped.report = nil
			}
		}
		excessBytes, _ := new(historyTrimmer).planTrim(current, time.Hour)
		require.Zero(t, excessBytes)
	}
}
