package cli

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// createTreeScript fills the working directory with every kind of entry and attribute.
const createTreeScript = `
mkdir -p plain/deep locked shared empty; mkdir -m 1777 sticky
for index in {1..60}; do echo "read $index" > plain/deep/$index; ln plain/deep/$index shared/link$index; done
head -c 9000000 /dev/urandom > large; : > nothing; echo x > $'odd\xff\nname'; echo y > locked/file
truncate -s 100M sparse; echo middle | dd of=sparse bs=4096 seek=7000 conv=notrunc status=none
mkfifo fifo; ln fifo fifo-link; mknod device c 259 300; ln -s absent/target dangling; ln -s plain directory-link
chown -hR 2001:3000 plain dangling large; chown 2002:100 shared locked/file; chmod 6755 large; chmod 2775 shared
setfacl -m u:2002:r,g:3000:rw nothing; setfacl -d -m g:3000:rwx shared; chmod 400 locked/file; chmod 500 locked
python3 -c '
import os
for path in "large", "plain", "locked/file": os.setxattr(path, "user.sample", b"\0" + path.encode())
for path in "large", "plain", "dangling": os.setxattr(path, "trusted.lov", b"layout", follow_symlinks=False)'
find . -exec touch -h -m -d '2020-02-03 04:05:06.123456789' {} + -exec touch -h -a -d '2021-01-01' {} +`

type migrationFixture struct {
	*testcluster.Cluster
	root, member userShell
}

// runScript runs script as root in a new local directory that has the tree source, and returns its output. The
// script has the empty directory $remote of the cluster at $mounted. compare prints how two trees differ.
func (f migrationFixture) runScript(t *testing.T, script string) string {
	t.Helper()
	remote := "/" + strings.ReplaceAll(t.Name(), "/", "-")
	return f.root.requireSuccess(t, fmt.Sprintf(`set -o pipefail; export VULCAN_CONFIG=%q
		remote=%q; mounted=$PWD$remote
		compare() { rsync -aHAX --dry-run --itemize-changes --checksum --delete --modify-window=-1 "$1/" "$2/"; }
		mkdir $mounted; cd %q; mkdir source; (cd source; %s)
		%s`, f.GetAdminConfigPath(), remote, t.TempDir(), createTreeScript, script))
}

func TestMigration(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	require.NoError(t, exec.Command("install", cluster.Executable, cluster.Directory).Run())
	f := migrationFixture{
		cluster, userShell{cluster: cluster},
		userShell{cluster, syscall.Credential{Uid: 2001, Gid: 100, Groups: []uint32{3000}}},
	}
	t.Run("RoundTrip", f.testRoundTrip)
	t.Run("Update", f.testUpdate)
	t.Run("Verify", f.testVerify)
	t.Run("Workers", f.testWorkers)
	t.Run("Failures", f.testFailures)
	t.Run("Refusals", f.testRefusals)
	t.Run("OtherUser", f.testOtherUser)
	t.Run("LinkCountChangesBetweenWorkers", f.testLinkCountChangesBetweenWorkers)
	t.Run("SeparatedLinks", f.testSeparatedLinks)
	t.Run("ReusedInodeNumber", f.testReusedInodeNumber)
	t.Run("ConcurrentGets", f.testConcurrentGets)
	t.Run("Leftovers", f.testLeftovers)
	t.Run("ProtectedDestinations", f.testProtectedDestinations)
	t.Run("WorkersInReadOnlyDirectories", f.testWorkersInReadOnlyDirectories)
	t.Run("EqualInodeNumberOfAnotherCluster", f.testEqualInodeNumberOfAnotherCluster)
	t.Run("ChangingSource", f.testChangingSource)
	t.Run("RootRsync", f.testRootRsync)
	t.Run("RemovalWithoutCredentials", f.testRemovalWithoutCredentials)
}

func (f migrationFixture) testRoundTrip(t *testing.T) {
	require.Equal(t, "copied 130 files and 7 directories (8.6 MiB); 0 unchanged\n"+
		"copied 130 files and 7 directories (8.6 MiB); 0 unchanged\n"+strings.Repeat("2021-01-01 8\n", 3),
		f.runScript(t, `setfacl -d -m u:2005:rwx . $mounted
		vulcan put --archive --verify source $remote; vulcan get --archive --verify $remote/source back
		for tree in source $mounted/source back; do
			echo $(stat -c %x $tree/large | cut -c -10) $(stat -c %b $tree/sparse)
		done
		compare source $mounted/source; compare source back`))
}

func (f migrationFixture) testUpdate(t *testing.T) {
	require.Equal(t, strings.Repeat("copied 0 files and 7 directories (0 B); 130 unchanged\n", 2)+
		strings.Repeat("copied 4 files and 7 directories (14 B); 127 unchanged\n", 2),
		f.runScript(t, `update() { vulcan put --update source/. $remote; vulcan get --update $remote/. back; }
		update >/dev/null; update
		cd source; echo longer >> plain/deep/1; chmod 600 large; setfacl -b nothing; chown 5 fifo; echo -n > new
		rm dangling; ln -s other dangling; cd ..; update
		cd source; rm shared/link2; cp -a plain/deep/2 shared/link2; ln large added; cd ..; update >/dev/null
		for tree in $mounted back; do test ! $tree/plain/deep/2 -ef $tree/shared/link2; done
		compare source $mounted; compare source back`))
}

func (f migrationFixture) testVerify(t *testing.T) {
	require.Equal(t, "0\n2\n", f.runScript(t, `vulcan put -a source/. $remote >/dev/null
		for name in large sparse; do
			printf wrong | dd of=$mounted/$name bs=1 seek=8000000 conv=notrunc status=none
			touch -r source/$name $mounted/$name
		done
		count_copies() { vulcan put --json "$@" source/. $remote | sed -E 's/.*"file_count":([0-9]+).*/\1/'; }
		count_copies --update; count_copies --update --verify; compare source $mounted`))
}

func (f migrationFixture) testWorkers(t *testing.T) {
	output := f.runScript(t, `run_workers() {
			for index in 0 1 2; do vulcan "$@" --worker-count 3 --worker-index $index & workers[index]=$!; done
			for worker in ${workers[@]}; do wait $worker; done
		}
		run_workers put source/. $remote/new; run_workers get $remote/new/. back
		compare source $mounted/new; compare source back`)
	totalCount := 0
	for line := range strings.Lines(output) {
		var fileCount int
		_, err := fmt.Sscanf(line, "copied %d files", &fileCount)
		require.NoError(t, err, output)
		require.Less(t, fileCount, 100)
		totalCount += fileCount
	}
	require.Equal(t, 2*130, totalCount)
}

func (f migrationFixture) testFailures(t *testing.T) {
	require.Equal(t, `vulcan: source/large: is a directory
vulcan: source/nothing: the copy lacks the extended attribute "security.other": operation not supported
vulcan: source/plain: the destination has another type: not a directory
vulcan: the copy is incomplete: 3 failures
`, f.runScript(t, `mkdir -p $mounted/large outside; ln -s $PWD/outside $mounted/plain
		python3 -c 'import os; os.setxattr("source/nothing", "security.other", b"")'
		if vulcan put -a source/. $remote >/dev/null 2>errors; then exit 1; fi; sort errors
		cmp source/shared/link7 $mounted/shared/link7; test -f $mounted/nothing
		ls outside; find $mounted -name ".vulcan*"`))
}

func (f migrationFixture) testRefusals(t *testing.T) {
	output := f.runScript(t, `refuse() { if vulcan "$@"; then return 1; fi; }
		vulcan put -a source $remote/copy >/dev/null
		refuse put --update source $remote/copy; test ! -e $mounted/copy/source
		refuse put --worker-count 2 --worker-index 1 source $remote/absent
		refuse put --worker-count 2 --worker-index 2 source $remote
		refuse put -a $mounted/copy/. $remote/copy/plain/inner
		refuse get -a $remote/copy/. $mounted/copy
		refuse put -a source/plain $mounted/copy/plain $remote
		refuse put -a - $remote/stream </dev/null`)
	for _, expected := range []string{
		"may be an earlier copy", "the first worker would create", "--worker-index is 2", "could both have",
		"copy/plain/inner: the directory would be copied into itself",
		"copy/.: the directory would be copied into itself",
		"cannot save a stream",
	} {
		require.Contains(t, output, expected)
	}
}

func (f migrationFixture) testOtherUser(t *testing.T) {
	require.Equal(t, strings.Repeat("2001 100 500\n2001 3000 6755\n2001 100 754\n", 2)+"group::r--\ngroup:4000:r-x\n",
		f.runScript(t, `mkdir -m 777 tree; cp -a source/{locked,large} tree; chown -R 2001 tree/locked
		install -m 4754 -o 2002 -g 4000 /dev/null tree/foreign; chmod 777 . .. $mounted
		cp $(dirname $VULCAN_CONFIG)/{admin.toml,admin.pem,authority.pem} .; chown 2001 admin.* authority.pem
		as_member() { setpriv --reuid 2001 --regid 100 --groups 3000 vulcan --config admin.toml "$@" >/dev/null; }
		for run in 1 2; do as_member put --verify tree/. $remote/tree; as_member get --verify $remote/tree/. back; done
		stat -c '%u %g %a' {$mounted/tree,back}/{locked,large,foreign}; getfacl -cn back/foreign | grep ^group`))
}

func (f migrationFixture) testRootRsync(t *testing.T) {
	require.Empty(t, f.runScript(t, `rsync -aHAX source/ $mounted/; compare source $mounted`))
	const listScript = `python3 -c 'import os; print(sorted(os.listxattr("TestMigration-RootRsync/large")))'`
	const setScript = `python3 -c 'import os; os.setxattr("TestMigration-RootRsync/large", "lustre.lov", b"")'`
	f.member.requireFailure(t, setScript, "Operation not permitted")
	f.root.requireSuccess(t, setScript)
	require.Equal(t, "['lustre.lov', 'trusted.lov', 'user.sample']\n", f.root.requireSuccess(t, listScript))
	require.Equal(t, "['user.sample']\n", f.member.requireSuccess(t, listScript))
}

func (f migrationFixture) testRemovalWithoutCredentials(t *testing.T) {
	f.root.requireSuccess(t, `mkdir -m 1777 scratch; mkdir scratch/other; touch scratch/other/file`)
	require.Equal(t, "kept\nother\n", f.member.requireSuccess(t, `cd scratch; mkdir -p run/{a,b} kept
		touch run/{a,b}/{1,2}
		ln -s kept link; vulcan rm -r link/ 2>/dev/null && exit 1; (cd kept; ! vulcan rm -r . 2>/dev/null)
		vulcan rm link; vulcan rm -r run/; ls`))
	f.member.requireFailure(t, `vulcan rm -r scratch/other`, "permission denied")
}
