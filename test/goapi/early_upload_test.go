package goapi

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestSaveRestoresTheCopiesOfEarlierUploads(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 4})
	nodes := cluster.ListNodes(localcluster.RoleStorage)
	// At most 12 blocks are in flight when Write returns. Every fourth block is on the first three nodes.
	content := make([]byte, 32*block.MaxSize)
	_, _ = rand.Read(content)
	file, err := cluster.Connect(t).OpenFile(t.Context(), "/file", os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	require.NoError(t, getError(file.Write(content)))
	require.NoError(t, cluster.KillNodes(nodes[:1]))
	require.NoError(t, file.Close())

	require.NoError(t, cluster.KillNodes(nodes[1:3]))
	loaded, err := cluster.Connect(t).ReadFile(t.Context(), "/file")
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, loaded))
}

func getPutBytes(registry *prometheus.Registry) int {
	families, _ := registry.Gather()
	for _, family := range families {
		if family.GetName() == "vulcan_client_block_put_bytes_total" {
			return int(family.Metric[0].Counter.GetValue())
		}
	}
	return 0
}

func TestSaveRestoresCopiesLostDuringItsCommit(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 4})
	nodes, meta := cluster.ListNodes(localcluster.RoleStorage), cluster.ListNodes(localcluster.RoleMeta)[0]
	content := make([]byte, 24*block.MaxSize)
	_, _ = rand.Read(content)
	registry := prometheus.NewRegistry()
	writer, err := client.Connect(t.Context(),
		client.Options{ConfigFile: cluster.GetAdminConfigPath(), Registerer: registry})
	require.NoError(t, err)
	defer writer.Close()
	file, err := writer.OpenFile(t.Context(), "/file", os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	require.NoError(t, getError(file.Write(content)))
	require.NoError(t, cluster.SignalNode(meta, syscall.SIGSTOP))
	closed := make(chan error, 1)
	go func() { closed <- file.Close() }()
	require.Eventually(t, func() bool { return getPutBytes(registry) == len(content) }, time.Minute, time.Millisecond)
	time.Sleep(3 * time.Second) // Only a commit that takes over a second checks the copies again.
	require.NoError(t, errors.Join(cluster.KillNodes(nodes[:1]), cluster.SignalNode(meta, syscall.SIGCONT)))
	require.NoError(t, <-closed)

	require.NoError(t, cluster.KillNodes(nodes[1:3]))
	loaded, err := cluster.Connect(t).ReadFile(t.Context(), "/file")
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, loaded))
}
