package posix

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestPresizingRanksOfANewFile(t *testing.T) {
	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("file")
	var ranks []*os.File
	for _, path := range []string{a, a, b, b} {
		ranks = append(ranks, openFile(t, path, os.O_RDWR|os.O_CREATE))
	}
	for _, size := range []int{0, len(ranks)} {
		for _, rank := range ranks {
			require.NoError(t, rank.Truncate(int64(size)))
		}
	}
	hasFailed := false
	recordResult := func(err error) {
		if err != nil {
			require.ErrorIs(t, err, unix.EIO)
			hasFailed = true
		}
	}
	for _, index := range []int{0, 2, 1, 3} {
		recordResult(ranks[index].Sync())
	}
	for index, rank := range ranks {
		_, err := rank.WriteAt([]byte(strconv.Itoa(index)), int64(index))
		recordResult(err)
	}
	for _, rank := range ranks {
		recordResult(rank.Close())
	}
	if !hasFailed {
		require.Equal(t, "0123", loadFile(t, a))
	}
	knownbug.ExpectFailure(t, "rw4-1", hasFailed, "a rank gets EIO")
}
