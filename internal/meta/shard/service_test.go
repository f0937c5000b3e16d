package shard_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	root       = namespacetest.Root
	nodeCount  = 3
	shardCount = 3
)

// staticRouter implements shard.Router.
type staticRouter struct {
	addresses []string
}

func (staticRouter) GetClusterVersion() version.Format { return version.NewestFormat }

func (staticRouter) IsCreatedBySplit(ids.GroupID) bool { return false }

func (staticRouter) GetSlotGroup(slot ids.Slot) ids.GroupID {
	return ids.GroupID(slot%shardCount + 1)
}

func (staticRouter) IsImpaired(string) bool { return false }

func (r staticRouter) CountShards() int { return shardCount }

func (r staticRouter) GetReplicaAddresses(ids.GroupID) []string {
	return r.addresses
}

func getGroup(inode uint64) ids.GroupID {
	return staticRouter{}.GetSlotGroup(ids.Inode(inode).Slot())
}

type cluster struct {
	*multirafttest.Cluster
	t           *testing.T
	services    [nodeCount]*shard.Service
	router      *leaderclient.Router
	lastSession atomic.Uint64
	isFull      atomic.Bool
	// leaseDuration applies to each node from its next start.
	leaseDuration time.Duration
}

func startCluster(t *testing.T, placement shard.Placement, leaseDuration time.Duration) *cluster {
	c := &cluster{t: t, leaseDuration: leaseDuration}
	var router staticRouter
	c.Cluster = multirafttest.Start(t, multirafttest.Options{
		NodeCount: nodeCount, GroupCount: 1 + shardCount,
		Configure: func(index int, node *multirafttest.Node, options *multiraft.Options) {
			options.FS = fillableFS{vfs.Default, &c.isFull}
			router = staticRouter{addresses: options.InitialMembers}
			node.Endpoint.Clock.Synchronize(time.Now(), time.Now().UnixNano())
			c.services[index] = shard.NewService(shard.Options{
				Endpoint: node.Endpoint, Router: router, Placement: placement,
				LeaseDuration: c.leaseDuration, Logger: options.Logger,
				LongLeases: lease.LongLeaseOptions{StablePeriod: time.Millisecond, MinHolderCount: 1},
			})
			options.ObserveFollowerRead = c.services[index].ObserveFollowerRead
			options.NewStateMachine = func(group *multiraft.Group) multiraft.StateMachine {
				return c.services[index].NewStateMachine(group)
			}
		},
	})
	t.Cleanup(func() {
		for _, service := range c.services {
			service.Close()
		}
	})
	pool := c.Network.NewIdleEndpoint(pki.Principal{Name: "client", Role: pki.RoleClient}).Pool
	c.router = leaderclient.New(leaderclient.Options{Pool: pool, GetReplicas: router.GetReplicaAddresses})
	return c
}

func callShard[Request, Response any](
	c *cluster, inode uint64, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	return leaderclient.Call(c.t.Context(), c.router, getGroup(inode), method, request)
}

// tryMutate uses a new session for each mutation.
func (c *cluster) tryMutate(operation any) (*namespacepb.MutateResponse, error) {
	request := namespacetest.WrapOperation(operation)
	request.Id = &namespacepb.MutationID{Session: c.lastSession.Add(1), Sequence: 1}
	return callShard(c, uint64(request.GetRoutingInode()), namespacepb.Mutate, request)
}

func (c *cluster) create(directory uint64, name string, fileType uint32) uint64 {
	response, err := c.tryMutate(&namespacepb.Create{Directory: directory, Name: []byte(name), Mode: fileType | 0o755})
	require.NoError(c.t, err)
	return response.Entry.Inode
}

// makeRemoteDirectory needs PlacementSpread. It returns a directory on another shard than the root's.
func (c *cluster) makeRemoteDirectory() uint64 {
	for index := 0; ; index++ {
		directory := c.create(root, fmt.Sprint("remote", index), syscall.S_IFDIR)
		if getGroup(directory) != getGroup(root) {
			return directory
		}
	}
}

func TestCrossShardRenamesSurviveLeaderFailure(t *testing.T) {
	const workerCount, renameCount = 8, 30
	c := startCluster(t, shard.PlacementSpread, -1)
	directories := [2]uint64{root, c.makeRemoteDirectory()}
	var workers errgroup.Group
	isRunning := make(chan struct{}, workerCount)
	for worker := range workerCount {
		name := fmt.Sprint("file", worker)
		c.create(root, name, syscall.S_IFREG)
		workers.Go(func() error {
			for index := range renameCount {
				if index == renameCount/3 {
					isRunning <- struct{}{}
				}
				rename := namespacetest.NewRename(directories[index%2], name, directories[1-index%2], name)
				if _, err := c.tryMutate(rename); err != nil {
					return err
				}
			}
			return nil
		})
	}
	<-isRunning
	c.StopNode(c.WaitForLeaderIndex(getGroup(root)))
	require.NoError(t, workers.Wait())
	listing, err := callShard(c, directories[1], namespacepb.ReadDirectory,
		&namespacepb.ReadDirectoryRequest{Directory: directories[1]})
	require.NoError(t, err)
	require.Empty(t, listing.Entries)
}

func TestLeaderInMinorityRefusesLookup(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	c.create(root, "file", syscall.S_IFREG)
	leaderIndex := c.WaitForLeaderIndex(getGroup(root))
	c.StopNode((leaderIndex + 1) % nodeCount)
	c.StopNode((leaderIndex + 2) % nodeCount)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := leaderclient.Call(ctx, c.router, getGroup(root), namespacepb.Lookup, &namespacepb.LookupRequest{
		Directory: root, Name: []byte("file"),
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestRenameOfDirectoryRecallsLeaseOnSourceShard(t *testing.T) {
	c := startCluster(t, shard.PlacementSpread, time.Second)
	destination := c.makeRemoteDirectory()
	c.create(root, "leased", syscall.S_IFDIR)
	lookup := newLeasedLookup("leased")
	found, err := callShard(c, root, namespacepb.Lookup, lookup)
	require.NoError(t, err)
	require.True(t, grantsName(found, "leased"))

	var rename errgroup.Group
	rename.Go(func() error {
		_, err := c.tryMutate(namespacetest.NewRename(root, "leased", destination, "moved"))
		return err
	})
	polled, err := callShard(c, root, leasepb.PollRecalls, &leasepb.PollRecallsRequest{Holder: lookup.Lease.Holder})
	require.NoError(t, err)
	var recalledNames []string
	for _, recall := range polled.Updates[uint32(getGroup(root))].GetRecalls() {
		recalledNames = append(recalledNames, string(recall.GetName()))
	}
	require.Contains(t, recalledNames, "leased")
	found, err = callShard(c, root, namespacepb.Lookup, lookup)
	require.False(t, grantsName(found, "leased"), "lookup error: %v", err)
	require.NoError(t, rename.Wait())
}

// After the restart, the leaders must assume for an hour that their predecessors granted leases.
func TestChangesOfDirectoriesWaitForPredecessorLeases(t *testing.T) {
	c := startCluster(t, shard.PlacementSpread, time.Hour)
	remote := c.makeRemoteDirectory()
	c.create(remote, "file", syscall.S_IFREG)
	directory := c.create(root, "directory", syscall.S_IFDIR)
	chmod := &namespacepb.AttributeChanges{Mode: new(uint32(0o700))}
	c.restartWithLeaseDuration(time.Hour)
	for _, inode := range []uint64{root, remote} {
		_, err := callShard(c, inode, namespacepb.GetInode, &namespacepb.GetInodeRequest{Inode: inode})
		require.NoError(t, err)
	}
	exchange := namespacetest.NewRename(remote, "file", root, "directory")
	exchange.Exchange = true
	for _, operation := range []any{
		&namespacepb.SetAttributes{Inode: directory, Changes: chmod},
		&namespacepb.Remove{Directory: root, Name: []byte("directory"), IsDirectory: true},
		namespacetest.NewRename(root, "directory", root, "renamed"),
		namespacetest.NewRename(root, "directory", remote, "renamed"),
		exchange,
	} {
		request := namespacetest.WrapOperation(operation)
		request.Id = &namespacepb.MutationID{Session: c.lastSession.Add(1), Sequence: 1}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := leaderclient.Call(ctx, c.router, getGroup(uint64(request.GetRoutingInode())),
			namespacepb.Mutate, request)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded, "%v", operation)
	}
}

func TestLockWaitEndsWithUnlock(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	file := c.create(root, "file", syscall.S_IFREG)
	setLock := func(sequence uint64, lockType namespacepb.LockType) {
		request := namespacetest.WrapOperation(&namespacepb.SetLock{
			Inode: file, Lock: &namespacepb.Lock{Type: lockType},
		})
		request.Id = &namespacepb.MutationID{Session: 1 << 32, Sequence: sequence}
		_, err := callShard(c, file, namespacepb.Mutate, request)
		require.NoError(t, err)
	}
	setLock(1, namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	test := &namespacepb.TestLockRequest{
		Inode: file, Lock: &namespacepb.Lock{Type: namespacepb.LockType_LOCK_TYPE_SHARED}, WaitMs: 10,
	}
	response, err := callShard(c, file, namespacepb.TestLock, test)
	require.NoError(t, err)
	require.EqualValues(t, 1<<32, response.Conflict.GetSession())

	var waiter errgroup.Group
	waiter.Go(func() (err error) {
		test.WaitMs = 10_000
		response, err = callShard(c, file, namespacepb.TestLock, test)
		return err
	})
	setLock(2, namespacepb.LockType_LOCK_TYPE_UNLOCK)
	require.NoError(t, waiter.Wait())
	require.Nil(t, response.Conflict)
}

func TestEveryReplicaListsMarksAfterItsFence(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	hash := block.Hash{1}
	extents := []*namespacepb.Extent{{Length: 1, Hash: hash[:], BlockLength: 1}}
	_, err := c.tryMutate(&namespacepb.Commit{
		Inode: c.create(root, "file", syscall.S_IFREG), Size: 1, Extents: extents,
	})
	require.NoError(t, err)
	leader := c.Nodes[c.WaitForLeaderIndex(getGroup(root))]
	_, err = namespacepb.AdvanceEpoch.Call(t.Context(), c.Nodes[0].Endpoint.Pool, leader.Address,
		&namespacepb.AdvanceEpochRequest{Group: uint32(getGroup(root)), Fence: 1})
	require.NoError(t, err)
	for _, service := range c.services {
		var marks []block.Hash
		require.NoError(t, service.ScanMarks(t.Context(), getGroup(root), 1, func(hash block.Hash) error {
			marks = append(marks, hash)
			return nil
		}))
		require.Equal(t, []block.Hash{hash}, marks)
	}
}

func TestAdaptivePlacementSpreadsOnlyShallowAndWideDirectories(t *testing.T) {
	c := startCluster(t, shard.PlacementAdaptive, -1)
	parent := c.create(c.create(root, "a", syscall.S_IFDIR), "b", syscall.S_IFDIR)
	groups := make(map[ids.GroupID]bool)
	for index := range 64 {
		if groups[getGroup(c.create(parent, fmt.Sprint("job", index), syscall.S_IFDIR))] = true; index < 16 {
			require.Equal(t, map[ids.GroupID]bool{getGroup(parent): true}, groups)
		}
	}
	require.Len(t, groups, shardCount)
}

func TestAdaptivePlacementSpreadsBucketsEvenly(t *testing.T) {
	c := startCluster(t, shard.PlacementAdaptive, -1)
	parent := c.create(c.create(root, "project", syscall.S_IFDIR), "work", syscall.S_IFDIR)
	groups := make(map[ids.GroupID]bool)
	for index := range shardCount {
		groups[getGroup(c.create(parent, fmt.Sprintf("%02x", 0xa0+index), syscall.S_IFDIR))] = true
	}
	require.Len(t, groups, shardCount)
}
