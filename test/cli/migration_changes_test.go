package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/migration"
)

// runWorkersScript defines run_workers, which runs a command as three concurrent workers.
const runWorkersScript = `run_workers() {
	local index workers
	for index in 0 1 2; do "$@" --worker-count 3 --worker-index $index >/dev/null & workers[index]=$!; done
	for index in 0 1 2; do wait ${workers[index]}; done
}
`

// asMemberScript defines as_member, which runs vulcan as a user other than root.
const asMemberScript = `chmod 777 . .. $mounted
cp $(dirname $VULCAN_CONFIG)/{admin.toml,admin.pem,authority.pem} .; chown 2001 admin.* authority.pem
as_member() { setpriv --reuid 2001 --regid 100 --groups 3000 vulcan --config admin.toml "$@" >/dev/null; }
`

func (f migrationFixture) testLinkCountChangesBetweenWorkers(t *testing.T) {
	require.Empty(t, f.runScript(t, `mkdir tree; touch tree/{1..100}
		run_worker() { vulcan put --update --verify --worker-count 2 --worker-index $1 tree/. $remote/$2 >/dev/null; }
		run_worker 0 linked; cp -al tree outside; run_worker 1 linked
		run_worker 0 unlinked; rm -r outside; run_worker 1 unlinked
		compare tree $mounted/linked; compare tree $mounted/unlinked`))
}

func (f migrationFixture) testSeparatedLinks(t *testing.T) {
	require.Empty(t, f.runScript(t, runWorkersScript+`mkdir -p tree/{a,b}
		for index in {1..20}; do echo sample > tree/a/$index; ln tree/a/$index tree/b/$index; done
		update() { run_workers vulcan put --update tree/. $remote; run_workers vulcan get --update $remote/. back; }
		update
		cp -a --remove-destination tree/a/* tree/b; chown 2001 tree/b/1*; chmod 600 tree/b/1*; cp -al tree outside
		update
		for tree in $mounted back; do compare tree $tree; find $tree -type f -links +1; done`))
}

// newMigrationOptions copies one file at a time, and calls onFirstWrite during the first one.
func newMigrationOptions(t *testing.T, onFirstWrite func()) migration.Options {
	var once sync.Once
	return migration.Options{
		WorkerCount: 1, Parallelism: 1,
		ReportBytes:   func(int) { once.Do(onFirstWrite) },
		ReportFailure: func(path string, err error) { t.Errorf("%s: %v", path, err) },
	}
}

func (f migrationFixture) testReusedInodeNumber(t *testing.T) {
	source, api := t.TempDir(), f.Connect(t)
	runShell := func(script string) {
		output, err := exec.Command("bash", "-ec", `cd "$0"; `+script, source).CombinedOutput()
		assert.NoError(t, err, "%s", output)
	}
	runShell(`mkdir ada bob; echo private > ada/file; ln ada/file ada/link; echo x > padding`)
	require.NoError(t, api.Mkdir(t.Context(), "/reused", 0o755))
	options, writeCount := newMigrationOptions(t, nil), 0
	options.ReportBytes = func(int) {
		if writeCount++; writeCount == 2 { // A reused number is the same inode with other names and bytes.
			runShell(`mv ada/* bob; echo result > bob/file`)
		}
	}
	_, err := migration.Put(t.Context(), api, []string{source + "/ada", source + "/padding", source + "/bob"},
		"/reused", options)
	require.NoError(t, err)
	files := map[string]string{"ada/link": "private\n", "bob/file": "result\n", "bob/link": "result\n"}
	for path, expected := range files {
		contents, err := api.ReadFile(t.Context(), "/reused/"+path)
		require.NoError(t, err)
		require.Equal(t, expected, string(contents), path)
	}
}

func (f migrationFixture) testConcurrentGets(t *testing.T) {
	output, api, contents := t.TempDir(), f.Connect(t), strings.Repeat("genome", 1<<20)
	require.NoError(t, api.Mkdir(t.Context(), "/reference", 0o755))
	require.NoError(t, api.WriteFile(t.Context(), "/reference/genome", []byte(contents), 0o644))
	getReference := func(onFirstWrite func()) {
		options := newMigrationOptions(t, onFirstWrite)
		_, err := migration.Get(t.Context(), api, []string{"/reference/."}, output, options)
		assert.NoError(t, err)
		saved, err := os.ReadFile(filepath.Join(output, "genome"))
		assert.NoError(t, err)
		assert.True(t, string(saved) == contents, "the file has %d bytes, expected %d", len(saved), len(contents))
	}
	var second sync.WaitGroup
	isSecondWriting, isFirstDone := make(chan struct{}), make(chan struct{})
	getReference(func() {
		second.Go(func() { getReference(func() { close(isSecondWriting); <-isFirstDone }) })
		<-isSecondWriting
	})
	close(isFirstDone)
	second.Wait()
	entries, err := os.ReadDir(output)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func (f migrationFixture) testLeftovers(t *testing.T) {
	require.Empty(t, f.runScript(t, `
		update() { vulcan put --update source/. $remote; vulcan get --update $remote/. back; }
		update >/dev/null; suffix=ABCDEFGHIJKLMNOPQRSTUVWXYZ
		for tree in $mounted back; do ln $tree/large $tree/plain/.vulcan-copy-ARCHIVEL$suffix; done
		echo partial > back/.vulcan-copy-ARCHIVEF$suffix
		update >/dev/null; compare source $mounted; compare source back
		mkdir single; echo partial > single/.vulcan-copy-ARCHIVEF$suffix
		vulcan get --update $remote/large single >/dev/null; test "$(ls -A single)" = large`))
}

func (f migrationFixture) testProtectedDestinations(t *testing.T) {
	require.Equal(t, "protected\nprotected\nnew\nnew\n", f.runScript(t, asMemberScript+`
		refuse() { if "$@" 2>>errors; then return 1; fi; }
		for tree in . $mounted; do
			echo new > $tree/new; echo protected > $tree/protected; chown 2001 $tree/{new,protected}
			chmod 444 $tree/protected; mknod $tree/null c 1 3; ln -s null $tree/link
		done
		refuse as_member put --verify new $remote/protected; refuse as_member get --verify $remote/new protected
		for name in null link absent/ new/; do
			refuse vulcan put --verify new $remote/$name >/dev/null
			refuse vulcan get --verify $remote/new $name >/dev/null
		done
		for tree in . $mounted; do test -c $tree/null -a -L $tree/link -a ! -e $tree/absent; cat $tree/protected; done
		test "$(grep -c 'write-protected\|not a regular file\|not a directory' errors)" = 10
		chmod 444 new; as_member put --update new $remote/protected; as_member get --update $remote/protected protected
		cat protected $mounted/protected`))
}

func (f migrationFixture) testWorkersInReadOnlyDirectories(t *testing.T) {
	require.Empty(t, f.runScript(t, runWorkersScript+asMemberScript+`mkdir -p tree/{1..10}/sub
		for index in {1..10}; do touch tree/$index/{1..20}; head -c 2000000 /dev/urandom > tree/$index/large; done
		setfattr -n user.sample -v 1 tree/*; chown -R 2001:100 tree; chmod -R a-w tree
		copy() {
			run_workers as_member put --update --verify tree/. $remote/tree
			run_workers as_member get --update --verify $remote/tree/. back
			compare tree $mounted/tree; compare tree back
		}
		copy; setfattr -x user.sample tree/*; chmod u+w tree/1/1; echo edited > tree/1/1; copy`))
}

func (f migrationFixture) testEqualInodeNumberOfAnotherCluster(t *testing.T) {
	other := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	shell := userShell{cluster: other}
	sourcePath := strings.TrimSpace(f.root.requireSuccess(t, `pwd`))
	shell.requireSuccess(t, `mkdir from-other; echo reads > from-other/sample`)
	otherPath := strings.TrimSpace(shell.requireSuccess(t, `pwd`))
	require.Equal(t, "reads\n", f.root.requireSuccess(t, fmt.Sprintf(
		`vulcan --config %q put --archive %q/. / >/dev/null; cat %q/from-other/sample`,
		f.GetAdminConfigPath(), otherPath, sourcePath)))
}

// changeTreeScript makes 150 random changes below tree, and has further links in outside.
const changeTreeScript = `
import os, random, sys
generator = random.Random(int(sys.argv[1]))
choose_path = lambda top: "%s/%d/%d" % (top, generator.randrange(4), generator.randrange(15))
for _ in range(150):
    path, other = choose_path("tree"), choose_path(generator.choice(["tree", "outside"]))
    action = generator.randrange(7)
    try:
        if action < 2:
            with open(path, "ab") as file: file.write(generator.randbytes(generator.randrange(1, 9999)))
        elif action == 2: os.link(path, other)
        elif action == 3: os.unlink(other)
        elif action == 4: os.rename(path, other)
        elif action == 5: os.chmod(path, generator.choice([0o600, 0o644]))
        else: os.system("test ! -e {0} || (cp -a {0} copy; mv copy {0}; ln -f {0} {1} 2>/dev/null)".format(path, other))
    except (FileExistsError, FileNotFoundError): pass
`

// Passes beside changes may fail or be killed. The pass over the quiet source must then make an equal copy.
func (f migrationFixture) testChangingSource(t *testing.T) {
	require.Empty(t, f.runScript(t, runWorkersScript+`mkdir -p {tree,outside}/{0..3}
		describe_links() { (cd $1; find . -type f -printf '%i %p\n' | sort -k 2 | while read inode path; do
			test ! -e $OLDPWD/tree/$path || echo $inode $path; done |
			awk '!($1 in first) {first[$1] = $2} {print $2, first[$1]}'); }
		for seed in {1..6}; do
			python3 -c '`+changeTreeScript+`' $seed & writer=$!
			(run_workers timeout -s KILL 0.$((seed + 1)) vulcan put --update tree/. $remote) >/dev/null 2>&1 || true
			wait $writer
			run_workers vulcan put --update --verify tree/. $remote
			rsync -aHAXcni --modify-window=-1 --omit-dir-times tree/ $mounted/
			diff <(describe_links tree) <(describe_links $mounted)
		done`))
}
