package activity

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// responseTimeout is how long after the interval a node may answer.
const responseTimeout = 5 * time.Second

// Collect samples the nodes at addresses at the same time. It returns the limit
// busiest keys of each kind, and the addresses that did not answer.
func Collect(
	ctx context.Context, pool *rpc.Pool, addresses []string, duration time.Duration, limit int,
) (*nodepb.Activity, []string, error) {
	if err := checkDuration(duration); err != nil {
		return nil, nil, err
	}
	if limit < 1 || limit > reportedKeyCount {
		return nil, nil, fserr.New(fserr.Invalid, "limit %d is not between 1 and %d", limit, reportedKeyCount)
	}
	callContext, cancel := context.WithTimeout(ctx, duration+responseTimeout)
	defer cancel()
	request := &nodepb.SampleActivityRequest{DurationNanoseconds: int64(duration)}
	responses, failures := make([]*nodepb.Activity, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			responses[index], failures[index] = nodepb.SampleActivity.Call(callContext, pool, address, request)
		})
	}
	calls.Wait()

	total, silentAddresses := newTables(), []string{}
	for index, response := range responses {
		if fserr.Is(failures[index], fserr.Unavailable) {
			silentAddresses = append(silentAddresses, addresses[index])
		} else if failures[index] != nil {
			return nil, nil, failures[index]
		}
		total.clients.addAll(response.GetClients())
		total.users.addAll(response.GetUsers())
		total.directories.addAll(response.GetDirectories())
		total.blocks.addAll(response.GetBlocks())
	}
	return total.listBusiest(limit), silentAddresses, ctx.Err()
}
