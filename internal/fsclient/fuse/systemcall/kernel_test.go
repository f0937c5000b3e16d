package systemcall

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

func TestReleasesBeforeTheExecUpdateLockAreNotInspected(t *testing.T) {
	for release, expected := range map[string]bool{
		"4.18.0-553.el8_10.x86_64": false, "5.6.19": false, "": false, "5.7.0": true,
		"5.14.0-427.el9": true, "6.1-rc1": true,
	} {
		require.Equal(t, expected, releaseHasExecUpdateLock(release), release)
	}
}

// The test runs itself as process 1 of a PID namespace that has its parent's /proc,
// where process 1 is the inner unshare, asleep in a system call.
func TestProcOfAnotherPIDNamespaceIsNotInspected(t *testing.T) {
	const childVariable = "VULCAN_TEST_HAS_FOREIGN_PROC"
	if os.Getenv(childVariable) != "" {
		require.Zero(t, Read(os.Getpid()))
		return
	}
	require.True(t, procfs.IsAvailable())
	child := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--pid", "--fork", "--mount-proc",
		"unshare", "--pid", "--fork", os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
