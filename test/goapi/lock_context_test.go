package goapi

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestLockEndsWithItsContextDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{StorageCount: 3})
	connection := cluster.Connect(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	file, err := connection.Create(ctx, "/file")
	require.NoError(t, err)
	signalMetaNodes := func(signal syscall.Signal) {
		for _, node := range cluster.ListNodes(localcluster.RoleMeta) {
			require.NoError(t, cluster.SignalNode(node, signal))
		}
	}
	signalMetaNodes(syscall.SIGSTOP)
	defer signalMetaNodes(syscall.SIGCONT)
	require.Eventually(t, func() bool {
		probeCtx, cancelProbe := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancelProbe()
		return connection.Chmod(probeCtx, "/", 0o755) != nil
	}, progressTimeout, time.Millisecond)

	time.AfterFunc(time.Second, cancel)
	require.ErrorIs(t, file.Lock(client.LockExclusive), syscall.EINTR)
	file.Discard()

	signalMetaNodes(syscall.SIGCONT)
	other, err := cluster.Connect(t).Create(t.Context(), "/file")
	require.NoError(t, err)
	defer other.Discard()
	require.Eventually(t, func() bool { return other.TryLock(client.LockExclusive) == nil },
		progressTimeout, 10*time.Millisecond)
}
