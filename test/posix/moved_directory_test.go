package posix

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestDirectoryMovedByAnotherMount covers the mounts and working directories in and below such a directory.
func TestDirectoryMovedByAnotherMount(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testBindMountBelowARemotelyRenamedDirectory,
		testBindMountsBelowExchangedDirectories,
		testBindMountSurvivesRenamesBesideLookups,
		testMountThroughAnOldDescriptorSurvivesARename,
		testDescriptorOfARenamedDirectoryStaysAMountTarget,
		testDescriptorStaysAMountTargetAfterRepeatedRenames,
		testMountThroughADescriptorAppearsAtTheNewName,
		testRepeatedRenamesOfAnOpenDirectoryFailNoLookup,
		testParentOfAMovedWorkingDirectory,
		testParentAfterACallThatEndsAtTheFormerParent,
		testParentInOpenat2,
		testParentInAnUninspectedCall,
		testChangeThroughTheParentOfAMovedWorkingDirectory,
		testMovedWorkingDirectorySparesItsFormerParent,
		testParentOfARenamedOrRemovedWorkingDirectory,
	)
}

func testBindMountBelowARemotelyRenamedDirectory(t *testing.T, f fixture) {
	for name, firstUse := range map[string]string{
		"old name":            `test ! -e "$1/old"`,
		"new name":            `test -d "$1/parent/new"; test ! -e "$1/old"`,
		"path below old name": `test ! -e "$1/old/target"`,
		"replaced old name":   `mkdir "$2/old"; touch "$1/old/created"; test -e "$2/old/created"`,
		"file at old name":    `touch "$2/old"; test -f "$1/old"`,
		"creation at old name": `until mkdir "$1/old" 2> error; do grep -q Interrupted error; done
			rm error; test -d "$2/old"`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, f.Cluster)
			require.Equal(t, "file\n", runInMountNamespace(t, t.TempDir(), `
				mkdir -p "$1/old/target" "$1/parent"; mount --bind . "$1/old/target"; mv "$2/old" "$2/parent/new"
				`+firstUse+`
				touch "$1/parent/new/target/file"; ls`, f.a, f.b))
		})
	}
}

func testBindMountsBelowExchangedDirectories(t *testing.T, f fixture) {
	require.Equal(t, "second\nfirst\n", runInMountNamespace(t, t.TempDir(), `
		for name in first second; do mkdir -p "$1/$name/target" $name/$name; mount --bind $name "$1/$name/target"; done
		mv "$2/first" "$2/temporary"; mv "$2/second" "$2/first"; mv "$2/temporary" "$2/second"
		until ls "$1/first/target" 2> error; do grep -q Interrupted error; done; ls "$1/second/target"`, f.a, f.b))
}

func testBindMountSurvivesRenamesBesideLookups(t *testing.T, f fixture) {
	runInMountNamespace(t, t.TempDir(), `
		touch marker; mkdir -p "$1/0/target"; mount --bind . "$1/0/target"; python3 -c "$3" "$1" "$2"`, f.a, f.b, `
import concurrent.futures, os, sys
with concurrent.futures.ThreadPoolExecutor(8) as pool:
    for index in range(20):
        os.rename(f"{sys.argv[2]}/{index}", f"{sys.argv[2]}/{index + 1}")
        paths = [f"{sys.argv[1]}/{index + offset}/target/marker" for offset in [0, 0, 0, 1] * 4]
        results = list(pool.map(os.path.exists, paths))
        assert results == [False, False, False, True] * 4, (index, results)`)
}

// A mount through a descriptor sends no request, so no earlier scan of the mount tables can replace a new one.
func testMountThroughAnOldDescriptorSurvivesARename(t *testing.T, f fixture) {
	runInMountNamespace(t, t.TempDir(), `
		touch marker; mkdir -p "$1/old/target" "$1/unused"; exec 3< "$1/old/target"
		sleep 3 # The age of the last LOOKUP is the input of this test.
		mv "$2/unused" "$2/renamed"; test ! -e "$1/unused"
		python3 -c "$3"
		mv "$2/old" "$2/new"; test ! -e "$1/old"; test -e "$1/new/target/marker"`, f.a, f.b, `
import ctypes
MS_BIND = 4096
assert ctypes.CDLL(None).mount(b".", b"/proc/self/fd/3", None, MS_BIND, None) == 0`)
}

// Such a mount can also be attached between a scan of the mount tables and the reply that drops the old name.
func testDescriptorOfARenamedDirectoryStaysAMountTarget(t *testing.T, f fixture) {
	for _, flags := range []string{"O_RDONLY", "O_PATH"} {
		f := newFixture(t, f.Cluster)
		runInMountNamespace(t, t.TempDir(), `
			touch marker; mkdir -p "$1/old/target"; python3 -c "$3" "$1" "$2"`, f.a, f.b, `
import ctypes, os, sys
MS_BIND = 4096
descriptor = os.open(sys.argv[1] + "/old/target", os.`+flags+`)
os.rename(sys.argv[2] + "/old", sys.argv[2] + "/new")
assert not os.path.exists(sys.argv[1] + "/old")
assert ctypes.CDLL(None).mount(b".", b"/proc/self/fd/%d" % descriptor, None, MS_BIND, None) == 0
assert os.path.exists(sys.argv[1] + "/new/target/marker")`)
	}
}

// mountThroughDescriptorScript runs a script, mounts on its descriptor, and expects that mount in the directory "new".
const mountThroughDescriptorScript = `
import ctypes, os, sys
MS_BIND = 4096
local, remote = sys.argv[1:3]
os.makedirs(local + "/old/target"); os.mkdir(local + "/parent"); open("marker", "w").close()
descriptor = os.open(local + "/old/target", os.O_RDONLY)
exec(sys.argv[3])
assert ctypes.CDLL(None).mount(b".", b"/proc/self/fd/%d" % descriptor, None, MS_BIND, None) == 0
assert os.path.exists(f"{local}/{new}/target/marker")`

func testDescriptorStaysAMountTargetAfterRepeatedRenames(t *testing.T, f fixture) {
	runInMountNamespace(t, t.TempDir(), `python3 -c "$3" "$1" "$2" "$4"`, f.a, f.b, mountThroughDescriptorScript, `
for old, new in ("old", "second"), ("second", "third"), ("third", "parent/fourth"):
    os.rename(f"{remote}/{old}", f"{remote}/{new}")
    assert not os.path.exists(f"{local}/{old}")`)
}

func testMountThroughADescriptorAppearsAtTheNewName(t *testing.T, f fixture) {
	for _, name := range []string{"new", "parent/new"} {
		f := newFixture(t, f.Cluster)
		runInMountNamespace(t, t.TempDir(), `python3 -c "$3" "$1" "$2" "$4"`, f.a, f.b, mountThroughDescriptorScript, `
new = "`+name+`"
os.rename(f"{remote}/old", f"{remote}/{new}")
assert os.path.exists(f"{local}/{new}/target")`)
	}
}

// The kernel repeats a path walk only once, so a call must not depend on two moves.
func testRepeatedRenamesOfAnOpenDirectoryFailNoLookup(t *testing.T, f fixture) {
	runShell(t, f.a, `mkdir -p first/child; touch first/child/file; python3 -Ic "$2" "$1"`, f.b, `
import concurrent.futures, contextlib, os, sys, threading
stopped = threading.Event()
def open_files():
    descriptors = []
    while not stopped.is_set():
        for name in "first", "second":
            with contextlib.suppress(FileNotFoundError):
                descriptors.append(os.open(name + "/child/file", os.O_RDONLY))
        while len(descriptors) > 2:
            os.close(descriptors.pop(0))
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    readers = [pool.submit(open_files) for _ in range(4)]
    try:
        for old, new in [("first", "second"), ("second", "first")] * 150:
            os.rename(f"{sys.argv[1]}/{old}", f"{sys.argv[1]}/{new}")
    finally:
        stopped.set()
    for reader in readers:
        reader.result()`)
}

// moveWorkingDirectoryScript moves the shell's working directory from old to new through the mount $1.
const moveWorkingDirectoryScript = `
	mkdir -p old/job/child new; echo old > old/settings; echo new > new/settings; ln -s ../settings old/job/link
	cd old/job; echo result > result; mv "$1/old/job" "$1/new/job"
	`

func testParentOfAMovedWorkingDirectory(t *testing.T, f fixture) {
	for name, firstUse := range map[string]string{
		"leading":       `cat ../settings`,
		"interior":      `cat child/../../settings`,
		"symbolic link": `cat link`,
		"stat":          `[ .. -ef "$0/new" ]; echo new`,
		"chdir":         `env --chdir .. cat settings`,
		"listing":       `ls -f .. | grep -x job > /dev/null; echo new`,
		"chmod":         `chmod 600 ../settings; find "$1" -perm 600 -exec cat {} +`,
		"getcwd":        `test ! -e "$PWD"; basename "$(dirname "$(/bin/pwd -P)")"`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, f.Cluster)
			require.Equal(t, "new\n", runShell(t, f.a, moveWorkingDirectoryScript+firstUse, f.b))
		})
	}
}

func testParentAfterACallThatEndsAtTheFormerParent(t *testing.T, f fixture) {
	for _, call := range []string{"os.mkdir(former)", "os.open(former, os.O_PATH)", "os.open(former, os.O_WRONLY)"} {
		f := newFixture(t, f.Cluster)
		require.Equal(t, "new\n", runShell(t, f.a, moveWorkingDirectoryScript+`python3 -Ic "$2" "$3"`, f.b, `
import contextlib, os, sys
former = sys.argv[1] + "/old"
with contextlib.suppress(FileExistsError, IsADirectoryError):
    `+call+`
print(open("../settings").read(), end="")`, f.a), call)
	}
}

func testParentInOpenat2(t *testing.T, f fixture) {
	require.Equal(t, "new\n", runShell(t, f.a, moveWorkingDirectoryScript+`python3 -Ic "$2"`, f.b, `
import ctypes, os
SYS_OPENAT2, AT_FDCWD = 437, -100
descriptor = ctypes.CDLL(None).syscall(SYS_OPENAT2, AT_FDCWD, b"../settings", bytes(24), ctypes.c_size_t(24))
print(os.read(descriptor, 100).decode(), end="")`))
}

// The script submits one IORING_OP_OPENAT. The offsets are those of io_uring_params and io_uring_sqe.
func testParentInAnUninspectedCall(t *testing.T, f fixture) {
	require.Equal(t, "new\n", runShell(t, f.a, moveWorkingDirectoryScript+`python3 -Ic "$2"`, f.b, `
import ctypes, errno, mmap, os, struct
SYS_SETUP, SYS_ENTER, OP_OPENAT, AT_FDCWD, GETEVENTS = 425, 426, 18, -100, 1
libc, path = ctypes.CDLL(None), ctypes.create_string_buffer(b"../settings")
result = -errno.ESTALE
while result == -errno.ESTALE:
    parameters = ctypes.create_string_buffer(120)
    ring = libc.syscall(SYS_SETUP, 1, parameters)
    (tail_offset,), (completion_offset,) = (struct.unpack_from("I", parameters, offset) for offset in (44, 100))
    queues, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
    struct.pack_into("BBHiQQ", entries, 0, OP_OPENAT, 0, 0, AT_FDCWD, 0, ctypes.addressof(path))
    struct.pack_into("I", queues, tail_offset, 1)
    assert libc.syscall(SYS_ENTER, ring, 1, 1, GETEVENTS, None, 0) == 1
    (result,) = struct.unpack_from("i", queues, completion_offset + 8)
print(os.read(result, 100).decode(), end="")`))
}

// The kernel cannot move the directory while the call holds its former parent's lock.
func testChangeThroughTheParentOfAMovedWorkingDirectory(t *testing.T, f fixture) {
	for _, command := range []string{"mv -T result ../output", "mkdir ../output", "link result ../output"} {
		f := newFixture(t, f.Cluster)
		require.Equal(t, "new/output\n", runShell(t, f.a, moveWorkingDirectoryScript+`
			until error=$(`+command+` 2>&1); do [[ $error = *"Stale file handle" ]]; done
			cd "$1"; echo */output`, f.b), command)
	}
}

func testMovedWorkingDirectorySparesItsFormerParent(t *testing.T, f fixture) {
	require.Equal(t, "common\nold\n", runShell(t, f.a, `echo common > common`+moveWorkingDirectoryScript+`
		cat ../../common
		error=$(unlink ../settings 2>&1) || [[ $error = *"Stale file handle" ]]
		cat "$1/old/settings"`, f.b))
}

func testParentOfARenamedOrRemovedWorkingDirectory(t *testing.T, f fixture) {
	require.Equal(t, "old\nold\n", runShell(t, f.a, `
		mkdir -p old/job; echo old > old/settings; cd old/job
		mv "$1/old/job" "$1/old/renamed"; cat ../settings; rmdir "$1/old/renamed"; cat ../settings`, f.b))
}
