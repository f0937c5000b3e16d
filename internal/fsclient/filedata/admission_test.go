package filedata

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

func TestWriteWaitsWhileTheClusterFreesSpace(t *testing.T) {
	for _, test := range []struct {
		fullDuration, freeingDuration, expectedWait time.Duration
		expectedErrno                               syscall.Errno
	}{
		{5 * time.Second, 5 * time.Second, 5 * time.Second, 0},
		{time.Hour, 0, fullMarkLag, syscall.ENOSPC},
		{time.Hour, 5 * time.Second, 5 * time.Second, syscall.ENOSPC},
		{time.Hour, time.Hour, freeSpaceTimeout, syscall.ENOSPC},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			writer := &Writer{store: &Store{options: Options{
				IsClusterFull:  func() bool { return time.Since(start) < test.fullDuration },
				IsFreeingSpace: func() bool { return time.Since(start) < test.freeingDuration },
			}}}
			require.Equal(t, test.expectedErrno, fserr.ToErrno(writer.checkFreeSpace(t.Context())), "%+v", test)
			require.Equal(t, test.expectedWait, time.Since(start), "%+v", test)
		})
	}
}

func TestRefusedUploadIsRepeatedOnlyWhileTheClusterFreesSpace(t *testing.T) {
	for _, isFreeingSpace := range []bool{true, false} {
		cluster := newFakeCluster()
		var putCount atomic.Int32
		cluster.beforePut = func() error {
			if putCount.Add(1) == 1 {
				return fserr.New(fserr.NoSpace, "injected")
			}
			return nil
		}
		store := newTestStore(t, cluster, 1)
		store.options.IsFreeingSpace = func() bool { return isFreeingSpace }
		writer := store.openWriter(testInode)
		store.write(writer, []byte("new"), 0)
		cluster.isFull.Store(true)
		_, err := writer.Save(t.Context(), SaveOptions{})
		require.Equal(t, isFreeingSpace, err == nil, "error: %v", err)
	}
}
