package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestStatusDoesNotPassOnTheLastHeartbeatOfAStoppedNode(t *testing.T) {
	f := fixture{testcluster.Start(t, testcluster.Options{}), t}
	// At least one of the two metadata nodes is not the control leader, whose end discards all heartbeats.
	for _, name := range []string{"storage0", "meta1", "meta2"} {
		f.RequireCommand("status", "--wait", "2m")
		require.NoError(t, f.KillNodes(f.getNode(name)))
		require.Equal(t, exitUnhealthy, f.RunCommand("status", "--wait", "0s").ExitCode, name)
		f.StartStoppedNodes()
	}
}
