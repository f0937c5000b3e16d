package cli

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestHistoryFollowsMovesInsideBindMount(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	require.NoError(t, exec.Command("install", cluster.Executable, cluster.Directory).Run())
	root, owner := userShell{cluster: cluster}, userShell{cluster, syscall.Credential{Uid: 2001, Gid: 100}}
	root.requireSuccess(t, `install -d -o 2001 project`)
	owner.requireSuccess(t, `cd project; mkdir -p a/run b
		for text in first second; do echo $text >a/file; echo $text >a/run/file; done
		mv a/file a/run b`)
	prefix := fmt.Sprintf("cd %q; vulcan ", selfServiceFixture{Cluster: cluster}.bindDirectory(t, "project"))
	for _, user := range []userShell{root, owner} {
		for _, name := range []string{"b/file", "b/run/file"} {
			require.Contains(t, user.requireSuccess(t, prefix+"history "+name), "overwritten")
		}
	}
}
