package cli

import (
	"fmt"
	"io/fs"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestUsage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	require.NoError(t, exec.Command("install", cluster.Executable, cluster.Directory).Run())
	root, files := userShell{cluster: cluster}, cluster.Connect(t)
	member := userShell{cluster, syscall.Credential{Uid: 2001, Gid: 100}}
	root.requireSuccess(t, `mkdir -p data/wheat/{links,old,tools,private}; mkdir -m 700 secret; cd data/wheat
		head -c 3000 /dev/zero > old/reads; ln old/reads old/link; chown 2002 old/reads
		touch -m -d '100 days ago' old/reads; touch -a -d '10 days ago' old/reads
		head -c 2000 /dev/zero > tools/bwa; truncate -s 1G sparse
		head -c 500 /dev/zero > private/key; chmod 700 private`)
	cluster.RequireCommand("quota", "set", "/data/wheat", "--bytes", "1MiB")
	cluster.RequireCommand("seal", "/data/wheat/tools")
	var creators errgroup.Group
	creators.SetLimit(64)
	for index := range 10_000 {
		creators.Go(func() error { return files.Symlink(t.Context(), "x", fmt.Sprint("/data/wheat/links/", index)) })
	}
	require.NoError(t, creators.Wait())
	getRows := func(arguments string) string {
		output := member.requireSuccess(t, "vulcan usage "+arguments+" | grep -v '^counted at\\|^0 B  *0 '")
		return strings.Join(strings.Fields(output), " ")
	}
	const withoutPrivate = "BYTES FILES DIRECTORY 2.9 KiB 2 old 2.0 KiB 2 tools 0 B 10,001 links 0 B 1 private " +
		"0 B 2 . 4.9 KiB 10,008 (total) directories that you cannot read, whose contents are missing: 1"
	require.Equal(t, withoutPrivate, getRows("data/wheat"))

	require.Contains(t, cluster.RequireCommand("usage", "scan"), "10,010  data")
	root.requireSuccess(t, `mv data/wheat data/barley; echo -n later > data/barley/old/later`)
	for arguments, expected := range map[string]string{
		"": "DIRECTORY 2.9 KiB 2 old 2.0 KiB 2 tools 500 B 2 private 0 B 10,001 links 0 B 2 . " +
			"5.4 KiB 10,009 (total)",
		"--by owner": "OWNER 2.9 KiB 1 2002 2.4 KiB 10,008 root 5.4 KiB 10,009 (total)",
		"--by age":   "AGE 2.4 KiB 10,008 0 to 1 days 2.9 KiB 1 90 to 365 days 5.4 KiB 10,009 (total)",
		"--by age --time atime": "AGE 500 B 10,006 0 to 1 days 2.9 KiB 1 7 to 30 days 5.4 KiB 10,009 (total) " +
			"BYTES FILES SEALED TREE, WHICH RECORDS NO READS 2.0 KiB 2 tools",
	} {
		require.Equal(t, "BYTES FILES "+expected, getRows("data/barley "+arguments))
	}
	require.Contains(t, getRows("data/barley/old"), "2.9 KiB 3 (total)", "a small directory is counted now")
	require.Contains(t, getRows("data"), "cannot read", "the report does not serve another user's directory")
	member.requireFailure(t, "vulcan usage secret", "permission denied")
	member.requireFailure(t, "vulcan usage data --by size", "expected directory, owner or age")

	root.requireSuccess(t, "truncate -s -1 .vulcan-usage/report")
	member.requireFailure(t, "vulcan usage data/barley", "which 'vulcan usage scan' replaces")
	cluster.RequireCommand("usage", "scan")
	require.Contains(t, getRows("data/barley"), "10,010 (total)")

	root.requireSuccess(t, "mkdir -p data/barley/{private,old}/cohort")
	cluster.RequireCommand("seal", "/data/barley/private/cohort")
	cluster.RequireCommand("seal", "/data/barley/old/cohort")
	cluster.RequireCommand("usage", "scan")
	require.Contains(t, getRows("data/barley --by age --time atime"), "2 tools 0 B 1 old/cohort 0 B 1 .")
	require.Contains(t, cluster.RequireCommand("usage", "/data/barley", "--by=age", "--time=atime"), "private/cohort")

	root.requireSuccess(t, "rm data/barley/old/{reads,link}")
	cluster.RequireCommand("gc", "run")
	quotas, err := files.ListQuotas(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3000, quotas[0].HistoryBytes)
	require.Eventually(t, func() bool {
		metrics := testcluster.ScrapeMetrics(t, cluster.ListNodes(localcluster.RoleMeta)[0])
		labels := fmt.Sprintf(`{project="%d",resource="bytes"} `, quotas[0].Inode)
		return strings.Contains(metrics, "quota_used"+labels+"2505\n") &&
			strings.Contains(metrics, "quota_limit"+labels+"1.048576e+06\n")
	}, time.Minute, 100*time.Millisecond)
}

func TestUsageScanBelowSetGroupIDRoot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	files := cluster.Connect(t)
	require.NoError(t, files.Chmod(t.Context(), "/", fs.ModeSetgid|0o775))
	require.NoError(t, files.Mkdir(t.Context(), "/data", 0o755))
	require.Contains(t, cluster.RequireCommand("usage", "scan"), "data")
}
