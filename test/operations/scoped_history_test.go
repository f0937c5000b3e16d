package operations

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScopedMountHasHistoryAndQuotas(t *testing.T) {
	f, _ := startAuditedFixture(t)
	project := f.Mounts[0] + "/data/project"
	require.NoError(t, errors.Join(exec.Command("install", f.Executable, f.Directory).Run(),
		os.MkdirAll(project+"/run", 0o755), os.Mkdir(f.Mounts[0]+"/data/other", 0o755), os.Chmod(project, 0o777)))
	f.RequireCommand("quota", "set", "/data/project", "--files", "777")
	f.RequireCommand("quota", "set", "/data/other", "--files", "888")
	f.remountWithScope("analysis", "--project", "/data/project")
	require.NoError(t, errors.Join(os.WriteFile(project+"/run/samples", []byte("reads"), 0o644),
		os.RemoveAll(project+"/run")))

	command := exec.CommandContext(t.Context(), "bash", "-ec", `cd "$0"; vulcan history run/samples
		summary=$(vulcan restore run); vulcan restore run --at "${summary##* }" --to copy
		cat {run,copy}/samples; vulcan quota list`, project)
	command.Env = []string{"PATH=" + f.Directory + ":/usr/bin:/bin"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 2001, Gid: 100}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, "readsreadsBYTES.*\n.* 777 +[0-9]+ B +0 B +"+project+"\n$", string(output))
}
