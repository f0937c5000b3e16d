package scale

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	// sharingClientCount is enough for a shard to grant long leases.
	sharingClientCount = 300
	popularName        = "software"
	lookupInterval     = 100 * time.Millisecond
	// connectConcurrency keeps each handshake within its timeout, although all clients share the CPU time of a process.
	connectConcurrency = 16
)

// sharingFixture has clients that keep resolving popularName.
type sharingFixture struct {
	*fixture
	directory ids.Inode
	lastMoved atomic.Uint64
	// lastChecked has, for each holder, the value of lastMoved against which it last checked a lookup.
	lastChecked [sharingClientCount]atomic.Uint64
}

func startSharingFixture(t *testing.T) *sharingFixture {
	f := &sharingFixture{fixture: &fixture{Cluster: testcluster.Start(t, testcluster.Options{MetaCount: 3}), t: t}}
	f.connectClients(sharingClientCount, connectConcurrency)
	f.directory = f.createPopularDirectory(f.clients[0])
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for index := range f.clients {
		readers.Go(func() { assert.NoError(t, f.checkLookups(t.Context(), index)) })
	}
	return f
}

func (f *sharingFixture) moveDirectory() {
	_, err := f.clients[0].Meta.Rename(f.t.Context(), nil, &namespacepb.Rename{
		SourceDirectory: uint64(ids.RootInode), SourceName: []byte(popularName),
		DestinationDirectory: uint64(ids.RootInode), DestinationName: fmt.Append(nil, f.directory),
	})
	require.NoError(f.t, err)
	f.lastMoved.Store(uint64(f.directory))
	f.directory = f.createPopularDirectory(f.clients[0])
}

// A paused leader leaves its clients with valid long leases, which its
// successor knows of only from the log.
func TestN5SharedLeasesAreNeverStale(t *testing.T) {
	f := startSharingFixture(t)
	f.waitUntilShared(f.directory)
	f.measureStep("move a shared directory", f.moveDirectory)
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		f.waitUntilShared(f.directory)
		require.NoError(t, f.SignalNode(node, syscall.SIGSTOP))
		f.measureStep("move it while "+node.Name+" is paused", f.moveDirectory)
		f.waitUntilShared(f.directory)
		require.NoError(t, f.SignalNode(node, syscall.SIGCONT))
		f.waitUntilHealthy()
	}
}

// No term lasts as long as a long lease.
func TestN5SharedDirectoryMovesWhileLeadersKeepFailing(t *testing.T) {
	f := startSharingFixture(t)
	f.waitUntilShared(f.directory)
	isPaused := make(chan struct{})
	var faults sync.WaitGroup
	t.Cleanup(faults.Wait)
	faults.Go(func() {
		notifyPaused := sync.OnceFunc(func() { close(isPaused) })
		for ctxtime.Sleep(t.Context(), 2*time.Second) {
			if leader, isFound := f.findLeader(ids.RootInode); isFound {
				assert.NoError(t, f.SignalNode(leader, syscall.SIGSTOP))
				notifyPaused()
				ctxtime.Sleep(t.Context(), 2*time.Second)
				assert.NoError(t, f.SignalNode(leader, syscall.SIGCONT))
			}
		}
	})
	<-isPaused
	f.measureStep("move a shared directory", f.moveDirectory)
	f.waitUntilMoveIsChecked()
}

// waitUntilMoveIsChecked waits until every holder has completed a lookup that began after the last move.
func (f *sharingFixture) waitUntilMoveIsChecked() {
	require.EventuallyWithT(f.t, func(c *assert.CollectT) {
		for index := range f.clients {
			require.Equal(c, f.lastMoved.Load(), f.lastChecked[index].Load(), "holder %d", index)
		}
	}, time.Minute, lookupInterval)
}

// findLeader returns the node that accepts a call for the leader of inode's shard.
func (f *fixture) findLeader(inode ids.Inode) (leader localcluster.Node, isFound bool) {
	pool := f.clients[0].Control.Endpoint().Pool
	request := &namespacepb.GetInodeRequest{Inode: uint64(inode)}
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		if _, err := namespacepb.GetInode.Call(f.t.Context(), pool, node.Address, request); err == nil {
			return node, true
		}
	}
	return leader, false
}

func (f *fixture) createPopularDirectory(client *fsclient.Client) ids.Inode {
	create := &namespacepb.Create{
		Directory: uint64(ids.RootInode), Name: []byte(popularName), Mode: syscall.S_IFDIR | 0o755,
	}
	result, err := client.Meta.Create(f.t.Context(), nil, create)
	require.NoError(f.t, err)
	return ids.Inode(result.Entry.Inode)
}

// waitUntilShared waits until the last client resolves popularName to directory
// under a lease that is longer than a short one.
func (f *sharingFixture) waitUntilShared(directory ids.Inode) {
	require.Eventually(f.t, func() bool {
		leased, remaining, err := lookupPopularName(f.t.Context(), f.clients[len(f.clients)-1])
		return err == nil && leased == directory && remaining > lease.DefaultDuration
	}, time.Minute, lookupInterval)
}

// lookupPopularName returns 0 if the name is absent.
func lookupPopularName(ctx context.Context, client *fsclient.Client) (_ ids.Inode, remaining time.Duration, _ error) {
	state, err := client.Meta.Lookup(ctx, nil, ids.RootInode, popularName)
	if errors.Is(err, syscall.ENOENT) {
		err = nil
	}
	return ids.Inode(state.GetAttributes().GetInode()), state.LeaseRemaining, err
}

// checkLookups fails if popularName resolves to a directory that was moved before the lookup.
func (f *sharingFixture) checkLookups(ctx context.Context, holderIndex int) error {
	for ctxtime.Sleep(ctx, lookupInterval) {
		moved := ids.Inode(f.lastMoved.Load())
		directory, remaining, err := lookupPopularName(ctx, f.clients[holderIndex])
		if err != nil && ctx.Err() == nil {
			return err
		}
		if directory != 0 && directory == moved {
			return fmt.Errorf("%q resolves to the moved directory %d, with %s of its lease left",
				popularName, moved, remaining)
		}
		f.lastChecked[holderIndex].Store(uint64(moved))
	}
	return nil
}
