package leaderclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

const leaderTerm = 5

// termBehavior may change a fake follower's response, which confirms leaderTerm.
type termBehavior func(context.Context, *multiraftpb.GetTermResponse)

func confirmTerm(context.Context, *multiraftpb.GetTermResponse) {}

// startFollowers returns a router for a leader with the given followers, and that leader's quorum.
func startFollowers(t *testing.T, behaviors ...termBehavior) (*Router, *multiraftpb.ReadQuorum) {
	network, addresses := rpctest.NewNetwork(t), []string{"leader"}
	quorum := &multiraftpb.ReadQuorum{Term: leaderTerm, NeededCount: uint32(len(behaviors)+1) / 2}
	for index, behave := range behaviors {
		endpoint, address := network.NewEndpoint(pki.RoleMeta)
		voter := &multiraftpb.Voter{ReplicaId: uint64(index + 1), BootId: 1}
		addresses, quorum.Voters = append(addresses, address), append(quorum.Voters, voter)
		multiraftpb.GetTerm.Handle(endpoint.Server,
			func(ctx context.Context, _ *multiraftpb.GetTermRequest) (*multiraftpb.GetTermResponse, error) {
				response := &multiraftpb.GetTermResponse{Term: leaderTerm, Voter: voter.CloneVT()}
				behave(ctx, response)
				return response, ctx.Err()
			})
	}
	return New(Options{
		Pool:        network.NewIdleEndpoint(pki.Principal{Name: "client", Role: pki.RoleClient}).Pool,
		GetReplicas: func(ids.GroupID) []string { return addresses },
	}), quorum
}

func TestFollowersConfirmAReadWithoutTheLeader(t *testing.T) {
	router, quorum := startFollowers(t, confirmTerm, confirmTerm, confirmTerm, confirmTerm)
	response, err := ReadWithConfirmation(t.Context(), router, 1,
		func(ctx context.Context, confirmsTerm bool) (*string, *multiraftpb.ReadQuorum, error) {
			if confirmsTerm {
				return new("current"), quorum, nil
			}
			return nil, nil, blockUntilCancelled(ctx, nil)
		})
	require.NoError(t, err)
	require.Equal(t, "current", *response)
}

func TestUnconfirmedResponseIsDiscarded(t *testing.T) {
	for name, behave := range map[string]termBehavior{
		"later term":   func(_ context.Context, response *multiraftpb.GetTermResponse) { response.Term++ },
		"another boot": func(_ context.Context, response *multiraftpb.GetTermResponse) { response.Voter.BootId++ },
		"one replica":  func(_ context.Context, response *multiraftpb.GetTermResponse) { response.Voter.ReplicaId = 1 },
		"no response":  func(ctx context.Context, _ *multiraftpb.GetTermResponse) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			router, quorum := startFollowers(t, behave, behave, behave, behave)
			refusal := fserr.New(fserr.Unavailable, "the leader has no majority")
			response, err := ReadWithConfirmation(t.Context(), router, 1,
				func(_ context.Context, confirmsTerm bool) (*string, *multiraftpb.ReadQuorum, error) {
					if confirmsTerm {
						return new("stale"), quorum, nil
					}
					return nil, nil, refusal
				})
			require.ErrorIs(t, err, refusal)
			require.Nil(t, response)
			if name == "later term" {
				require.Len(t, listExcludedNodes(router), 2)
			}
		})
	}
}

func TestUnresponsiveFollowerIsExcluded(t *testing.T) {
	router, quorum := startFollowers(t, func(ctx context.Context, _ *multiraftpb.GetTermResponse) { <-ctx.Done() })
	require.Len(t, router.chooseConfirmers(1), 1)
	isConfirmedByLeader, err := ReadWithConfirmation(t.Context(), router, 1,
		func(_ context.Context, confirmsTerm bool) (*bool, *multiraftpb.ReadQuorum, error) {
			return new(!confirmsTerm), quorum, nil
		})
	require.NoError(t, err)
	require.True(t, *isConfirmedByLeader)
	require.Empty(t, router.chooseConfirmers(1))
}

func TestSlowFollowerIsRarelyAsked(t *testing.T) {
	const readCount = 10000
	router := New(Options{GetReplicas: func(ids.GroupID) []string { return []string{"leader", "slow", "fast"} }})
	router.getNode("slow").termLatency.addSample(30 * time.Millisecond)
	router.getNode("fast").termLatency.addSample(time.Millisecond)
	counts := make(map[string]int)
	for range readCount {
		counts[router.chooseConfirmers(1)[0]]++
	}
	require.Positive(t, counts["slow"])
	require.Greater(t, counts["fast"], readCount*9/10)
}

func listExcludedNodes(router *Router) (addresses []string) {
	for _, address := range router.options.GetReplicas(1) {
		if router.getNode(address).excludedUntil.Load() != nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
