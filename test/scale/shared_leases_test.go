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

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/localcluster"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testcluster"
)

const (
	// sharingClientCount is enough for a shard to share its keys.
	sharingClientCount = 300
	popularName        = "software"
	lookupInterval     = 100 * time.Millisecond
)

// A paused leader leaves its clients with valid shared leases, which its
// successor knows of only from the log.
func TestN5SharedLeasesAreNeverStale(t *testing.T) {
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Options{MetaCount: 3}), t: t}
	f.connectClients(sharingClientCount)
	mover := f.clients[0]
	var lastMoved atomic.Uint64
	directory := f.createPopularDirectory(mover)

	ctx, stopReaders := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReaders()
	for _, client := range f.clients {
		readers.Go(func() { assert.NoError(t, checkLookups(ctx, client, &lastMoved)) })
	}
	moveDirectory := func() {
		_, err := mover.Meta.Rename(ctx, nil, &namespacepb.Rename{
			SourceDirectory: uint64(base.RootInode), SourceName: []byte(popularName),
			DestinationDirectory: uint64(base.RootInode), DestinationName: fmt.Append(nil, directory),
		})
		require.NoError(t, err)
		lastMoved.Store(uint64(directory))
		directory = f.createPopularDirectory(mover)
	}

	f.waitUntilShared(directory)
	f.measureStep("move a shared directory", moveDirectory)
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		f.waitUntilShared(directory)
		require.NoError(t, f.SignalNode(node, syscall.SIGSTOP))
		f.measureStep("move it while "+node.Name+" is paused", moveDirectory)
		f.waitUntilShared(directory)
		require.NoError(t, f.SignalNode(node, syscall.SIGCONT))
		f.waitUntilHealthy()
	}
}

func (f *fixture) createPopularDirectory(client *fsclient.Client) base.Inode {
	create := &namespacepb.Create{Directory: uint64(base.RootInode), Name: []byte(popularName), Mode: syscall.S_IFDIR | 0o755}
	result, err := client.Meta.Create(f.t.Context(), nil, create)
	require.NoError(f.t, err)
	return base.Inode(result.Entry.Inode)
}

// waitUntilShared waits until the last client resolves popularName to directory
// under a lease that is longer than a short one.
func (f *fixture) waitUntilShared(directory base.Inode) {
	require.Eventually(f.t, func() bool {
		state, err := f.clients[len(f.clients)-1].Meta.Lookup(f.t.Context(), nil, base.RootInode, popularName)
		return err == nil && state.GetInode() == directory && state.LeaseRemaining > lease.DefaultDuration
	}, time.Minute, lookupInterval)
}

// checkLookups fails if popularName resolves to a directory that was moved before the lookup.
func checkLookups(ctx context.Context, client *fsclient.Client, lastMoved *atomic.Uint64) error {
	for ctxtime.Sleep(ctx, lookupInterval) {
		moved := base.Inode(lastMoved.Load())
		state, err := client.Meta.Lookup(ctx, nil, base.RootInode, popularName)
		if err != nil && !errors.Is(err, syscall.ENOENT) && ctx.Err() == nil {
			return err
		}
		if err == nil && state.GetInode() == moved {
			return fmt.Errorf("%q resolves to the moved directory %d, with %s of its lease left", popularName, moved, state.LeaseRemaining)
		}
	}
	return nil
}
