package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// variedTreeScript fills the directory run with every kind of entry, and with lists that need several blocks.
const variedTreeScript = `cd run; mkdir empty large private; echo secret > private/file; chmod 700 private
	echo odd > $'new\nline\xff'; echo text > text; ln text link; ln -s text symlink; cp /bin/echo program
	head -c 9000000 /dev/urandom > random; echo acl > acl; setfacl -m u:2002:- acl
	(cd large; seq 3000 | xargs -P 8 -n 100 touch)
	python3 -c '
import os
with open("sparse", "wb") as file:
    for index in range(1100):
        file.seek(index * 200000)
        file.write(b"%d" % index)
for index in range(5):
    os.setxattr("text", "user.%d" % index, b"x" * 60000)
'; cd ..
`

// compareTreesScript defines compare_trees, which fails unless two trees have the same contents and attributes.
const compareTreesScript = `describe_tree() (cd "$1"; find . -printf '%p %M %u %g %T@ %l\n' | sort
		getfacl acl; python3 -c 'import os; print([os.getxattr("text", name) for name in os.listxattr("text")])')
	compare_trees() { diff -r --no-dereference "$1" "$2"; cmp <(describe_tree "$1") <(describe_tree "$2"); }
`

func startOwnerFixture(t *testing.T) selfServiceFixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	require.NoError(t, exec.Command("install", cluster.Executable, cluster.Directory).Run())
	f := selfServiceFixture{
		Cluster:  cluster,
		root:     userShell{cluster: cluster},
		member:   userShell{cluster, syscall.Credential{Uid: 2001, Gid: 100}},
		outsider: userShell{cluster, syscall.Credential{Uid: 2002, Gid: 101, Groups: []uint32{3000}}},
	}
	f.root.requireSuccess(t, `chmod 1777 .; install -d -o 2001 -g 100 run`)
	return f
}

// mountSnapshots returns a script that sets $series to the series of the directory run.
func (f selfServiceFixture) mountSnapshots(t *testing.T) string {
	mountPoint := filepath.Join(f.Directory, "snapshots")
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	command := exec.Command(f.Executable, "snapshot", "mount", mountPoint, "--config", f.GetAdminConfigPath())
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	})
	require.Eventually(t, func() bool {
		isMounted, _ := mountinfo.Mounted(mountPoint)
		return isMounted
	}, time.Minute, 10*time.Millisecond)
	return "series=" + mountPoint + "/$(stat -c %i run); "
}

func TestSnapshotContentsForOwner(t *testing.T) {
	f := startOwnerFixture(t)
	f.member.requireSuccess(t, variedTreeScript)
	f.RequireCommand("snapshot", "create", "/run", "old")
	prefix := compareTreesScript + f.mountSnapshots(t)
	f.member.requireSuccess(t, prefix+`compare_trees run $series/old; $series/old/program
		vulcan snapshot restore run old --to copy; compare_trees run copy`)
	f.root.requireFailure(t, prefix+`touch $series/old/text`, "Read-only")
	f.member.requireFailure(t, `vulcan snapshot restore run old --to copy`, "exists")

	f.member.requireSuccess(t, `cd run; rm large/1500; echo more >> random; mkdir added; touch added/file`)
	f.RequireCommand("snapshot", "create", "/run", "new")
	require.Equal(t, "added     added\nadded     added/file\nremoved   large/1500\nmodified  random\n",
		f.member.requireSuccess(t, `vulcan snapshot diff run old new`))
	require.Contains(t, f.RunCommand("snapshot", "create", "/run", "new").Stderr, "exists")
	require.Contains(t, f.RunCommand("snapshot", "create", "/run", "a/b").Stderr, "snapshot name")
	require.Contains(t, f.RunCommand("snapshot", "create", "/run/text", "s").Stderr, "not a directory")
}

func TestSnapshotAccessFollowsLiveDirectory(t *testing.T) {
	f := startOwnerFixture(t)
	f.member.requireSuccess(t, `cd run; echo a | tee public private acl; chmod 600 private; setfacl -m u:2002:- acl`)
	f.RequireCommand("snapshot", "create", "/run", "own")
	f.RequireCommand("snapshot", "create", "/run", "shared", "--shared")
	prefix := f.mountSnapshots(t)
	f.member.requireSuccess(t, prefix+`cat $series/{own,shared}/{public,private,acl}`)
	f.outsider.requireSuccess(t, prefix+`cat $series/shared/public; test "$(ls $series)" = shared`)
	for _, path := range []string{"own/public", "shared/private", "shared/acl"} {
		f.outsider.requireFailure(t, prefix+`cat $series/`+path, "Permission denied")
	}
	f.outsider.requireFailure(t, `vulcan snapshot restore run own --to copy`, "no snapshot")
	f.outsider.requireFailure(t, `vulcan snapshot restore run shared --to copy`, "permission denied")
	require.Equal(t, "run\n", f.root.requireSuccess(t, `ls -A`))
	f.root.requireSuccess(t, prefix+`cd $series/own
		if setpriv --reuid 2002 --regid 101 --clear-groups cat $series/own/public; then exit 1; fi
		test "$(readlink /proc/self/cwd)" = $series/own`)

	f.root.requireSuccess(t, `chmod 750 run`)
	f.outsider.requireFailure(t, prefix+`cat $series/shared/public`, "Permission denied")
	f.root.requireSuccess(t, `chgrp 3000 run`)
	f.outsider.requireSuccess(t, prefix+`cat $series/shared/public`)
	f.root.requireSuccess(t, `chown 2003 run; chmod 755 run`)
	f.member.requireFailure(t, prefix+`cat $series/own/public`, "Permission denied")
}

func TestSnapshotScheduleRetainsNewest(t *testing.T) {
	f := startOwnerFixture(t)
	files := f.Connect(t)
	f.RequireCommand("snapshot", "create", "/run", "manual")
	f.RequireCommand("snapshot", "schedule", "/run", "--every", "100000h", "--keep", "1")
	require.Contains(t, f.RequireCommand("snapshot", "run"), "created: 1, deleted: 0")
	require.Contains(t, f.RequireCommand("snapshot", "run"), "created: 0, deleted: 0")
	before, err := files.ListSnapshots(t.Context(), "/run")
	require.NoError(t, err)
	f.RequireCommand("snapshot", "schedule", "/run", "--every", "1s", "--keep", "1")
	require.Contains(t, f.RequireCommand("snapshot", "run"), "created: 1, deleted: 1")
	require.Contains(t, f.RequireCommand("snapshot", "series"), "every 1s, keep 1")
	f.RequireCommand("snapshot", "schedule", "/run", "--remove")
	require.Contains(t, f.RequireCommand("snapshot", "run"), "created: 0, deleted: 0")
	after, err := files.ListSnapshots(t.Context(), "/run")
	require.NoError(t, err)
	require.Len(t, after, 2)
	require.Equal(t, "manual", after[0].Name)
	require.True(t, after[1].Time.After(before[1].Time))
}

func TestSnapshotsPinAtMostTwiceTheQuota(t *testing.T) {
	f := startOwnerFixture(t)
	f.RequireCommand("quota", "set", "/run", "--bytes", "10MiB")
	for _, name := range []string{"first", "second"} {
		f.member.requireSuccess(t, `head -c 8M /dev/urandom > run/file`)
		f.RequireCommand("snapshot", "create", "/run", name)
	}
	require.Contains(t, f.RequireCommand("status"), "Snapshots: 2, which pin 16 MiB")
	require.Contains(t, f.member.requireSuccess(t, `vulcan quota list`), "16 MiB")
	f.member.requireSuccess(t, `head -c 8M /dev/urandom > run/file`)
	require.Contains(t, f.RunCommand("snapshot", "create", "/run", "third").Stderr, "may pin 20 MiB")
	f.RequireCommand("snapshot", "delete", "/run", "first")
	f.RequireCommand("snapshot", "create", "/run", "third")
}

func TestOwnerManagesSnapshotsWithoutCredentials(t *testing.T) {
	f := startOwnerFixture(t)
	f.member.requireSuccess(t, `mkdir run/data; cd run/data; echo text > file; vulcan snapshot create . s --shared`)
	require.Contains(t, f.RequireCommand("snapshot", "series"), " /run/data\n")
	require.Regexp(t, `"snapshots":\{"count":"1",`, f.RequireCommand("status", "--json"))
	f.outsider.requireFailure(t, `vulcan snapshot create run/data other`, "belongs to user 2001")
	f.outsider.requireFailure(t, `vulcan snapshot delete run/data s`, "belongs to user 2001")
	f.member.requireSuccess(t, `rm run/data/file; vulcan snapshot restore run/data s --to copy; grep text copy/file
		vulcan snapshot delete run/data s`)
	require.Equal(t, "[]\n", f.member.requireSuccess(t, `vulcan snapshot list run/data --json`))

	f.RequireCommand("snapshot", "schedule", "/run", "--every", "24h", "--keep", "1")
	f.RequireCommand("snapshot", "run")
	f.member.requireFailure(t, `vulcan snapshot delete run $(vulcan snapshot list run | grep -o 'auto-[^ ]*')`,
		"only an administrator")
}
