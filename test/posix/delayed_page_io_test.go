package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Before Linux 6.16, a page counts as clean from the start of its writeback.
func TestUnlockSavesStoresWhoseWritebackIsQueued(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	queueLimitPath := mountConnectionDirectory(t, f.a) + "/max_background"
	queueLimit := loadFile(t, queueLimitPath)
	for _, size := range []int{8 * kibibyte, 8*kibibyte + 1, mebibyte} {
		a, b := f.getPaths(fmt.Sprint(size))
		saveFile(t, a, makeRandomContent(size))
		file, otherFile := openFile(t, a, os.O_RDWR), openFile(t, f.a+"/other", os.O_RDONLY|os.O_CREATE)
		require.NoError(t, setRangeLock(file, unix.F_SETLK, unix.F_WRLCK, 0, 0))
		mapping := mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE)
		requireSameBytes(t, loadFile(t, b), string(mapping))
		copy(mapping, "stores")

		saveFile(t, queueLimitPath, "0")
		require.NoError(t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		var group errgroup.Group
		group.Go(func() error {
			time.Sleep(time.Second) // This is the delay of the writeback. The RELEASE then restarts the kernel's queue.
			return errors.Join(os.WriteFile(queueLimitPath, []byte(queueLimit), 0), otherFile.Close())
		})
		unlockErr := setRangeLock(file, unix.F_SETLK, unix.F_UNLCK, 0, 0)
		saved, readErr := os.ReadFile(b)
		require.NoError(t, errors.Join(unlockErr, readErr, group.Wait()))
		require.Equal(t, "stores", string(saved[:len("stores")]), "size %d", size)
	}
}

// Two read-write opens of one process cache a page in turn, so the second read waits for the first.
func TestCapOnBytesFailsNoReadOfASiblingOpen(t *testing.T) {
	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("file")
	content := makeRandomContent(os.Getpagesize())
	saveFile(t, b, content)
	first, second := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	f.RequireCommand("limit", "set", "--user", fmt.Sprint(os.Geteuid()), "--bytes", "64KiB")
	waitUntil(t, "the cap delays writes", func() bool {
		start := time.Now()
		saveFile(t, f.a+"/probe", makeRandomContent(128*kibibyte))
		return time.Since(start) > time.Second
	})
	saveFile(t, f.a+"/probe", makeRandomContent(mebibyte)) // The next transfer waits for 16 s.
	var group errgroup.Group
	for _, file := range []*os.File{first, second} {
		group.Go(func() error {
			actual := make([]byte, len(content))
			if _, err := file.ReadAt(actual, 0); err != nil || string(actual) == content {
				return err
			}
			return errors.New("the contents differ")
		})
	}
	require.NoError(t, group.Wait())
}
