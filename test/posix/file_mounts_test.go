package posix

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestFileMounts covers files that are the source or the target of a bind mount.
func TestFileMounts(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testSourceOfABindMountAcceptsOutsideWriters,
		testMountOnAFileSurvivesInACopiedNamespace,
		testMountOnAnOutdatedFileCanBeUnmounted,
		testMountThroughAFileDescriptorSurvivesAnOutsideWriter,
	)
}

// startContainerScript runs the script $3 in a new mount namespace, with the arguments $1 and $2. That script must
// print a line, and then wait for a line of input.
const startContainerScript = `
	coproc unshare --mount bash -euc "$3" bash "$1" "$2"
	exec 8<&"${COPROC[0]}" 9>&"${COPROC[1]}"; read -r <&8
	`

func testSourceOfABindMountAcceptsOutsideWriters(t *testing.T, f fixture) {
	for name, changeRoot := range map[string]string{"same root": "pass", "chroot": `os.chroot(".")`} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, f.Cluster)
			saveFile(t, f.a+"/config", "first\n")
			output := runShell(t, t.TempDir(), startContainerScript+`
				echo second > "$1/config"; echo third >> "$1/config"; cat "$1/config"
				echo fourth > "$2/config"; cat "$1/config"
				sed -i s/fourth/fifth/ "$1/config"; cat "$1/config"; echo >&9; wait`, f.a, f.b, `
				touch config; mount --bind "$1/config" config; exec 3< config
				exec python3 -uc 'import os; `+changeRoot+`; print(); os.read(0, 1)'`)
			require.Equal(t, "second\nthird\nfourth\nfifth\n", output)
		})
	}
}

func testMountOnAFileSurvivesInACopiedNamespace(t *testing.T, f fixture) {
	saveFile(t, f.a+"/config", "first\n")
	output := runShell(t, t.TempDir(), startContainerScript+`
		(! echo second > "$1/config") 2>&1 | grep -o 'Cannot allocate memory'; echo >&9; cat <&8`, f.a, f.b, `
		echo cover > cover; mount --bind cover "$1/config"
		exec unshare --mount bash -c 'echo; read -r; cat "$0/config"' "$1"`)
	require.Equal(t, "Cannot allocate memory\ncover\n", output)
}

func testMountOnAnOutdatedFileCanBeUnmounted(t *testing.T, f fixture) {
	require.Equal(t, "second\nfirst\n", runInMountNamespace(t, t.TempDir(), `
		echo first > "$2/data"; mkdir sandbox; touch cover; mount --bind "$1" sandbox; mount --bind cover sandbox/data
		exec 3< "$1/data"; echo second > "$2/data"; umount "$PWD/sandbox/data"; cat sandbox/data - <&3`, f.a, f.b))
}

// A mount through a descriptor sends no request. Its opener has exited before the write.
func testMountThroughAFileDescriptorSurvivesAnOutsideWriter(t *testing.T, f fixture) {
	for name, openTarget := range map[string]string{
		"reader":  `echo first > "$2/config"; (mount_on 3< "$1/config")`,
		"creator": `(mount_on 3> "$1/config")`,
		"renamed": `echo first > "$2/old"; (exec 3< "$1/old"; mv "$1/old" "$1/config"; mount_on)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, f.Cluster)
			output := runShell(t, t.TempDir(), startContainerScript+`
				(! echo second > "$1/config") 2>&1 | grep -o 'Cannot allocate memory'; echo >&9; cat <&8`, f.a, f.b, `
				mount_on() { mount --no-canonicalize --bind cover /proc/self/fd/3; }
				echo cover > cover; `+openTarget+`; echo; read -r; cat "$1/config"`)
			require.Equal(t, "Cannot allocate memory\ncover\n", output)
		})
	}
}
