package cli

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/bench"
)

func TestSealedBenchmarksPassAndRemoveTheirFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 2})
	for _, workload := range []string{"wave", "single-caller"} {
		report, err := bench.Run(t.Context(), workload,
			bench.Options{Mounts: cluster.Mounts, Scale: 0.01, IsSealed: true})
		require.NoError(t, err)
		require.NoError(t, report.Err())
		require.Equal(t, "sealed-"+workload, report.Workload)
	}
	entries, err := os.ReadDir(cluster.Mounts[0])
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestOwnerSealsWithoutCredentials(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	require.NoError(t, exec.Command("install", cluster.Executable, cluster.Directory).Run())
	root := userShell{cluster: cluster}
	owner := userShell{cluster, syscall.Credential{Uid: 2001, Gid: 100}}
	colleague := userShell{cluster, syscall.Credential{Uid: 2002, Gid: 100}}
	root.requireSuccess(t, `mkdir -m 1777 scratch`)
	owner.requireSuccess(t, `mkdir -m 777 scratch/run scratch/run/closed; echo x > scratch/run/closed/file
		chmod 0 scratch/run/closed`)
	colleague.requireSuccess(t, `touch scratch/run/note`)
	colleague.requireFailure(t, `vulcan seal scratch/run`, "belongs to user 2001")
	owner.requireFailure(t, `vulcan seal scratch/run`, "scratch/run/note: it belongs to user 2002")

	root.requireSuccess(t, `vulcan seal scratch/run`)
	owner.requireFailure(t, `vulcan unseal scratch/run`, "user 0 has sealed it")
	root.requireSuccess(t, `vulcan unseal scratch/run; rm scratch/run/note`)

	require.Equal(t, "sealed 1 file and 2 directories (2 B)\n", owner.requireSuccess(t, `vulcan seal scratch/run`))
	root.requireFailure(t, `rm scratch/run/closed/file`, "Operation not permitted")
	colleague.requireFailure(t, `vulcan unseal scratch/run`, "user 2001 has sealed it")
	owner.requireSuccess(t, `vulcan unseal scratch/run`)
	root.requireSuccess(t, `rm -r scratch/run`)
	owner.requireFailure(t, `touch scratch/file; vulcan seal scratch/file`, "not a directory")
	root.requireFailure(t, `vulcan seal .`, "cannot be sealed")
}
