package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestIdleTimesPassOnlyToTheDirectSuccessor(t *testing.T) {
	var logged loggedIdleTimes
	inheritance := &controlpb.IdleTimes{IsInheritance: true}
	logged.observeCommand(10, &controlpb.IdleTimes{Sessions: []*controlpb.IdleSession{{Id: 7, Nanoseconds: 1}}})
	logged.observeCommand(11, nil)
	// Terms begin at the indexes 12, 14, 16 and 18. The third leader runs an earlier release.
	logged.observeCommand(13, inheritance)
	logged.observeCommand(15, inheritance)
	require.Len(t, logged.bySession, 1)
	logged.observeCommand(17, nil)
	logged.observeCommand(19, inheritance)
	require.Empty(t, logged.bySession)
}
