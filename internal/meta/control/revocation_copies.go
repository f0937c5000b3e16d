package control

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// A restore discards the log, so only the servers' own files keep a revocation that followed the backup.

const (
	// revocationSaveTimeout bounds the wait for the servers beyond minRevocationCopyCount.
	revocationSaveTimeout = 2 * time.Second
	// revocationCopyTimeout bounds the wait for minRevocationCopyCount servers.
	revocationCopyTimeout  = 20 * time.Second
	minRevocationCopyCount = 2
)

// listServerAddresses omits the servers that are removed or have revokedName.
func (l *leader) listServerAddresses(revokedName string) (addresses []string) {
	current := l.getMap()
	for _, node := range current.GetMetadata().GetNodes() {
		if !node.IsRemoved() && node.Name != revokedName {
			addresses = append(addresses, node.Address)
		}
	}
	for _, node := range current.GetStorageNodes() {
		if !node.IsRemoved() && node.Name != revokedName {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// saveRevocation has all servers store name, and fails unless that survives the loss of one of them.
func (l *leader) saveRevocation(ctx context.Context, name string) error {
	endpoint := l.shards.client.Endpoint()
	callCtx, cancel := context.WithTimeout(ctx, revocationCopyTimeout)
	defer cancel()
	addresses, request := l.listServerAddresses(name), &nodepb.SaveRevocationsRequest{Names: []string{name}}
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			_, err := nodepb.SaveRevocations.Call(callCtx, endpoint.Pool, address, request)
			// A server of release 0.6.0 lacks the call, and one that has the map refuses a revoked leader.
			// Both store the name when they receive the map.
			if fserr.Is(err, fserr.Invalid) || fserr.Is(err, fserr.Denied) && name == endpoint.Identity.Name {
				err = nil
			}
			results <- err
		}()
	}
	savedCount, requiredCount, lastErr := 0, min(minRevocationCopyCount, len(addresses)), error(nil)
	for range addresses {
		if err := <-results; err != nil {
			lastErr = err
		} else if savedCount++; savedCount == requiredCount {
			time.AfterFunc(revocationSaveTimeout, cancel)
		}
	}
	if savedCount < requiredCount && ctx.Err() == nil {
		return fserr.New(fserr.Conflict, "name %q is revoked, but only %d of %d required servers have stored that, so "+
			"the restore of a backup could undo it; start the servers, and repeat this command: %v",
			name, savedCount, requiredCount, lastErr)
	}
	return ctx.Err()
}
