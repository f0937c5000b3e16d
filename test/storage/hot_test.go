package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestMountsServeAHotFileToEachOther(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 8})
	reference := storagetest.MakeBlock(1, block.MaxSize).Data
	require.NoError(t, cluster.Connect(t).WriteFile(t.Context(), "/reference", reference, 0o644))
	var readers sync.WaitGroup
	for _, mount := range cluster.Mounts {
		readers.Go(func() {
			data, err := os.ReadFile(filepath.Join(mount, "reference"))
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(reference, data))
		})
	}
	readers.Wait()
	require.Positive(t, sumMetric(t, "vulcan_client_cache_peer_bytes_total",
		cluster.ListNodes(localcluster.RoleMount)...))
}
