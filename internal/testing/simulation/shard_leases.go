package simulation

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// signalPollInterval is the period of the polling that replaces a wait on a channel, which a task cannot
// block on.
const signalPollInterval = 3 * time.Millisecond

// leaseSettings has the parameters of a run's leases.
type leaseSettings struct {
	duration, contentionPeriod time.Duration
	// loggedDuration is how long a new leader waits.
	loggedDuration time.Duration
	// stablePeriod and minHolderCount are those of lease.LongLeaseOptions.
	stablePeriod   time.Duration
	minHolderCount int
	// Each machine's monotonic clock runs either maxDrift too fast or too slow, or is exact.
	maxDrift float64
	drifts   map[string]float64
}

// readMonotonicClock returns the drifting clock of a machine.
func (m *metadata) readMonotonicClock(machine string) time.Duration {
	settings := &m.leaseSettings
	if _, isDrawn := settings.drifts[machine]; !isDrawn && settings.maxDrift > 0 {
		settings.drifts[machine] = settings.maxDrift * float64(m.world.Random.IntN(3)-1)
	}
	return time.Second + time.Duration(float64(m.world.Now())*(1+settings.drifts[machine]))
}

func (s *shardReplica) ReadMonotonicClock() time.Duration {
	return s.metadata.readMonotonicClock(s.replica.Node.GetMachine())
}

func (l *shardLeader) WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error {
	for deadline := l.ReadMonotonicClock() + timeout; l.ReadMonotonicClock() < deadline; {
		select {
		case <-signal:
			return nil
		default:
		}
		interval := signalPollInterval
		if signal == nil {
			interval = max(interval, (deadline-l.ReadMonotonicClock())/2)
		}
		if err := l.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

func (m *metadata) getLeasePolicy() lease.Options {
	settings := m.leaseSettings
	return lease.Options{
		Duration: settings.duration, ContentionPeriod: settings.contentionPeriod, NotifyHolder: func(lease.HolderID) {},
		ObserveRecallWait: func(_ *shardpb.Command, wait time.Duration) {
			if m.world.Counters["wait for a recall"]++; wait > settings.duration/2 {
				m.world.Counters["wait for an unresponsive holder"]++
			}
		},
		PopularRequestCount: 2, // The scenario has too few clients for the default.
		LongLeases: lease.LongLeaseOptions{
			StablePeriod: settings.stablePeriod, MinHolderCount: settings.minHolderCount,
		},
	}
}

func (l *shardLeader) logLeaseDuration(ctx context.Context) (err error) {
	if duration := int64(l.metadata.leaseSettings.loggedDuration); l.GetShardRecord().LeaseDurationNs < duration {
		setLeases := &shardpb.Command_SetLeases{SetLeases: &shardpb.SetLeases{LeaseDurationNs: duration}}
		_, err = l.Propose(ctx, &shardpb.Command{Action: setLeases})
	}
	return err
}

// PrepareTransfer implements raftcluster.TransferPreparer.
func (s *shardReplica) PrepareTransfer() (isReady bool) {
	return s.leader == nil || s.leader.ctx.Err() != nil || s.leader.Leases.PrepareTransfer()
}
