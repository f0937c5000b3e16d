package leaderclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// startGroupWithImpairedReplica returns a group whose first replica is impaired.
func startGroupWithImpairedReplica(t *testing.T, behaviors ...behavior) (group *fakeGroup) {
	isImpaired := func(address string) bool { return address == group.addresses[0] }
	return startFakeGroup(t, Options{IsImpaired: isImpaired}, behaviors...)
}

func TestCallsDoNotStartAtAnImpairedNode(t *testing.T) {
	group := startGroupWithImpairedReplica(t, answerAsLeader, answerAsLeader, answerAsLeader)
	group.router.recordAnswer(1, group.addresses[0], true)
	require.Equal(t, group.addresses[1], group.router.chooseLeader(1))
	for range 50 {
		require.NotEqual(t, group.addresses[0], group.router.chooseVoter(1))
	}
}

func TestCallsReachAnImpairedNodeThatStillLeads(t *testing.T) {
	group := startGroupWithImpairedReplica(t, answerAsLeader, redirectTo(0), redirectTo(0))
	group.requireLeader(t, 0)
	_, err := CallAnyVoter(t.Context(), group.router, 1, fakeMethod, &fakeRequest{})
	require.NoError(t, err)
}
