package filedata

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// degradedCluster has lost one copy of every block.
type degradedCluster struct {
	*fakeCluster
	stampCount atomic.Int32
}

// makeCopyResult gives the same answer for every block of request.
func makeCopyResult(request blockclient.CopyRequest, hasCopies bool) blockclient.CopyResult {
	return blockclient.CopyResult{
		HasCopies: slices.Repeat([]bool{hasCopies}, len(request.Blocks)), CheckTime: time.Now(),
	}
}

func (*degradedCluster) ConfirmCopies(
	_ context.Context, request blockclient.CopyRequest,
) (blockclient.CopyResult, error) {
	return makeCopyResult(request, false), nil
}

func (c *degradedCluster) Stamp(ctx context.Context, hash block.Hash, length int, epoch ids.Epoch) error {
	c.stampCount.Add(1)
	return c.fakeCluster.Stamp(ctx, hash, length, epoch)
}

// A put that ends during a save can count the acknowledgement of a node that failed before the save.
func TestSaveRestoresTheCopiesOfUploadsInFlight(t *testing.T) {
	cluster := &degradedCluster{fakeCluster: newFakeCluster()}
	started, resume := make(chan struct{}), make(chan struct{})
	cluster.beforePut = sync.OnceValue(func() error {
		close(started)
		<-resume
		return nil
	})
	store := newTestStore(t, cluster.fakeCluster, 1)
	store.options.Blocks = cluster
	writer := store.openWriter(testInode)
	store.write(writer, makeData(1, 2*chunkSize), 0)
	<-started
	time.AfterFunc(maxUploadAge/10, func() { close(resume) })
	store.save(writer)
	require.Positive(t, cluster.stampCount.Load())
}

// overlapCluster answers a check of copies only after a commit, and finds none.
type overlapCluster struct {
	degradedCluster
	committed chan struct{}
}

func (c *overlapCluster) ConfirmCopies(
	ctx context.Context, request blockclient.CopyRequest,
) (blockclient.CopyResult, error) {
	select {
	case <-c.committed:
		return c.degradedCluster.ConfirmCopies(ctx, request)
	case <-time.After(waitTimeout):
		return makeCopyResult(request, true), nil
	}
}

func (c *overlapCluster) Mutate(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	defer close(c.committed)
	return c.fakeCluster.Mutate(ctx, request)
}

func TestSaveChecksRecentUploadsBesideItsCommit(t *testing.T) {
	cluster := &overlapCluster{degradedCluster{fakeCluster: newFakeCluster()}, make(chan struct{})}
	store := newTestStore(t, cluster.fakeCluster, 1)
	store.options.Blocks, store.options.Metadata = cluster, cluster
	writer := store.openWriter(testInode)
	store.write(writer, makeData(1, 100), 0)
	require.NoError(t, writer.flushBuffers(t.Context()))
	store.save(writer)
	require.Positive(t, cluster.stampCount.Load())
}

// delayedCommitCluster runs duringCommit in a mutation that takes longer than maxUploadAge.
type delayedCommitCluster struct {
	*fakeCluster
	duringCommit func()
}

func (c delayedCommitCluster) Mutate(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	response, err := c.fakeCluster.Mutate(ctx, request)
	c.duringCommit()
	time.Sleep(maxUploadAge)
	return response, err
}

// ENOSPC would tell the caller that the previous version remains.
func TestSaveGivesEIOIfCopiesLostDuringItsCommitCannotBeRestored(t *testing.T) {
	cluster := newFakeCluster()
	store := newTestStore(t, cluster, 1)
	store.options.Metadata = delayedCommitCluster{cluster, func() {
		cluster.mu.Lock()
		defer cluster.mu.Unlock()
		clear(cluster.blocks)
		cluster.beforePut = func() error { return fserr.New(fserr.NoSpace, "all nodes are full") }
	}}
	writer := store.openWriter(testInode)
	store.write(writer, makeData(1, 100), 0)
	for range 2 {
		_, err := writer.Save(t.Context(), SaveOptions{})
		require.Equal(t, syscall.EIO, fserr.ToErrno(err))
	}
}

func TestWaitForCopiesAfterACommitDoesNotStopTheHorizon(t *testing.T) {
	cluster := newFakeCluster()
	store, blocks := newTestStore(t, cluster, 1), &unavailableBlocks{fakeCluster: cluster}
	blocks.isAvailable.Store(true)
	defer blocks.isAvailable.Store(true)
	cluster.waitsForOutage.Store(true)
	store.options.Blocks = unconfirmedBlocks{blocks}
	store.options.Metadata = delayedCommitCluster{cluster, sync.OnceFunc(func() { blocks.isAvailable.Store(false) })}
	writer, data, result := store.openWriter(testInode), makeData(1, 100), make(chan error, 1)
	store.write(writer, data, 0)
	go func() {
		_, err := writer.Save(t.Context(), SaveOptions{})
		result <- err
	}()
	require.Eventually(t, func() bool { return blocks.failureCount.Load() > 0 }, waitTimeout, pollPeriod)
	require.Eventually(t, func() bool {
		store.recordHolds()
		return cluster.advanceFence()
	}, waitTimeout, pollPeriod)
	blocks.isAvailable.Store(true)
	require.NoError(t, <-result)
	store.requireSaved(testInode, data)
}

// unconfirmedBlocks confirms the copies of no block.
type unconfirmedBlocks struct{ *unavailableBlocks }

func (unconfirmedBlocks) ConfirmCopies(
	_ context.Context, request blockclient.CopyRequest,
) (blockclient.CopyResult, error) {
	return makeCopyResult(request, false), nil
}
