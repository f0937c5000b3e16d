package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestHolePunchDoesNotBlockALargeAppend(t *testing.T) {
	const appendPartTimeout = 10 * time.Second
	path := newFixture(t, startCluster(t)).a + "/file"
	saveFile(t, path, "head;")
	openFile(t, path, os.O_RDONLY)
	appender, puncher := openFile(t, path, os.O_WRONLY|os.O_APPEND), openFile(t, path, os.O_WRONLY|os.O_APPEND)
	requireProcessLock(t, appender, unix.F_WRLCK, 0, 1)
	requireProcessLock(t, puncher, unix.F_WRLCK, 1, 1)
	// A loaded machine can delay some rounds for as long as a deadlock does.
	slowRoundCount, record := 0, makeRandomContent(8*mebibyte)
	for range 6 {
		size := statFile(t, puncher).Size
		var appends errgroup.Group
		appends.Go(func() error { _, err := appender.WriteString(record); return err })
		for deadline := time.Now().Add(waitTimeout); statFile(t, puncher).Size <= size; {
			require.True(t, time.Now().Before(deadline), "the append has not changed the size")
		}
		start := time.Now()
		require.NoError(t, unix.Fallocate(int(puncher.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1, 1))
		if time.Since(start) >= appendPartTimeout {
			slowRoundCount++
		}
		require.NoError(t, appends.Wait())
		require.NoError(t, puncher.Sync())
	}
	require.Less(t, slowRoundCount, 3)
}
