package posix

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Each stat of a growing file makes the kernel forget a node, while each fstat
// invalidates a page for which a READ may be queued.
func TestFollowingAGrowingFileDoesNotDeadlock(t *testing.T) {
	const loadDuration = 8 * time.Second
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	path := f.a + "/log"
	writer := openFile(t, path, os.O_WRONLY|os.O_CREATE)
	writeString(t, writer, "first")
	reader := int(openFile(t, path, os.O_RDONLY).Fd())
	readLastByte := func(readCount int) error {
		var status unix.Stat_t
		err := unix.Fstat(reader, &status)
		for ; err == nil && readCount > 0; readCount-- {
			_, err = unix.Pread(reader, make([]byte, 1), status.Size-1)
		}
		return err
	}

	ctx, cancel := context.WithTimeout(t.Context(), loadDuration)
	defer cancel()
	var group errgroup.Group
	for _, step := range []func() error{
		func() error { _, err := writer.WriteString("0123456789"); return err },
		func() error { return unix.Stat(path, new(unix.Stat_t)) },
		func() error { return readLastByte(1) },
		func() error { return readLastByte(20) },
	} {
		group.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = step()
			}
			return err
		})
	}
	// No signal ends such a deadlock, but aborting the connection does.
	abortTimer := time.AfterFunc(loadDuration+waitTimeout, func() { _ = unix.Unmount(f.Mounts[0], unix.MNT_FORCE) })
	err := group.Wait()
	require.True(t, abortTimer.Stop(), "the mount stopped answering")
	require.NoError(t, err)
}
