package posix

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestFstatAfterSeekEndAndAShorteningToolLowersTheSize(t *testing.T) {
	f := newFixture(t, startCluster(t))
	require.Equal(t, "4 4\n4 4\n4 4\n", runShell(t, f.a, `python3 -c "$1"`, `
import os, subprocess
for mode in "wb", "ab", "w+b":
    with open(mode, mode, buffering=0) as file:
        file.write(b"b\na\n" * 5000)
        file.seek(0, os.SEEK_END)
        subprocess.run(["sort", "-u", "-o", mode, mode], check=True)
        size = os.fstat(file.fileno()).st_size
        if file.readable():
            print(size, os.sendfile(os.memfd_create("copy"), file.fileno(), 0, 1 << 20))
        else:
            print(size, file.seek(0, os.SEEK_END))`))
}

func TestTrailerAfterAHeaderUpdateFollowsTheBodyOfATool(t *testing.T) {
	f := newFixture(t, startCluster(t))
	runShell(t, f.a, `python3 -c "$1"`, `
import os, subprocess
for name in "seek", "fstat":
    with open(name, "wb", buffering=0) as file:
        file.write(b"head")
        subprocess.run(f"printf body | dd of={name} bs=4 seek=1 conv=notrunc status=none", shell=True, check=True)
        os.pwrite(file.fileno(), b"HEAD", 0)
        size = file.seek(0, os.SEEK_END) if name == "seek" else os.fstat(file.fileno()).st_size
        os.pwrite(file.fileno(), b"end", size)`)
	require.Equal(t, "HEADbodyend", loadFile(t, f.b+"/seek"))
	require.Equal(t, "HEADbodyend", loadFile(t, f.b+"/fstat"))

	// A read-write descriptor uses the page cache. Once it has saved a store, it gets no merge before its save.
	output := runShell(t, f.a, `python3 -c "$1"`, `
import mmap, os, subprocess
for name in "cached", "mapped":
    descriptor = os.open(name, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"head" * 1024)
    os.pread(descriptor, 4, 0)
    if name == "mapped":
        mapping = mmap.mmap(descriptor, 4)
        mapping[0] = ord("h")
        mapping.flush()
    tool = f"import os; d = os.open('{name}', os.O_WRONLY); os.pwrite(d, b'body', 4096); os.close(d)"
    subprocess.run(["python3", "-c", tool], check=True)
    os.pwrite(descriptor, b"HEAD" * 1024, 0)
    os.pwrite(descriptor, b"end", os.lseek(descriptor, 0, os.SEEK_END))
    try:
        os.fsync(descriptor)
    except OSError as error:
        print(name, error.strerror)`)
	require.Equal(t, strings.Repeat("HEAD", 1024)+"bodyend", loadFile(t, f.b+"/cached"))
	knownbug.ExpectFailure(t, "workloads-3", output == "mapped Input/output error\n",
		"the trailer of a mapped writer conflicts with the body")
	require.Equal(t, strings.Repeat("head", 1024)+"body", loadFile(t, f.b+"/mapped"))
}
