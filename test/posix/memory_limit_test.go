package posix

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// startLimitedFixture gives each mount a budget of 256 MiB.
func startLimitedFixture(t *testing.T) fixture {
	t.Setenv("GOMEMLIMIT", "208MiB")
	return startRestartFixture(t, nil)
}

func TestWaitingReadAheadDelaysNoOtherFile(t *testing.T) {
	const fileBytes, requestBytes = 48 * mebibyte, 32 * kibibyte // 1,024 requests fit the budget.
	f := startLimitedFixture(t)
	coldContent, cachedContent := makeRandomContent(fileBytes), makeRandomContent(mebibyte)
	saveFile(t, f.b+"/cold", coldContent)
	saveFile(t, f.a+"/cached", cachedContent)
	holder := openFile(t, f.a+"/lock", os.O_RDWR|os.O_CREATE)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	waiter, cold := openFile(t, f.b+"/lock", os.O_RDONLY), openFile(t, f.a+"/cold", os.O_RDONLY)
	resumeStorage := f.pauseStorageNodes(t)
	adviceResult := startCall(func() (err error) {
		for offset := int64(0); offset < fileBytes && err == nil; offset += requestBytes {
			err = unix.Fadvise(int(cold.Fd()), offset, requestBytes, unix.FADV_WILLNEED)
		}
		return err
	})
	waitUntil(t, "the kernel has accepted all read-ahead", func() bool { return len(adviceResult) > 0 })
	require.NoError(t, <-adviceResult)

	var loaded []byte
	readResult := startCall(func() (err error) {
		loaded, err = os.ReadFile(f.a + "/cached")
		return err
	})
	require.NoError(t, holder.Close())
	lockResult := startCall(func() error { return unix.Flock(int(waiter.Fd()), unix.LOCK_EX) })
	for _, result := range []chan error{readResult, lockResult} {
		waitUntil(t, "the call on another file has returned", func() bool { return len(result) > 0 })
		require.NoError(t, <-result)
	}
	requireSameBytes(t, cachedContent, string(loaded))
	resumeStorage()
	requireSameBytes(t, coldContent, readWholeFile(t, cold))
}

func TestThousandsOfWaitingPageReadsDelayNoOtherFile(t *testing.T) {
	const backgroundCount = 3072
	f, pageBytes := startLimitedFixture(t), int64(os.Getpagesize())
	saveFile(t, f.b+"/cold", makeRandomContent(backgroundCount*int(pageBytes)))
	saveFile(t, f.a+"/cached", makeRandomContent(mebibyte))
	cold, resumeStorage := openFile(t, f.a+"/cold", os.O_RDONLY), f.pauseStorageNodes(t)
	result := startCall(func() error {
		for index := range int64(backgroundCount) {
			if err := unix.Fadvise(int(cold.Fd()), index*pageBytes, pageBytes, unix.FADV_WILLNEED); err != nil {
				return err
			}
		}
		_, err := os.ReadFile(f.a + "/cached")
		return err
	})
	select {
	case err := <-result:
		result <- err
	case <-time.After(5 * time.Second):
	}
	knownbug.ExpectFailure(t, "stress-9", len(result) == 0, "the read of another file waits")
	resumeStorage()
	require.NoError(t, <-result)
}

// readLiveHeapBytes returns the size of a mount's heap after its pools have been collected.
func (f fixture) readLiveHeapBytes(t *testing.T, mountIndex int) (byteCount int) {
	address := f.getMountNode(mountIndex).MetricsAddress
	for range 2 {
		response, err := http.Get("http://" + address + "/debug/pprof/heap?gc=1&debug=1")
		require.NoError(t, err)
		profile, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		_, value, _ := strings.Cut(string(profile), "# HeapAlloc = ")
		_, err = fmt.Sscan(value, &byteCount)
		require.NoError(t, err)
	}
	return byteCount
}

func TestKnownLargeFileTakesLittleMemory(t *testing.T) {
	const fileCount, extentCount, maxBytesPerFile = 1000, 64, 10 * kibibyte
	f := startRestartFixture(t, nil)
	source := openFile(t, f.a+"/source", os.O_RDWR|os.O_CREATE)
	for index := range int64(extentCount) {
		writeStringAt(t, source, "x", 2*index)
	}
	var copies errgroup.Group
	copies.SetLimit(16)
	for index := range fileCount {
		copies.Go(func() error {
			file, err := os.Create(fmt.Sprint(f.a, "/", index))
			if err == nil {
				_, err = unix.CopyFileRange(int(source.Fd()), new(int64), int(file.Fd()), nil, 2*extentCount, 0)
			}
			return errors.Join(err, file.Close())
		})
	}
	require.NoError(t, copies.Wait())
	initialBytes := f.readLiveHeapBytes(t, 1)
	for index := range fileCount {
		require.EqualValues(t, 2*extentCount-1, statPath(t, fmt.Sprint(f.b, "/", index)).Size)
	}
	bytesPerFile := (f.readLiveHeapBytes(t, 1) - initialBytes) / fileCount
	t.Logf("%d bytes per file", bytesPerFile)
	require.Less(t, bytesPerFile, maxBytesPerFile)
}
