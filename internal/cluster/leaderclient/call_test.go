package leaderclient

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// The response of fakeMethod has the index of its replica in Epoch.
type (
	fakeRequest  = namespacepb.AdvanceEpochRequest
	fakeResponse = namespacepb.AdvanceEpochResponse
)

var fakeMethod = rpc.NewMethod[fakeRequest, fakeResponse](300, "test.Fake", pki.RoleClient)

// behavior is how a fake replica answers. addresses lists all replicas.
type behavior func(ctx context.Context, addresses []string) error

func answerAsLeader(context.Context, []string) error { return nil }

func blockUntilCancelled(ctx context.Context, _ []string) error {
	<-ctx.Done()
	return ctx.Err()
}

func redirectTo(index int) behavior {
	return func(_ context.Context, addresses []string) error {
		return &fserr.Error{Kind: fserr.NotLeader, Redirect: addresses[index]}
	}
}

type fakeGroup struct {
	router     *Router
	addresses  []string
	callCounts []atomic.Int32
}

func startFakeGroup(t *testing.T, options Options, behaviors ...behavior) *fakeGroup {
	network := rpctest.NewNetwork(t)
	group := &fakeGroup{addresses: make([]string, len(behaviors)), callCounts: make([]atomic.Int32, len(behaviors))}
	endpoints := make([]*rpc.Endpoint, len(behaviors))
	for index := range endpoints {
		endpoints[index], group.addresses[index] = network.NewEndpoint(pki.RoleMeta)
	}
	for index, behave := range behaviors {
		fakeMethod.Handle(endpoints[index].Server,
			func(ctx context.Context, _ *fakeRequest) (*fakeResponse, error) {
				group.callCounts[index].Add(1)
				return &fakeResponse{Epoch: uint64(index)}, behave(ctx, group.addresses)
			})
	}
	options.Pool = network.NewIdleEndpoint(pki.Principal{Name: "client", Role: pki.RoleClient}).Pool
	if options.GetReplicas == nil {
		options.GetReplicas = func(ids.GroupID) []string { return group.addresses }
	}
	group.router = New(options)
	return group
}

// callLeader returns the index of the replica that answered.
func (g *fakeGroup) callLeader(ctx context.Context) (int, error) {
	response, err := Call(ctx, g.router, 1, fakeMethod, &fakeRequest{})
	return int(response.GetEpoch()), err
}

func (g *fakeGroup) requireLeader(t *testing.T, expected int) {
	actual, err := g.callLeader(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCallFollowsRedirectAndRemembersLeader(t *testing.T) {
	group := startFakeGroup(t, Options{}, redirectTo(2), redirectTo(2), answerAsLeader)
	group.requireLeader(t, 2)
	group.requireLeader(t, 2)
	require.EqualValues(t, 1, group.callCounts[0].Load())
}

func TestCallFailsOverPastTwoUnresponsiveNodes(t *testing.T) {
	group := startFakeGroup(t, Options{}, blockUntilCancelled, blockUntilCancelled,
		redirectTo(0), redirectTo(1), answerAsLeader)
	group.requireLeader(t, 4)
	require.True(t, group.router.getNode(group.addresses[0]).isSuspect.Load())
	require.True(t, group.router.getNode(group.addresses[1]).isSuspect.Load())
}

func TestSlowLeaderKeepsItsCall(t *testing.T) {
	hedged := make(chan struct{}, 1)
	group := startFakeGroup(t, Options{},
		func(context.Context, []string) error {
			<-hedged
			return nil
		},
		func(ctx context.Context, addresses []string) error {
			select {
			case hedged <- struct{}{}:
			default:
			}
			return redirectTo(0)(ctx, addresses)
		})
	group.requireLeader(t, 0)
	require.EqualValues(t, 1, group.callCounts[0].Load())
}

func TestDefiniteErrorIsNotRetried(t *testing.T) {
	group := startFakeGroup(t, Options{},
		func(context.Context, []string) error { return syscall.ENOENT }, answerAsLeader)
	_, err := group.callLeader(t.Context())
	require.ErrorIs(t, err, syscall.ENOENT)
	require.EqualValues(t, 1, group.callCounts[0].Load())
}

func TestCallTimesOutWithoutLeader(t *testing.T) {
	for _, behaviors := range [][]behavior{
		{blockUntilCancelled}, {blockUntilCancelled, redirectTo(0)}, {redirectTo(1), redirectTo(0)},
	} {
		_, err := startFakeGroup(t, Options{Timeout: 100 * time.Millisecond}, behaviors...).callLeader(t.Context())
		fserrtest.RequireKind(t, err, fserr.Unavailable)
	}
}

func TestCancellationEndsCall(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := startFakeGroup(t, Options{}, blockUntilCancelled).callLeader(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}

func TestReplicasAreRefreshedWithoutLeader(t *testing.T) {
	var isRefreshed atomic.Bool
	var group *fakeGroup
	group = startFakeGroup(t, Options{
		GetReplicas: func(ids.GroupID) []string {
			if isRefreshed.Load() {
				return group.addresses
			}
			return slices.Clone(group.addresses[:1])
		},
		RefreshReplicas: func(context.Context) { isRefreshed.Store(true) },
	}, redirectTo(0), answerAsLeader)
	group.requireLeader(t, 1)
}

func TestClosedPoolEndsRetries(t *testing.T) {
	group := startFakeGroup(t, Options{Timeout: time.Hour}, answerAsLeader)
	group.router.options.Pool.Close()
	_, err := group.callLeader(t.Context())
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}
