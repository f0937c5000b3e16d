package meta_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

const waitTimeout, waitInterval = 30 * time.Second, 20 * time.Millisecond

// cluster is metadata nodes in this process, with one shard.
type cluster struct {
	t         *testing.T
	network   *rpctest.Network
	addresses []string
	stopNode  []func()
	admin     *controlclient.Client
	sequence  uint64
}

func startCluster(t *testing.T, options meta.Options) *cluster {
	return startClusterOfSize(t, 3, options)
}

func startClusterOfSize(t *testing.T, nodeCount int, options meta.Options) *cluster {
	t.Parallel()
	c := &cluster{t: t, network: rpctest.NewNetwork(t)}
	var listeners []net.Listener
	for range nodeCount {
		listeners = append(listeners, c.network.Listen("127.0.0.1:0"))
		c.addresses = append(c.addresses, listeners[len(listeners)-1].Addr().String())
	}
	for _, listener := range listeners {
		c.startNode(listener, options)
	}
	c.admin = c.newClient(pki.RoleAdmin)
	_, err := c.admin.RefreshMap(t.Context())
	require.NoError(t, err)
	return c
}

func (c *cluster) startNode(listener net.Listener, options meta.Options) {
	t, index := c.t, len(c.stopNode)
	options.MetaAddresses, options.ShardCount, options.Logger = c.addresses, 1, slog.New(slog.DiscardHandler)
	options.Name, options.Address, options.DataDirectory = fmt.Sprint("meta", index),
		listener.Addr().String(), t.TempDir()
	endpoint := c.network.NewIdleEndpoint(pki.Principal{Name: options.Name, Role: pki.RoleMeta})
	options.Endpoint = endpoint
	nodepb.Ping.Handle(endpoint.Server, func(context.Context, *nodepb.PingRequest) (*nodepb.PingResponse, error) {
		return &nodepb.PingResponse{Name: options.Name}, nil
	})
	node, err := meta.Start(options)
	require.NoError(t, err)
	go endpoint.Server.Serve(listener)
	c.stopNode = append(c.stopNode, sync.OnceFunc(func() {
		endpoint.Close()
		require.NoError(t, node.Close())
	}))
	t.Cleanup(c.stopNode[index])
}

func (c *cluster) newClient(role pki.Role) *controlclient.Client {
	endpoint, _ := c.network.NewEndpoint(role)
	return controlclient.New(controlclient.Options{
		MetaAddresses: c.addresses, Endpoint: endpoint, Logger: slog.New(slog.DiscardHandler),
	})
}

func (c *cluster) openSession(client *controlclient.Client) *controlclient.Session {
	session, err := client.OpenSession(c.t.Context(), "test")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = session.Close() })
	return session
}

func (c *cluster) createFile(session ids.SessionID, name string) error {
	c.sequence++
	_, err := leaderclient.Call(c.t.Context(), c.admin.GetRouter(), 1, namespacepb.Mutate, &namespacepb.MutateRequest{
		Id: &namespacepb.MutationID{Session: uint64(session), Sequence: c.sequence},
		Operation: &namespacepb.MutateRequest_Create{Create: &namespacepb.Create{
			Directory: uint64(ids.RootInode), Name: []byte(name), Mode: syscall.S_IFREG | 0o644,
		}},
	})
	return err
}

func (c *cluster) requireSessionEndsOnShard(session ids.SessionID) {
	require.Eventually(c.t, func() bool {
		return fserr.Is(c.createFile(session, "file"), fserr.SessionExpired)
	}, waitTimeout, waitInterval)
}

// waitForCycle returns a complete GC cycle whose epoch is above epoch.
func (c *cluster) waitForCycle(epoch ids.Epoch) (cycle *controlpb.GCCycle) {
	require.Eventually(c.t, func() bool {
		status, _ := c.admin.GetStatus(c.t.Context())
		cycle = status.GetCycle()
		return ids.Epoch(cycle.GetEpoch()) > epoch
	}, waitTimeout, waitInterval)
	return cycle
}

func TestN1UnresponsiveSessionEndsOnShards(t *testing.T) {
	c := startCluster(t, meta.Options{SessionTimeout: 3 * time.Second})
	unresponsiveClient := c.newClient(pki.RoleClient)
	live, unresponsive := c.openSession(c.admin), c.openSession(unresponsiveClient)
	liveID := live.ID()
	unresponsiveClient.Endpoint().Close()
	c.requireSessionEndsOnShard(unresponsive.ID())
	require.NoError(t, c.createFile(liveID, "other"))
}

func TestG5EndedSessionIsReplacedAndLosesItsPins(t *testing.T) {
	c := startCluster(t, meta.Options{GCInterval: time.Millisecond})
	session := c.openSession(c.admin)
	endedID, pin := session.ID(), session.Pin()
	c.waitForCycle(pin.GetEpoch())
	request := &controlpb.CloseSessionRequest{
		SessionId: uint64(endedID), Incarnation: c.admin.GetMap().Record().GetIncarnation(),
	}
	_, err := controlclient.Call(t.Context(), c.admin, controlpb.CloseSession, request)
	require.NoError(t, err)

	replacementID, err := session.WaitForReplacement(t.Context(), endedID)
	require.NoError(t, err)
	require.False(t, pin.IsValid())
	require.NoError(t, c.createFile(replacementID, "other"))
	c.requireSessionEndsOnShard(endedID)
}

func TestG4PinHoldsHorizonAcrossFailover(t *testing.T) {
	c := startCluster(t, meta.Options{GCInterval: time.Millisecond})
	pin := c.openSession(c.admin).Pin()
	cycle := c.waitForCycle(pin.GetEpoch())
	c.stopNode[0]()
	cycle = c.waitForCycle(ids.Epoch(cycle.Epoch) + 1)
	require.LessOrEqual(t, ids.Epoch(cycle.Horizon), pin.GetEpoch())

	pin.Release()
	_, err := c.admin.CollectGarbage(t.Context(), nil, func(controlclient.Collection) {})
	require.NoError(t, err)
	require.Greater(t, c.waitForCycle(0).Horizon, cycle.Epoch)
}

func TestNodeWithoutControlReplicaRedirects(t *testing.T) {
	c := startClusterOfSize(t, 4, meta.Options{})
	replicas := c.admin.GetMap().GetReplicaAddresses(ids.ControlGroup)
	other := c.addresses[slices.IndexFunc(c.addresses, func(address string) bool {
		return !slices.Contains(replicas, address)
	})]
	caller, _ := c.network.NewEndpoint(pki.RoleAdmin)
	require.Eventually(t, func() bool {
		_, err := controlpb.GetStatus.Call(t.Context(), caller.Pool, other, &controlpb.GetStatusRequest{})
		return err != nil && slices.Contains(replicas, fserr.Classify(err).Redirect)
	}, waitTimeout, waitInterval)
}

func TestNodeIDFromAnotherRaftClusterIsNotRegistered(t *testing.T) {
	c := startClusterOfSize(t, 7, meta.Options{ReplicaCount: 3})
	const nodeID = 8 // The cluster has too few replicas to invite this node.
	listener := c.network.Listen("127.0.0.1:0")
	c.startNode(listener, meta.Options{})
	waitUntilUpEquals := func(expected bool) {
		require.Eventually(t, func() bool {
			status, err := c.admin.GetStatus(t.Context())
			return err == nil && len(status.MetadataNodes) == nodeID && status.MetadataNodes[nodeID-1].IsUp == expected
		}, waitTimeout, waitInterval)
	}
	waitUntilUpEquals(true)
	sender, senderAddress := c.network.NewEndpoint(pki.RoleMeta)
	invitation := &multiraftpb.Envelope{
		ClusterId: 1, DiskId: 1, Address: senderAddress,
		Notices: []*multiraftpb.Notice{{Kind: multiraftpb.Notice_KIND_INVITATION, Group: 1, Node: nodeID}},
	}
	require.NoError(t, multiraftpb.Deliver.Send(t.Context(), sender.Pool, listener.Addr().String(), invitation))
	waitUntilUpEquals(false)
}

func TestRevokedNameIsRefusedByEveryNode(t *testing.T) {
	c := startCluster(t, meta.Options{})
	endpoint := c.newClient(pki.RoleClient).Endpoint()
	_, err := controlclient.Call(t.Context(), c.admin, controlpb.RevokeName,
		&controlpb.RevokeNameRequest{Name: endpoint.Identity.Name})
	require.NoError(t, err)
	for _, address := range c.addresses {
		require.Eventually(t, func() bool {
			_, err := controlpb.GetMap.Call(t.Context(), endpoint.Pool, address, &controlpb.GetMapRequest{})
			return err != nil && !fserr.Is(err, fserr.NotLeader)
		}, waitTimeout, waitInterval)
	}
}

// The snapshot is due when the clock passes the cut, not when it is asked for.
func TestBackupExcludesWhatFollowsItsTime(t *testing.T) {
	c := startCluster(t, meta.Options{})
	ctx, endpoint, session := context.Background(), c.admin.Endpoint(), c.openSession(c.admin).ID()
	_, err := c.admin.GetStatus(ctx) // It waits for the leader of the shard.
	require.NoError(t, err)
	backup := &backuppb.Backup{
		Id: 1, TimeNanoseconds: endpoint.Clock.Now() + int64(6*time.Second), CreatorSession: uint64(session),
	}
	prepared, err := leaderclient.Call(ctx, c.admin.GetRouter(), 1, backuppb.Prepare,
		&backuppb.PrepareRequest{ShardId: 1, Backup: backup})
	require.NoError(t, err)
	require.NoError(t, c.createFile(session, "before-the-cut"))
	time.Sleep(time.Until(time.Unix(0, backup.TimeNanoseconds)) - hlc.MaxLead*9/10)
	endpoint.Clock.Observe(backup.TimeNanoseconds + 1)
	require.NoError(t, c.createFile(session, "after-the-cut"))

	for held := new(backuppb.HoldResponse); !held.IsDone; {
		held, err = backuppb.Hold.Call(ctx, endpoint.Pool, prepared.Address,
			&backuppb.HoldRequest{ShardId: 1, BackupId: 1})
		require.NoError(t, err)
	}
	var keys [][]byte
	for request := (&backuppb.ReadRequest{ShardId: 1, BackupId: 1}); ; request.AfterKey = keys[len(keys)-1] {
		page, _, err := backuppb.Read.Call(ctx, endpoint.Pool, prepared.Address, request, nil)
		require.NoError(t, err)
		if len(page.Keys) == 0 {
			break
		}
		keys = append(keys, page.Keys...)
	}
	for name, expected := range map[string]bool{"before-the-cut": true, "after-the-cut": false} {
		require.Equal(t, expected, slices.ContainsFunc(keys, func(key []byte) bool {
			return bytes.HasSuffix(key, []byte(name))
		}), name)
	}

	backup = &backuppb.Backup{Id: 2, TimeNanoseconds: backup.TimeNanoseconds, CreatorSession: uint64(session)}
	_, err = leaderclient.Call(ctx, c.admin.GetRouter(), 1, backuppb.Prepare,
		&backuppb.PrepareRequest{ShardId: 1, Backup: backup})
	fserrtest.RequireKind(t, err, fserr.Conflict)
}
