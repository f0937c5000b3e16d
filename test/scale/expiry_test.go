package scale

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// Each return of the leadership to the paused node would restart the expiry timer.
func TestG4SessionExpiresWhileOneNodeKeepsPausing(t *testing.T) {
	const sessionTimeout = 20 * time.Second
	f := &fixture{t: t, Cluster: testcluster.Start(t,
		testcluster.Options{Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.SessionTimeout.Duration = sessionTimeout
		}})}
	f.connectClients(2, 2)
	f.clients[1].Control.Endpoint().Close()
	preferredLeader, start := f.ListNodes(localcluster.RoleMeta)[0], time.Now()
	for f.getStatus().SessionCount > 1 {
		require.Less(t, time.Since(start), 5*sessionTimeout, "the unresponsive session has not expired")
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			require.NoError(t, f.SignalNode(preferredLeader, signal))
			time.Sleep(3 * time.Second)
		}
	}
	t.Logf("the session expired within %s", time.Since(start).Round(time.Second))
	require.Equal(t, f.sessions[0], f.clients[0].Session.ID())
}
