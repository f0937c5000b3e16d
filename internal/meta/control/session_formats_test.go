package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestNewLeaderKnowsTheFormatOfASilentSession(t *testing.T) {
	fixture := newStateFixture(t)
	fixture.applyCommand(&controlpb.Command{Operation: &controlpb.Command_OpenSession{
		OpenSession: &controlpb.OpenSessionRequest{Nonce: 1, NewestFormat: uint32(version.Format3)},
	}})
	successor := &leader{state: fixture.state, sessions: newSessionTracker()}
	_, err := successor.checkSessionFormats(t.Context(), nil)
	require.NoError(t, err)

	fixture.openSession(2)
	_, err = successor.checkSessionFormats(t.Context(), nil)
	require.ErrorContains(t, err, "such as session 2")
}
