package posix

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestDiskCacheOutlivesItsMountAndIsVerified(t *testing.T) {
	const blockBytes = 4 * mebibyte
	cacheDirectory := t.TempDir()
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure: func(node localcluster.Node, file *config.File) {
			if node.Role == localcluster.RoleMount {
				file.Client.DiskCacheDirectory = filepath.Join(cacheDirectory, node.Name)
			}
		},
	}))
	a, b := f.getPaths("reference")
	content := makeRandomContent(3 * blockBytes)
	saveFile(t, a, content)
	restartAndRead := func() (fetchedBytes int) {
		require.NoError(t, f.Down([]localcluster.Node{f.getMountNode(1)}))
		f.StartStoppedNodes()
		requireSameBytes(t, content, loadFile(t, b))
		return f.readMetric(t, 1, fetchedBytesMetric)
	}

	require.JSONEq(t, `{"file_count": 1, "byte_count": 12582912}`, f.RequireCommand("warmup", "--json", f.b))
	require.Zero(t, restartAndRead())

	files, err := filepath.Glob(filepath.Join(cacheDirectory, f.getMountNode(1).Name, "*", "*", "*"))
	require.NoError(t, err)
	require.Len(t, files, 3)
	writeStringAt(t, openFile(t, files[0], os.O_WRONLY), "damaged bytes", blockBytes/2)
	require.NoError(t, os.Truncate(files[1], blockBytes/2))
	require.GreaterOrEqual(t, restartAndRead(), 2*blockBytes)
	require.Zero(t, restartAndRead())
}

func TestReadAheadSizeEnlargesRequests(t *testing.T) {
	const fileBytes, defaultRequestBytes = 32 * mebibyte, 128 * kibibyte
	requireRoot(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure:  func(_ localcluster.Node, file *config.File) { file.Mount.ReadAheadSize.Bytes = 4 * mebibyte },
	}))
	a, b := f.getPaths("stream")
	content := makeRandomContent(fileBytes)
	saveFile(t, a, content)
	requireSameBytes(t, content, loadFile(t, b))
	require.Less(t, f.countRequests(t, 1, "read"), fileBytes/defaultRequestBytes/2)
}
