package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCopyWithinOneFileRejectsOverlappingRanges(t *testing.T) {
	a, b := newFixture(t, startCluster(t)).getPaths("file")
	saveFile(t, a, "01234567")
	source, destination := openFile(t, a, os.O_RDONLY), openFile(t, a, os.O_RDWR)
	copyRange := func(sourceOffset, offset int64, length int) error {
		_, err := unix.CopyFileRange(int(source.Fd()), &sourceOffset, int(destination.Fd()), &offset, length, 0)
		return err
	}
	require.ErrorIs(t, copyRange(0, 3, 4), unix.EINVAL)
	require.ErrorIs(t, copyRange(3, 0, 4), unix.EINVAL)
	require.NoError(t, copyRange(4, 0, 100), "the source range ends at the end of the file")
	require.NoError(t, destination.Close())
	require.Equal(t, "45674567", loadFile(t, b))
}
