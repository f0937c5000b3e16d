package operations

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func startRackFixture(t *testing.T, rackCount int) fixture {
	t.Parallel()
	options := testcluster.Options{MetaCount: 1, StorageCount: 12, Configure: localcluster.AssignRacks(rackCount)}
	return fixture{testcluster.Start(t, options), t}
}

func TestCodingCommands(t *testing.T) {
	f := startRackFixture(t, 4)
	files, contents := f.Connect(t), make([]byte, 3*block.MaxSize)
	rand.Read(contents)
	require.NoError(t, files.WriteFile(t.Context(), "/cold", contents, 0o644))
	inspectFirstBlock := func() client.Extent {
		layout, err := files.Inspect(t.Context(), "/cold")
		require.NoError(t, err)
		return layout.Extents[0]
	}
	require.Contains(t, f.RequireCommand("coding", "status"), "disabled")
	require.Contains(t, f.RunCommand("coding", "enable").Stderr, "--accept-one-domain")
	f.RequireCommand("coding", "enable", "--accept-one-domain", "--after", "1h")
	require.Contains(t, f.RunCommand("node", "drain", "storage0").Stderr, "needs 12 active storage nodes, and has 11")

	f.RequireCommand("coding", "enable", "--accept-one-domain", "--after", "0s")
	require.Contains(t, f.RequireCommand("coding", "status", "--wait", "1m"), "Coded:     12 MiB, in 17 MiB")
	require.Empty(t, inspectFirstBlock().Replicas)
	require.Len(t, inspectFirstBlock().Fragments, fragment.Count)
	require.Contains(t, f.RequireCommand("info", "/cold"), "#10")
	require.Contains(t, f.RequireCommand("status", "--wait", "1m"), " 12 MiB used")
	f.RequireCommand("fsck")

	// The nodes stay in the map, because the test ends before the default timeouts.
	for index, lost := range inspectFirstBlock().Fragments[:fragment.ParityCount+1] {
		require.NoError(t, f.KillNodes(f.getNode(lost.Node)))
		if index >= fragment.ParityCount-1 {
			output := f.RunCommand("fsck", "--json").Stdout
			require.Contains(t, output, fmt.Sprintf("of %d fragments", fragment.Count))
			require.Equal(t, index == fragment.ParityCount, strings.Contains(output, `"kind":"lost"`), output)
		}
	}
	f.StartStoppedNodes()
	f.RequireCommand("status", "--wait", "1m")
	f.RequireCommand("coding", "disable")
	require.Contains(t, f.RequireCommand("coding", "status", "--wait", "1m"), "Coded:     0 B")
	require.Len(t, inspectFirstBlock().Replicas, 3)
	require.Equal(t, string(contents), f.RequireCommand("cat", "/cold"))
}

func TestCodingStatusDoesNotWaitForAutomaticCycle(t *testing.T) {
	t.Parallel()
	assignRack := localcluster.AssignRacks(12)
	f := fixture{testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 12, Configure: func(node localcluster.Node, file *config.File) {
			assignRack(node, file)
			file.Meta.GCInterval.Duration = time.Hour
		},
	}), t}
	f.RequireCommand("coding", "enable", "--after", "24h")
	f.RequireCommand("gc", "run")
	f.RequireCommand("coding", "status", "--wait", "1m")
}

func TestEraseRemovesFragments(t *testing.T) {
	base := startRackFixture(t, 12)
	f := newErasureFixture(mirrorFixture{fixture: base, files: base.Connect(t)})
	f.writeRevision(f.erasedPath, 2<<20)
	f.RequireCommand("coding", "enable", "--after", "0s")
	require.Contains(t, f.RequireCommand("coding", "status", "--wait", "1m"), "Coded:     2.0 MiB")
	require.GreaterOrEqual(t, len(f.findCanaries()), fragment.DataCount)
	f.runErase(0, f.erasedPath, "--receipt", f.receiptPath)
	require.Empty(t, f.findCanaries())
}
