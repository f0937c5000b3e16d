package operations

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestCyclesWithoutGarbageDeferTheirMark(t *testing.T) {
	f := fixture{testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 3, Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.GCInterval.Duration, file.Meta.Retention = 100*time.Millisecond, &config.Duration{}
		},
	}), t}
	files := f.Connect(t)
	writeFiles(t, files, "/live", 10)
	writeFiles(t, files, "/deleted", 10)
	var creates errgroup.Group
	creates.SetLimit(256)
	for index := range 30_000 {
		creates.Go(func() error { return files.Symlink(t.Context(), "target", fmt.Sprint("/link", index)) })
	}
	require.NoError(t, creates.Wait())
	require.NoError(t, files.Close()) // A session lengthens each cycle.
	f.waitUntil("a cycle has deferred its mark", func() bool {
		metrics := testcluster.ScrapeMetrics(t, f.ListNodes(localcluster.RoleMeta)[0])
		return strings.Contains(metrics, `gc_cycles_total{result="deferred"}`)
	})

	f.RequireCommand("rm", "-r", "/deleted")
	f.waitUntil("only live blocks remain", func() bool { return f.countBlockCopies() == 3*10 })
	f.requireFiles("/live", 10)
}
