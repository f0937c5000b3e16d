package clustertime

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// refreshInterval is the period at which a process with a correct wall clock
	// calls the leader. A monotonic clock drifts by 3 ms in that time at 100 ppm.
	refreshInterval = 30 * time.Second
	// maxExchangeCount bounds the calls that Synchronize makes to get a fast one.
	maxExchangeCount = 3
	fastExchangeTime = 10 * time.Millisecond
)

// Synchronize reports the error of the wall clock to the control leader, and sets
// the process's clock to the leader's. A metadata node only reports.
func Synchronize(ctx context.Context, client *controlclient.Client) error {
	endpoint := client.Endpoint()
	hostName, _ := os.Hostname() // An empty name merges the reports of one certificate.
	for range maxExchangeCount {
		request := &controlpb.ReportClockRequest{
			WallOffsetNanoseconds: int64(getWallOffset(endpoint.Clock)), HostName: hostName,
		}
		sent := time.Now()
		reading, err := controlclient.Call(ctx, client, controlpb.ReportClock, request)
		if err != nil {
			return fmt.Errorf("read the cluster time: %w", err)
		}
		if reading.ClusterTimeNanoseconds == 0 || endpoint.Identity.Role == pki.RoleMeta {
			return nil
		}
		local, completed := copyClock(endpoint.Clock), exchange{sent, time.Now()}
		correction := completed.computeCorrection(local.GetPhysicalAt, reading.ClusterTimeNanoseconds)
		setClock(endpoint.Clock, local, correction)
		// The remaining error is at most the duration of the call, with its retries.
		if time.Since(sent) <= fastExchangeTime {
			break
		}
	}
	return nil
}

// FollowLeader calls Synchronize periodically until ctx ends, and at every check
// while the wall clock differs from the cluster time. That also follows a suspend
// of the machine, which stops its monotonic clock.
func FollowLeader(ctx context.Context, client *controlclient.Client) {
	clock, lastSuccess, needsReport := client.Endpoint().Clock, time.Now(), false
	for delays := backoff.New(firstCheckInterval, checkInterval); ctxtime.Sleep(ctx, delays.Next()); {
		isDifferent := getWallOffset(clock).Abs() > hlc.MaxLead/2
		if isDifferent || needsReport || !clock.IsSynchronized() || time.Since(lastSuccess) >= refreshInterval {
			// The process's session or heartbeat logs that the leader is unavailable.
			if Synchronize(ctx, client) == nil {
				lastSuccess, needsReport = time.Now(), isDifferent
			}
		}
	}
}

// getWallOffset returns how far the wall clock is ahead of clock.
func getWallOffset(clock *hlc.Clock) time.Duration {
	now := time.Now()
	return time.Duration(now.UnixNano() - clock.GetPhysicalAt(now))
}
