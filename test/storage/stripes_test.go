package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// startCodedFixture returns a cluster whose files are all coded.
func startCodedFixture(t *testing.T, storageCount int, configure func(*config.File)) *fixture {
	domainCount := 0
	f := startFixture(t, storageCount, func(file *config.File) {
		domainCount++
		if file.FailureDomain = fmt.Sprint("rack", domainCount); configure != nil {
			configure(file)
		}
	})
	for index := range 12 {
		f.addFile(storagetest.MakeBlock(index, []int{fragment.MinBlockLength, 1_000_001, block.MaxSize}[index%3]))
	}
	f.setCoding(true)
	f.RequireCommand("gc", "run")
	f.waitForRecords(fragment.Count, f.nodes...)
	return f
}

func (f *fixture) setCoding(isEnabled bool) {
	_, err := controlclient.Call(f.t.Context(), clientcore.Get(f.client).Control, controlpb.SetCoding,
		&controlpb.SetCodingRequest{IsEnabled: isEnabled})
	require.NoError(f.t, err)
}

// waitForRecords waits until nodes hold exactly recordCount records of each file, and the cluster is healthy.
func (f *fixture) waitForRecords(recordCount int, nodes ...localcluster.Node) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		require.EqualValues(attempt, recordCount*len(f.files), sumMetric(attempt, "vulcan_storage_blocks", nodes...))
		f.requireHealthy(attempt)
	}, waitTimeout, pollInterval)
	f.requireFiles()
}

func TestStripesSurviveLostIndexReplacedDiskDrainAndThreeKills(t *testing.T) {
	f := startCodedFixture(t, 13, nil)
	f.restartNode(f.nodes[0], func(directory string) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "index")))
	})
	f.restartNode(f.nodes[1], func(directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Mkdir(directory, 0o700))
	})
	f.RequireCommand("node", "drain", f.nodes[12].Name, "--wait")
	f.RequireCommand("node", "remove", f.nodes[12].Name)
	f.waitForRecords(fragment.Count, f.nodes[:12]...)
	require.NoError(t, f.KillNodes(f.nodes[2:5]))
	f.requireFiles()
}

func TestCloneOfCodedFilesMakesNoCopyAndDisablingRestoresThree(t *testing.T) {
	f := startCodedFixture(t, 12, nil)
	putBytes := sumMetric(t, "vulcan_storage_put_bytes_total", f.nodes...)
	f.RequireCommand("snapshot", "create", "/", "s")
	treeBytes := sumMetric(t, "vulcan_storage_put_bytes_total", f.nodes...) - putBytes
	f.RequireCommand("snapshot", "restore", "/", "s", "--to", "/copy")
	require.Equal(t, putBytes+treeBytes, sumMetric(t, "vulcan_storage_put_bytes_total", f.nodes...))
	f.RequireCommand("snapshot", "delete", "/", "s")
	require.NoError(t, f.client.RemoveAll(t.Context(), getFilePath(f.files[0])))
	require.NoError(t, f.client.RemoveAll(t.Context(), "/copy"))
	f.files = f.files[1:]
	f.RequireCommand("gc", "run", "--retention", "0s")
	f.waitForRecords(fragment.Count, f.nodes...)
	f.setCoding(false)
	f.waitForRecords(placement.CopyCount, f.nodes...)
}

func TestCloneOfCodedFilesMakesNoCopyWithoutOneNode(t *testing.T) {
	f := startCodedFixture(t, 12, nil)
	require.NoError(t, f.KillNodes(f.nodes[:1]))
	putBytes := sumMetric(t, "vulcan_storage_put_bytes_total", f.nodes[1:]...)
	for index, file := range f.files {
		f.RequireCommand("clone", getFilePath(file), fmt.Sprint("/copy", index))
	}
	require.Equal(t, putBytes, sumMetric(t, "vulcan_storage_put_bytes_total", f.nodes[1:]...))
	f.StartStoppedNodes()
	f.waitForRecords(fragment.Count, f.nodes...)
}

func TestScrubReplacesCorruptFragment(t *testing.T) {
	f := startCodedFixture(t, 12, func(file *config.File) { file.Storage.ScrubPeriod.Duration = 4 * time.Second })
	hash := f.files[0].Hash
	owner := clientcore.Get(f.client).Control.GetMap().GetStripe(placement.GetGroup(hash))[9]
	for _, node := range f.nodes {
		if node.Name == owner.Name {
			builtCount := sumMetric(t, "vulcan_storage_coding_built_fragments_total", node)
			// The pattern is the index and the hash, in the prefix.
			storagetest.FlipBit(t, vfs.Default, f.GetDataDirectory(node), append([]byte{9, 0, 0, 0}, hash[:]...), 5000)
			require.EventuallyWithT(t, func(attempt *assert.CollectT) {
				require.Equal(attempt, builtCount+1,
					sumMetric(attempt, "vulcan_storage_coding_built_fragments_total", node))
			}, waitTimeout, pollInterval)
		}
	}
	require.EqualValues(t, 1, sumMetric(t, "vulcan_storage_corrupt_blocks_total", f.nodes...))
	f.waitForRecords(fragment.Count, f.nodes...)
}
