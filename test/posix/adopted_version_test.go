package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel keeps its old size when a writer adopts the version of a process that it has started.
func TestAppendFollowsAdoptedVersion(t *testing.T) {
	f := newFixture(t, startCluster(t))
	for _, adopted := range []string{"abc", "abcdefghijklmnop"} {
		a, b := f.getPaths(adopted)
		file := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		writeString(t, file, "original")
		saveFile(t, a, adopted)
		require.NoError(t, file.Sync())
		writeStringAt(t, file, "A", 0)
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("+end")}, 0, unix.RWF_APPEND)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, "A"+adopted[1:]+"+end", loadFile(t, b))
	}
}
