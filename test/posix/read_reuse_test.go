package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The programs in this file repeat a system call with the same registers and the same path, as a polling
// loop does. Each change is made through the second mount, and has returned before the next call begins.

const pollingPrelude = `
import os, sys
own, other, local = sys.argv[1:]
def replace_file(path, content):
    with open(path + ".new", "w") as file: file.write(content)
    os.rename(path + ".new", path)
def read_file(path):
    try:
        with open(path) as file: return file.read()
    except OSError as error: return type(error).__name__
`

func runPollingProgram(t *testing.T, f fixture, localDirectory, program string) {
	requirePrograms(t, "python3")
	runShell(t, f.a, `python3 -c "$@"`, pollingPrelude+program, f.a, f.b, localDirectory)
}

func bindMount(t *testing.T, source, target string) {
	requireRoot(t)
	require.NoError(t, unix.Mount(source, target, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(target, unix.MNT_DETACH)) })
}

func testPollingLoopSeesEachChange(t *testing.T, f fixture) {
	runPollingProgram(t, f, "", `
os.mkdir("directory")
changed = other + "/directory/name"
for path in own.encode() + b"/directory/name", b"directory/name":
    for poll in os.path.getsize, lambda path: len(read_file(path)):
        for size in range(1, 20):
            if size % 4 == 1: replace_file("directory/renamed", "")
            if size % 3 == 0:
                with open(changed, "a") as file: file.write("x")
            else: replace_file(changed, "x" * size)
            assert poll(path) == size, (path, size)`)
}

// The walk ends at the directory, and the next one enters it through a bind mount, without a LOOKUP.
func testStatThroughBindMountIsNeverStale(t *testing.T, f fixture) {
	localDirectory := t.TempDir()
	runShell(t, f.a, `mkdir directory "$1/directory"`, localDirectory)
	bindMount(t, f.a+"/directory", localDirectory+"/directory")
	runPollingProgram(t, f, localDirectory, `
path = local.encode() + b"/directory/link"
for index in range(20):
    exists = index % 2 == 0
    if exists:
        replace_file("directory/renamed", "")
        os.symlink(own + "/directory", other + "/directory/link")
    else: os.unlink(other + "/directory/link")
    assert os.path.exists(path) == exists, index`)
}

// A symbolic link makes the file an inner component, so the kernel refuses the open without an OPEN.
func testOpenAfterRefusedOpenIsNeverStale(t *testing.T, f fixture) {
	localDirectory := t.TempDir()
	runShell(t, localDirectory, `mkdir bound; ln -s bound/name/inner name`)
	bindMount(t, f.a, localDirectory+"/bound")
	runPollingProgram(t, f, localDirectory, `
os.chdir(local)
for expected in ["NotADirectoryError", "FileNotFoundError"] * 10:
    if expected == "NotADirectoryError": replace_file(other + "/name", "")
    else: os.unlink(other + "/name")
    actual = read_file(b"name")
    assert actual == expected, actual`)
}

func testMountOnFileSurvivesRenameAndExclusiveCreate(t *testing.T, f fixture) {
	a, b := f.getPaths("covered")
	localPath := t.TempDir() + "/file"
	saveFile(t, localPath, "upper")
	saveFile(t, b, "lower")
	replaceFile(t, a+".source", "") // The daemon reads the mount table before the bind mount exists.
	bindMount(t, localPath, a)
	require.ErrorIs(t, unix.Rename(a+".source", a), unix.EBUSY)
	saveFile(t, a+".created", "")
	_, err := os.OpenFile(a, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.ErrorIs(t, err, unix.EEXIST)
	require.Equal(t, "upper", loadFile(t, a))
	require.Equal(t, "lower", loadFile(t, b))
}
