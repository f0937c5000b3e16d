package gc

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

var errInjected = errors.New("injected failure")

// recordingCluster has two shards. It records the steps of a cycle, and fails
// step number failingStep, counted from 1.
type recordingCluster struct {
	steps       []string
	failingStep int
}

func (c *recordingCluster) recordStep(format string, arguments ...any) error {
	if c.steps = append(c.steps, fmt.Sprintf(format, arguments...)); len(c.steps) == c.failingStep {
		return errInjected
	}
	return nil
}

func (c *recordingCluster) GetEpoch() ids.Epoch { return 7 }

func (c *recordingCluster) RaiseEpoch(_ context.Context, epoch ids.Epoch) error {
	return c.recordStep("sessions: epoch %d", epoch)
}

func (c *recordingCluster) RaiseHorizon(context.Context) (ids.Epoch, error) {
	return 5, c.recordStep("horizon")
}

func (c *recordingCluster) Count() int { return 2 }

func (c *recordingCluster) ForEach(ctx context.Context, step func(context.Context, ids.GroupID) error) error {
	return errors.Join(step(ctx, 1), step(ctx, 2))
}

func (c *recordingCluster) AdvanceEpoch(_ context.Context, shard ids.GroupID, epoch, fence ids.Epoch) error {
	return c.recordStep("%d: epoch %d, fence %d", shard, epoch, fence)
}

func (c *recordingCluster) Reclaim(_ context.Context, shard ids.GroupID, _ time.Duration) (bool, error) {
	return shard == 1, c.recordStep("%d: reclaim", shard)
}

func (c *recordingCluster) BuildMarks(
	_ context.Context, shard ids.GroupID, _, horizon ids.Epoch,
) (*controlpb.ShardMarks, error) {
	return &controlpb.ShardMarks{ShardId: uint32(shard)}, c.recordStep("%d: mark at %d", shard, horizon)
}

func (c *recordingCluster) trimHistory(context.Context) error { return c.recordStep("trim") }

var expectedSteps = []string{
	"1: epoch 8, fence 0", "2: epoch 8, fence 0", "sessions: epoch 8", "horizon",
	"1: epoch 8, fence 5", "1: reclaim", "2: epoch 8, fence 5", "2: reclaim",
	"trim", "1: mark at 5", "2: mark at 5",
}

func TestCycleAdvancesShardsFirstAndFencesBeforeMarking(t *testing.T) {
	cluster := &recordingCluster{}
	getRetention := func() time.Duration { return time.Hour }
	cycle, err := RunCycle(t.Context(), cluster, cluster, getRetention, cluster.trimHistory)
	require.NoError(t, err)
	require.Equal(t, expectedSteps, cluster.steps)
	require.EqualValues(t, 8, cycle.Epoch)
	require.EqualValues(t, 5, cycle.Horizon)
	require.EqualValues(t, 2, cycle.Shards[1].ShardId)
	require.True(t, cycle.HasBacklog)
}

func TestG2FailedStepPublishesNoCycle(t *testing.T) {
	for index, step := range expectedSteps {
		cluster := &recordingCluster{failingStep: index + 1}
		cycle, err := RunCycle(t.Context(), cluster, cluster, func() time.Duration { return 0 }, cluster.trimHistory)
		require.ErrorIs(t, err, errInjected, step)
		require.Nil(t, cycle, step)
		if index < 2 {
			require.NotContains(t, cluster.steps, "sessions: epoch 8")
		}
	}
}
