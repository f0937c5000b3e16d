package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// userShell runs scripts in the first mount as one user, without a configuration.
type userShell struct {
	cluster    *testcluster.Cluster
	credential syscall.Credential
}

func (s userShell) runScript(t *testing.T, script string) (string, error) {
	command := exec.CommandContext(t.Context(), "bash", "-ec", `cd "$0"; `+script, s.cluster.Mounts[0])
	command.Env = []string{"PATH=" + s.cluster.Directory + ":/usr/bin:/bin"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &s.credential}
	output, err := command.CombinedOutput()
	return string(output), err
}

func (s userShell) requireSuccess(t *testing.T, script string) string {
	t.Helper()
	output, err := s.runScript(t, script)
	require.NoError(t, err, output)
	return output
}

func (s userShell) requireFailure(t *testing.T, script, expectedMessage string) {
	t.Helper()
	output, err := s.runScript(t, script)
	require.Error(t, err, output)
	require.Contains(t, output, expectedMessage)
}

type selfServiceFixture struct {
	*testcluster.Cluster
	// member has the supplementary group 3000, and outsider does not.
	root, member, outsider userShell
}

func TestSelfService(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 3, MountCount: 2,
		Configure: func(node localcluster.Node, file *config.File) { file.Mount.RootSquash = node.Name == "mount1" },
	})
	require.NoError(t, exec.Command("install", cluster.Executable, cluster.Directory).Run())
	f := selfServiceFixture{
		Cluster:  cluster,
		root:     userShell{cluster: cluster},
		member:   userShell{cluster, syscall.Credential{Uid: 2001, Gid: 100, Groups: []uint32{3000}}},
		outsider: userShell{cluster, syscall.Credential{Uid: 2002, Gid: 100}},
	}
	f.root.requireSuccess(t, `mkdir -m 1777 scratch; install -d -m 750 -g 3000 cohort`)
	t.Run("RelativePaths", f.testRelativePaths)
	t.Run("LongResponse", f.testLongResponse)
	t.Run("Groups", f.testGroups)
	t.Run("PrivateHistory", f.testPrivateHistory)
	t.Run("FormerlyPrivateAncestor", f.testFormerlyPrivateAncestor)
	t.Run("Quotas", f.testQuotas)
	t.Run("MountRestrictions", f.testMountRestrictions)
}

func (f selfServiceFixture) testRelativePaths(t *testing.T) {
	f.member.requireSuccess(t, `cd scratch; mkdir -p run/sub; ln -s "$PWD/run/sub" link
		echo first >run/sub/$'f\xff'; echo second >run/sub/$'f\xff'; cat link/*`)
	require.Contains(t, f.member.requireSuccess(t, `vulcan history scratch/link/../sub/$'f\xff'`), "overwritten")
	require.Equal(t, "first\nfirst\nfirst\n", f.member.requireSuccess(t, `cd scratch
		vulcan restore link/$'f\xff' >/dev/null; cat link/*
		vulcan clone run copy >/dev/null; rm -r run; vulcan restore run/ >/dev/null; cat {run,copy}/sub/*`))
	require.Equal(t, "2001\n2001\n", f.member.requireSuccess(t, `stat -c %u scratch/{run,copy}/sub/*`))
	withUnreadableKey := config.EnvironmentVariable + "=" + f.GetAdminConfigPath()
	require.Contains(t, f.member.requireSuccess(t, withUnreadableKey+` vulcan du --json scratch/run`),
		`"logical_bytes":6`)
	f.member.requireFailure(t, `rm scratch/run/sub/*; vulcan restore scratch/run`, "--merge")
	f.member.requireFailure(t, `vulcan du ..`, "not inside a Vulcan mount")
	f.member.requireFailure(t, `vulcan clone scratch/run ../mount1/scratch/other`, "different mounts")
}

func (f selfServiceFixture) testLongResponse(t *testing.T) {
	name := strings.Repeat("n", 240)
	output := f.member.requireSuccess(t, `cd scratch; mkdir many; touch many/`+name+`{1..70}
		rm -r many; vulcan restore --dry-run many; test ! -e many`)
	require.Equal(t, 70, strings.Count(output, f.Mounts[0]+"/scratch/many/"+name))
}

func (f selfServiceFixture) testGroups(t *testing.T) {
	f.root.requireSuccess(t, `echo genome | install -m 640 -g 3000 /dev/stdin cohort/sample; rm cohort/sample`)
	require.Equal(t, "genome\n3000 640\n", f.member.requireSuccess(t, `cd scratch
		vulcan restore ../cohort/sample --to sample >/dev/null; cat sample; stat -c '%g %a' sample`))
	f.member.requireFailure(t, `vulcan restore cohort/sample`, "permission denied")
	for _, arguments := range []string{
		"history cohort/sample", "restore cohort/sample --to scratch/x", "du cohort", "clone scratch/sample scratch/x",
	} {
		f.outsider.requireFailure(t, "vulcan "+arguments, "permission denied")
	}
	f.member.requireSuccess(t, `rm scratch/sample`)
	f.outsider.requireFailure(t, `vulcan restore scratch/sample --to scratch/x`, "permission denied")
}

func (f selfServiceFixture) testPrivateHistory(t *testing.T) {
	f.member.requireSuccess(t, `cd scratch; mkdir -m 700 home; mkdir home/sub; cd home/sub
		echo secret | tee deleted >edited; echo public >edited; rm deleted; chmod 755 ..; vulcan history deleted`)
	require.NotContains(t, f.outsider.requireSuccess(t, `vulcan history scratch/home/sub/edited`), "overwritten")
	f.outsider.requireFailure(t, `vulcan history scratch/home/sub/deleted`, "no such file")
	f.outsider.requireFailure(t, `vulcan restore scratch/home/sub/deleted --to scratch/x`, "no such file")
	f.outsider.requireFailure(t, `vulcan restore scratch/home --to scratch/x`, "permission denied")
	f.outsider.requireFailure(t, `vulcan restore scratch/home/sub --to scratch/x`, "permission denied")
}

func (f selfServiceFixture) testFormerlyPrivateAncestor(t *testing.T) {
	instant := f.member.requireSuccess(t, `cd scratch; mkdir -m 700 private; mkdir private/{moved,bound}
		echo secret | tee private/moved/file >private/bound/file; date -u +%FT%T.%NZ
		rm private/*/file; mv private/moved .; chmod 755 private`)
	f.outsider.requireFailure(t, `vulcan restore scratch/moved/file --to scratch/x`, "no such file")
	command := "vulcan restore --dry-run " + f.bindDirectory(t, "scratch/private/bound") + "/file"
	f.outsider.requireFailure(t, command, "no such file")
	f.outsider.requireFailure(t, command+" --at "+instant, "permission denied")
	f.member.requireSuccess(t, command+" --at "+instant)

	f.member.requireSuccess(t, `cd scratch; mkdir -p public/sub; echo data >public/sub/file; rm -r public`)
	f.outsider.requireSuccess(t, `cd scratch; vulcan restore public/sub/file --to public-file
		vulcan restore public/sub --to public-sub; cmp public-file public-sub/file`)
}

// bindDirectory returns a bind mount of the directory at relativePath in the first mount.
func (f selfServiceFixture) bindDirectory(t *testing.T, relativePath string) string {
	boundPath, err := os.MkdirTemp(f.Directory, "bound")
	require.NoError(t, err)
	require.NoError(t, unix.Mount(filepath.Join(f.Mounts[0], relativePath), boundPath, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(boundPath, unix.MNT_DETACH)) })
	return boundPath
}

func (f selfServiceFixture) testQuotas(t *testing.T) {
	f.root.requireSuccess(t, `mkdir -m 711 cohort/projects; mkdir cohort/projects/wheat`)
	f.RequireCommand("quota", "set", "/cohort/projects/wheat", "--files", "777")
	require.Contains(t, f.member.requireSuccess(t, `vulcan quota list`), f.Mounts[0]+"/cohort/projects/wheat\n")
	require.NotContains(t, f.outsider.requireSuccess(t, `vulcan quota list`), "777")
}

func (f selfServiceFixture) testMountRestrictions(t *testing.T) {
	f.root.requireSuccess(t, `vulcan du cohort; mkdir exported; cd exported; echo data >file
		ln -s ../cohort relative; ln -s /cohort absolute; rm relative absolute`)
	f.root.requireFailure(t, `vulcan du ../mount1/cohort`, "permission denied")

	boundPath := f.bindDirectory(t, "exported")
	prefix := fmt.Sprintf("cd %q; vulcan ", boundPath)
	f.root.requireSuccess(t, prefix+"clone file copy; cmp file copy")
	f.root.requireFailure(t, prefix+"history relative/sample", "no such file")
	f.root.requireFailure(t, prefix+"history absolute/sample", "cross-device")

	require.NoError(t, unix.Mount("", boundPath, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	f.root.requireSuccess(t, prefix+"history file")
	f.root.requireFailure(t, prefix+"clone file other", "read-only file system")
	f.root.requireFailure(t, prefix+"restore relative", "read-only file system")
}
