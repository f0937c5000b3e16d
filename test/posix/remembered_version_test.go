package posix

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) reclaimReplacedVersions() {
	for range 2 {
		f.RequireCommand("gc", "run")
	}
}

// openAfterDisjointSave returns a writer of "slow" at offset 0, which has missed a save of "fast" at offset 4.
func openAfterDisjointSave(t *testing.T, path string) *os.File {
	slow, fast := openFile(t, path, os.O_WRONLY), openFile(t, path, os.O_WRONLY)
	writeStringAt(t, slow, "slow", 0)
	writeStringAt(t, fast, "fast", 4)
	require.NoError(t, fast.Close())
	return slow
}

func TestWritersSurviveTheCollectionOfARememberedVersion(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 2}))
	logA, logB := f.getPaths("log")
	saveFile(t, logB, "1")
	idleAppender := openFile(t, logA, os.O_WRONLY|os.O_APPEND)
	appendToFile(t, logA, "2")
	appendToFile(t, logB, "3")
	dataA, dataB := f.getPaths("data")
	saveFile(t, dataB, "")
	slowWriter := openAfterDisjointSave(t, dataA)
	appendToFile(t, dataB, "tail")
	f.reclaimReplacedVersions()

	t.Run("IdleAppender", func(t *testing.T) {
		writeString(t, idleAppender, "4")
		require.NoError(t, idleAppender.Close())
		require.Equal(t, "1234", loadFile(t, logB))
	})
	t.Run("DisjointWriter", func(t *testing.T) {
		require.NoError(t, slowWriter.Close())
		require.Equal(t, "slowfasttail", loadFile(t, dataB))
	})
}

// startCall runs call in the background, and returns the channel of its result.
func startCall(call func() error) chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func TestCallsOnOpenFilesOutlastAMetadataOutage(t *testing.T) {
	const timeout = 5 * time.Second
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 3, MountCount: 2,
		Configure: func(node localcluster.Node, file *config.File) {
			if file.Meta.SessionTimeout.Duration = 2 * time.Minute; node.Name == "mount0" {
				file.Client.Timeout.Duration = timeout
			}
		},
	}))
	open := func(name string, flags int) int {
		a, b := f.getPaths(name)
		if flags&os.O_CREATE == 0 {
			saveFile(t, b, "........")
		}
		return int(openFile(t, a, flags).Fd())
	}
	type transferCall = func(int, []byte, int64) (int, error)
	transfer := func(call transferCall, file int, offset int64, expectedCount int) func() error {
		return func() error {
			if count, err := call(file, []byte("x"), offset); count != expectedCount {
				return fmt.Errorf("count is %d: %w", count, err)
			}
			return nil
		}
	}
	copySource := open("source", os.O_RDONLY)
	copyRange := func(file int, buffer []byte, _ int64) (int, error) {
		return unix.CopyFileRange(copySource, nil, file, nil, len(buffer), 0)
	}
	saveFile(t, f.b+"/disjoint", "........")
	calls := map[string]func() error{
		"read at the end":     transfer(unix.Pread, open("input", os.O_RDONLY), 8, 0),
		"first read, O_RDWR":  transfer(unix.Pread, open("database", os.O_RDWR), 0, 1),
		"first write":         transfer(unix.Pwrite, open("output", os.O_WRONLY), 0, 1),
		"first write, O_EXCL": transfer(unix.Pwrite, open("temporary", os.O_RDWR|os.O_CREATE|os.O_EXCL), 0, 1),
		"first append":        transfer(unix.Pwrite, open("log", os.O_WRONLY|os.O_APPEND), 0, 1),
		"copy":                transfer(copyRange, open("copy", os.O_WRONLY|os.O_CREATE|os.O_TRUNC), 0, 1),
		"disjoint save":       openAfterDisjointSave(t, f.a+"/disjoint").Sync,
	}
	appendToFile(t, f.a+"/log", "+")
	f.reclaimReplacedVersions()

	meta := f.ListNodes(localcluster.RoleMeta)[0]
	require.NoError(t, f.SignalNode(meta, unix.SIGSTOP))
	time.Sleep(lease.DefaultDuration)
	results := make(map[string]chan error)
	for name, call := range calls {
		results[name] = startCall(call)
	}
	time.Sleep(timeout * 3 / 2)
	require.NoError(t, f.SignalNode(meta, unix.SIGCONT))
	for name, result := range results {
		assert.NoError(t, <-result, name)
	}
	require.Equal(t, "slowfast", loadFile(t, f.b+"/disjoint"))
}

func TestWaitingReadOfAGrowingFileBlocksNoUnlink(t *testing.T) {
	requireRoot(t)
	cluster := startCluster(t)
	for _, size := range []int{coldFileBytes, coldFileBytes + 100} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := newFixture(t, cluster)
			a, b := f.getPaths("file")
			content := makeRandomContent(size)
			saveFile(t, b, content)
			reader, resumeStorage, last := openFile(t, a, os.O_RDONLY), f.pauseStorageNodes(t), make([]byte, 1)
			readResult := startCall(func() error {
				_, err := reader.ReadAt(last, int64(size-1))
				return err
			})
			waitForSystemCall(t, "/proc/self/task/*", unix.SYS_PREAD64)
			grower := openFile(t, b, os.O_WRONLY)
			for index, call := range []func() error{
				func() error { return grower.Truncate(2 * int64(size)) }, grower.Close,
				func() error { return unix.Unlink(a) },
			} {
				result := startCall(call)
				waitUntil(t, fmt.Sprint("call ", index, " has returned"), func() bool { return len(result) > 0 })
				require.NoError(t, <-result)
			}
			require.Empty(t, readResult)
			resumeStorage()
			require.NoError(t, <-readResult)
			require.Equal(t, content[size-1:], string(last))
		})
	}
}
