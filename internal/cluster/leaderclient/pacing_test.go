package leaderclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func TestWaitingCallsShareTheirProbes(t *testing.T) {
	const callCount, expectedProbeCount = 100, 5
	var probeCount atomic.Int32
	group := startFakeGroup(t, Options{}, blockUntilCancelled, func(ctx context.Context, addresses []string) error {
		if probeCount.Add(1) < expectedProbeCount {
			return redirectTo(0)(ctx, addresses)
		}
		return nil
	})
	start := time.Now()
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error {
			_, err := group.callLeader(t.Context())
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.EqualValues(t, expectedProbeCount-1+callCount, probeCount.Load())
	require.GreaterOrEqual(t, time.Since(start), hedgeDelay+(expectedProbeCount-1)*minProbeInterval)
}

func TestNodeThatAnswersOtherCallsIsNotHedged(t *testing.T) {
	router := New(Options{GetReplicas: func(ids.GroupID) []string { return []string{"slow", "follower"} }})
	s := &search{group: 1, pending: []string{"slow"}, start: time.Now()}
	router.getNode("slow").latestAnswer.Store(&answer{time: time.Now().Add(time.Hour)})
	require.Empty(t, router.chooseProbe(s))
	router.getNode("slow").latestAnswer.Store(&answer{time: time.Now().Add(-hedgeDelay)})
	require.Equal(t, "follower", router.chooseProbe(s))
}

func TestProbesReachEveryReplica(t *testing.T) {
	refuse := func(context.Context, []string) error { return fserr.New(fserr.NotLeader, "no leader is known") }
	startFakeGroup(t, Options{}, refuse, refuse, refuse, refuse, answerAsLeader).requireLeader(t, 4)
}
