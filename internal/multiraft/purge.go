package multiraft

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	// catchUpTimeout is how long a purge waits for a replica to reach its leader's commit index.
	catchUpTimeout  = time.Minute
	minCatchUpDelay = 10 * time.Millisecond
	maxCatchUpDelay = time.Second
)

// Purge removes, from the log and the database, everything that any of the node's groups had deleted before the
// call. It returns the damaged directories, which it does not change.
func (host *Host) Purge(ctx context.Context) (damagedDirectories []string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(host.ctx, cancel)()
	for _, group := range host.ListGroups() {
		if err := group.waitUntilCaughtUp(ctx); err != nil {
			return nil, err
		}
	}
	// Each segment then begins after the applied entries. The switches also drop those from memory.
	for range 2 {
		isSwitched := make(chan struct{})
		host.executor.submit(func() { host.node.SwitchSegment(func() { close(isSwitched) }) })
		if err := waitForClose(ctx, isSwitched); err != nil {
			return nil, err
		}
	}
	isZeroed := make(chan struct{})
	select {
	case host.zeroingRequests <- isZeroed:
	case <-ctx.Done():
	}
	if err := waitForClose(ctx, isZeroed); err != nil {
		return nil, err
	}
	if err := host.store.Purge(ctx); err != nil {
		return nil, err
	}
	return host.listDamagedDirectories()
}

func waitForClose(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (group *Group) waitUntilCaughtUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for delays := backoff.New(minCatchUpDelay, maxCatchUpDelay); group.GetStatus().HasReplica; {
		_, err := group.ReadIndexOnVoter(ctx)
		if err == nil {
			break
		}
		if !ctxtime.Sleep(ctx, delays.Next()) {
			return fserr.New(fserr.Unavailable, "the replica of group %d has not caught up: %v", group.id, err)
		}
	}
	return nil
}
