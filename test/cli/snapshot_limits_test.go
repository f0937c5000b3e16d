package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotMountObeysTheCapOnBytes(t *testing.T) {
	f := startOwnerFixture(t)
	f.member.requireSuccess(t, `head -c 2M /dev/urandom > run/small; head -c 64M /dev/zero > run/large`)
	f.RequireCommand("snapshot", "create", "/run", "old")
	f.RequireCommand("limit", "set", "--user", "2001", "--bytes", "256KiB")
	prefix := f.mountSnapshots(t)
	startTime := time.Now()
	f.member.requireSuccess(t, prefix+`dd if=$series/old/small of=/dev/null bs=64K iflag=direct`)
	require.Greater(t, time.Since(startTime), 5*time.Second)
	// At the cap this read would take 256 s. It counts towards root, who has the file open.
	f.root.requireSuccess(t, prefix+`exec 3< $series/old/large
		timeout 100 setpriv --reuid 2001 --regid 100 --clear-groups cat $series/old/large > /dev/null`)
}

func TestSnapshotMountHidesTheTopOfAPrivateSnapshot(t *testing.T) {
	f := startOwnerFixture(t)
	f.member.requireSuccess(t, `python3 -c 'import os; os.setxattr("run", "user.sample", b"1")'
		setfacl -m u:2003:r run`)
	f.RequireCommand("snapshot", "create", "/run", "own")
	prefix := f.mountSnapshots(t) + `run_python() { python3 -c "import os; path = '$series/own'; print($1)"; }; `
	listNames, readACL := `run_python 'os.listxattr(path)'`, `run_python 'os.getxattr(path, "system.posix_acl_access")'`
	const readCachedOwner = `stat --cached=always -c %u $series/own`
	f.outsider.requireFailure(t, prefix+readCachedOwner, "Permission denied")
	// fstatat accepts AT_STATX_DONT_SYNC too.
	const callFstatat = `run_python '__import__("ctypes").CDLL(None).fstatat(-100, path.encode(), bytes(256), 0x4000)'`
	require.Equal(t, "-1\n", f.outsider.requireSuccess(t, prefix+callFstatat))
	f.outsider.requireFailure(t, prefix+listNames, "Permission denied")
	f.outsider.requireFailure(t, prefix+readACL, "Permission denied")
	require.Contains(t, f.member.requireSuccess(t, prefix+listNames), "user.sample")
	f.member.requireSuccess(t, prefix+readACL)

	for _, script := range []string{readCachedOwner, `run_python 'os.open(path, os.O_PATH)'`} {
		f.member.requireSuccess(t, prefix+script)
		// The working directory keeps the name in the kernel.
		f.root.requireSuccess(t, prefix+`cd $series/own; export series; export -f run_python
			read -r script <<'END'
`+script+`
END
			output=$(setpriv --reuid 2002 --regid 101 --clear-groups bash -c "$script" 2>&1) && exit 1
			grep "Cannot allocate memory" <<< "$output"
			test "$(readlink /proc/self/cwd)" = $series/own`)
	}
	require.Equal(t, "0\n", f.member.requireSuccess(t, prefix+callFstatat))
	require.Equal(t, "2001\n", f.member.requireSuccess(t, prefix+readCachedOwner))
}

func TestConsecutiveRestoresStayWithinTheQuota(t *testing.T) {
	f := startOwnerFixture(t)
	f.member.requireSuccess(t, `for index in 1 2 3 4; do head -c 4M /dev/urandom > run/$index; done; mkdir project`)
	f.RequireCommand("quota", "set", "/project", "--bytes", "20MiB")
	f.RequireCommand("snapshot", "create", "/run", "old")
	require.Equal(t, "copy0\n", f.member.requireSuccess(t, `
		vulcan snapshot restore run old --to project/copy0 > /dev/null
		for index in $(seq 8); do
			(vulcan snapshot restore run old --to project/copy$index 2>&1 || true) | grep -qi quota
		done; ls project`))
}
