package linkprobe

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type countingProber struct{ probeCount atomic.Int32 }

func (p *countingProber) RunProbe(context.Context) time.Duration {
	p.probeCount.Add(1)
	time.Sleep(400 * time.Millisecond)
	return time.Second
}

func TestRunnerProbesEachCurrentTargetAtItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runner Runner[string, *countingProber]
		t.Cleanup(runner.Wait)
		probers := map[string]*countingProber{"removed": {}, "kept": {}, "added": {}}
		for _, targets := range [][]string{{"removed", "kept"}, {"kept", "added"}} {
			runner.SetTargets(t.Context(), targets, func(name string) *countingProber { return probers[name] })
			time.Sleep(2200 * time.Millisecond)
		}
		for name, expectedCount := range map[string]int32{"removed": 3, "kept": 5, "added": 3} {
			require.Equal(t, expectedCount, probers[name].probeCount.Load(), name)
		}
		require.Len(t, runner.ListProbers(), 2)
	})
}
