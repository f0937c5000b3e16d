package posix

import (
	"testing"

	"github.com/stretchr/testify/require"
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
}
