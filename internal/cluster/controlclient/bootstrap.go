package controlclient

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// BootstrapForRestore is RefreshMap, but lets initial members that have all lost their
// data create a new cluster first. It changes nothing in a cluster that exists.
func (c *Client) BootstrapForRestore(ctx context.Context) (*placement.Map, error) {
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := new(controlpb.AllowBootstrapRequest)
	for _, address := range c.seedAddresses {
		callers.Go(func() {
			// A node may not run yet, and forgets the permission if it restarts.
			for isWaiting := true; isWaiting; isWaiting = ctxtime.Sleep(ctx, pollWait) {
				_, err := controlpb.AllowBootstrap.Call(ctx, c.endpoint.Pool, address, request)
				c.logger.Debug("allowed a bootstrap", "address", address, "error", err)
			}
		})
	}
	return c.RefreshMap(ctx)
}
