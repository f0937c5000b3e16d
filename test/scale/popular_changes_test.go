package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	packageCount = 12
	// The clients read only the directories of the packages from changedPackageCount on.
	changedPackageCount = 3
	readInterval        = 500 * time.Millisecond
	changedOwner        = 1
)

// listPackagePaths returns a directory and its file. Hexadecimal names put the directories on different shards.
func listPackagePaths(index int) []string {
	directory := fmt.Sprintf("/software/%02x", index)
	return []string{directory, directory + "/file"}
}

// changePopularInodes changes the owners of inodes that all clients keep reading, with and without failures.
func (f hotSpotFixture) changePopularInodes() {
	require.NoError(f.t, f.getClient(0).createPath(f.t.Context(), "/software", directoryMode))
	f.createEach(packageCount, directoryMode, func(index int) string { return listPackagePaths(index)[0] })
	f.createEach(packageCount, fileMode, func(index int) string { return listPackagePaths(index)[1] })
	// changedPaths has the paths whose change has returned.
	var changedPaths sync.Map
	var readers sync.WaitGroup
	f.t.Cleanup(readers.Wait)
	for _, c := range f.pathClients[2:] {
		readers.Go(func() { assert.NoError(f.t, c.checkOwners(f.t.Context(), &changedPaths)) })
	}
	changePackage := func(index int, condition string) {
		f.runParallel(2, 2, func(ctx context.Context, pathIndex int) error {
			path := listPackagePaths(index)[pathIndex]
			start := time.Now()
			state, err := f.getClient(0).resolvePath(ctx, path)
			if err == nil {
				changes := &namespacepb.AttributeChanges{Uid: new(uint32(changedOwner))}
				_, err = f.getClient(0).SetAttributes(ctx, nil, state.GetInode(), changes)
			}
			changedPaths.Store(path, true)
			f.t.Logf("change %s %s: %s", path, condition, time.Since(start).Round(time.Millisecond))
			return err
		})
	}

	f.waitForLongLease(0)
	require.Eventually(f.t, func() bool {
		counts, _ := f.scrapeCalls()
		return counts["shard_call extend_relayed"] > 0
	}, time.Minute, readInterval)
	if *readTime > 0 {
		time.Sleep(*readTime * 3 / 4)
		f.t.Log("the next figures are per client and second")
		f.measureCalls(len(f.pathClients)*int(readTime.Seconds())/4, func() { time.Sleep(*readTime / 4) })
	}
	changePackage(0, "with all holders alive")

	f.waitForLongLease(1)
	f.getClient(1).disconnect()
	changePackage(1, "after the crash of a holder")

	directory, err := f.getClient(0).resolvePath(f.t.Context(), listPackagePaths(2)[0])
	require.NoError(f.t, err)
	f.connectClients(1, 1)
	require.Eventually(f.t, func() bool {
		leader, isFound := f.findLeader(directory.GetInode())
		if isFound {
			assert.NoError(f.t, f.SignalNode(leader, syscall.SIGSTOP))
			f.t.Cleanup(func() { assert.NoError(f.t, f.SignalNode(leader, syscall.SIGCONT)) })
		}
		return isFound
	}, time.Minute, lookupInterval)
	changePackage(2, "while its leader is paused")
}

// waitForLongLease waits until client 1 has a long lease on the directory of a package.
func (f hotSpotFixture) waitForLongLease(packageIndex int) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var inodes []ids.Inode
		for _, path := range listPackagePaths(packageIndex) {
			state, err := f.getClient(1).resolvePath(f.t.Context(), path)
			require.NoError(t, err)
			inodes = append(inodes, state.GetInode())
		}
		directory, _ := f.getClient(1).GetLeasedState(inodes[0])
		require.Greater(t, directory.LeaseRemaining, lease.DefaultDuration)
	}, time.Minute, lookupInterval)
}

// checkOwners reads all packages until ctx ends. It fails if it gets the former owner of one of changedPaths.
func (c pathClient) checkOwners(ctx context.Context, changedPaths *sync.Map) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ctxtime.Sleep(ctx, rand.N(2*readInterval)) {
		for index := range packageCount {
			paths := listPackagePaths(index)
			if index >= changedPackageCount {
				paths = paths[:1]
			}
			for _, path := range paths {
				_, isChanged := changedPaths.Load(path)
				state, err := c.resolvePath(ctx, path)
				// A mount does this for each file that is open for reading.
				if err == nil && !state.IsDirectory() && c.NeedsReaderLease(state.GetInode(), readInterval) {
					state, err = c.AcquireReaderLease(ctx, state.GetInode())
				}
				switch {
				case ctx.Err() != nil:
					return nil
				case err != nil:
					return err
				case isChanged && state.Attributes.Uid != changedOwner:
					return fmt.Errorf("%s has its former owner, with %s of its lease left", path, state.LeaseRemaining)
				}
			}
		}
	}
	return nil
}
