package incarnation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	probeTimeout = 10 * time.Second
	// MinorityTimeout is how long an unresponsive minority of the metadata nodes delays the start of a process.
	MinorityTimeout = time.Second
)

// ListHeaders returns one map header for each incarnation at addresses, and the errors of the nodes that did
// not answer. It waits for probeTimeout, or for minorityTimeout after isSufficient has
// returned true. The calls of isSufficient, one for each answer, do not overlap.
func ListHeaders(
	ctx context.Context, endpoint *rpc.Endpoint, addresses []string, minorityTimeout time.Duration,
	isSufficient func(*controlpb.ClusterMap) bool,
) (headers []*controlpb.ClusterMap, failures error) {
	return listMaps(ctx, endpoint, addresses, true, minorityTimeout, isSufficient)
}

// listMaps is ListHeaders, but fetches whole maps unless isHeaderOnly is set.
func listMaps(
	ctx context.Context, endpoint *rpc.Endpoint, addresses []string, isHeaderOnly bool, minorityTimeout time.Duration,
	isSufficient func(*controlpb.ClusterMap) bool,
) (headers []*controlpb.ClusterMap, failures error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	isListed := make(map[rpc.Incarnation]bool)
	for _, address := range addresses {
		calls.Go(func() {
			request := &controlpb.GetMapRequest{IsHeaderOnly: isHeaderOnly}
			response, err := controlpb.GetMap.Call(ctx, endpoint.Pool, address, request)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", address, err))
				return
			}
			if incarnation := response.Map.DescribeIncarnation(); !isListed[incarnation] {
				headers, isListed[incarnation] = append(headers, response.Map), true
			}
			if isSufficient(response.Map) {
				time.AfterFunc(minorityTimeout, cancel)
			}
		})
	}
	calls.Wait()
	return headers, failures
}
