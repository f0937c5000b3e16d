package operations

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tree is a chain, so the walk is slow. The second command waits 30 s for the suspended one.
func TestSuspendedQuotaSetTakesNoInodeOfALaterProject(t *testing.T) {
	const depth = 500
	f := startSmallFixture(t)
	files, path := f.Connect(t), "/outer/inner"
	for range depth {
		path += "/d"
	}
	require.NoError(t, files.MkdirAll(t.Context(), path, 0o755))
	arguments := []string{"quota", "set", "/outer", "--bytes", "1GiB", "--config", f.GetAdminConfigPath()}
	outer := exec.CommandContext(t.Context(), f.Executable, arguments...)
	require.NoError(t, outer.Start())
	require.Eventually(t, func() bool {
		quotas, err := files.ListQuotas(t.Context())
		return err == nil && len(quotas) > 0 && quotas[0].Usage.Files > 3
	}, time.Minute, time.Millisecond)
	require.NoError(t, outer.Process.Signal(syscall.SIGSTOP))
	f.RequireCommand("quota", "set", "/outer/inner", "--bytes", "1GiB")
	require.NoError(t, outer.Process.Signal(syscall.SIGCONT))
	if outer.Wait() != nil {
		f.RequireCommand(arguments...)
	}
	require.Regexp(t, fmt.Sprintf(` %d +none +0 B +0 B +/outer/inner\n`, 1+depth), f.RequireCommand("quota", "list"))
}
