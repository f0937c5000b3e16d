package operations

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) countBlockCopies() (count int) {
	for _, node := range f.listNodes() {
		count += node.Blocks
	}
	return count
}

func TestCollectionKeepsLiveRetainedAndOpenData(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/live", 20)
	writeFiles(t, files, "/deleted", 10)
	open, err := f.Connect(t).Open(t.Context(), "/deleted/0")
	require.NoError(t, err)
	require.NoError(t, files.RemoveAll(t.Context(), "/deleted"))

	require.Zero(t, f.collectGarbage(), "history is retained by default")
	require.Equal(t, 9*3, f.collectGarbage("--retention", "0s"))
	contents, err := io.ReadAll(open)
	require.NoError(t, err)
	require.Equal(t, generateContents("/deleted/0"), contents)
	require.NoError(t, open.Close())

	require.Equal(t, 3, f.collectGarbage("--retention", "0s"))
	f.requireFiles("/live", 20)
	f.requireHealthy()
}

func TestCollectionRunsByItselfAcrossFailovers(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t,
		testcluster.Options{StorageCount: 3, Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.GCInterval.Duration, file.Meta.Retention = 100*time.Millisecond, &config.Duration{}
		}}), t}
	files := f.Connect(t)
	stopWriter := f.startWriter("/live")
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		writeFiles(t, files, "/"+node.Name, 10)
		require.NoError(t, f.KillNodes(f.getNode(node.Name)))
		require.NoError(t, files.RemoveAll(t.Context(), "/"+node.Name))
		f.StartStoppedNodes()
	}
	liveCount := stopWriter()
	f.waitUntil("only live blocks remain", func() bool { return f.countBlockCopies() == 3*liveCount })
	f.requireFiles("/live", liveCount)
}

func TestLostMarksAreReplacedWithoutWaitingForInterval(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t,
		testcluster.Options{StorageCount: 4, Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.GCInterval.Duration = time.Hour
		}}), t}
	files := f.Connect(t)
	writeFiles(t, files, "/deleted", 20)
	require.NoError(t, files.RemoveAll(t.Context(), "/deleted"))
	writeFiles(t, files, "/live", 20)
	require.NoError(t, f.KillNodes(f.getNode("storage0")))
	f.collectGarbage("--retention", "0s")

	// The marks that storage0 has not swept do not survive this.
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	f.StartStoppedNodes()
	f.requireHealthy()
	f.waitUntil("only live blocks remain", func() bool { return f.countBlockCopies() == 3*20 })
}

func TestG4SessionSurvivesOutageAndEndsOnItsShards(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/data", 1)
	holder, err := files.OpenFile(t.Context(), "/data/0", os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, holder.Lock(client.LockExclusive))
	waiter, err := f.Connect(t).Open(t.Context(), "/data/0")
	require.NoError(t, err)

	// Neither an outage longer than the session timeout nor an election ends a session.
	metaNodes := f.ListNodes(localcluster.RoleMeta)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, node := range metaNodes {
			require.NoError(t, f.SignalNode(node, signal))
		}
		if signal == syscall.SIGSTOP {
			time.Sleep(6 * time.Second)
		}
	}
	f.requireHealthy()
	require.ErrorIs(t, waiter.TryLock(client.LockShared), syscall.EAGAIN)

	require.NoError(t, files.Close())
	require.NoError(t, waiter.Lock(client.LockShared))
}

func TestQuotaCoversAllShards(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	require.NoError(t, files.Mkdir(t.Context(), "/project", 0o755))
	require.NoError(t, files.SetQuota(t.Context(), "/project", client.QuotaAmount{Bytes: 200_000}))
	for index := range 12 {
		writeFiles(t, files, fmt.Sprint("/project/", index), 1)
	}
	// 120,000 bytes are in use, so 100,000 more exceed the limit.
	writeLargeFile := func() error {
		if err := files.RemoveAll(t.Context(), "/project/0/large"); err != nil {
			return err
		}
		return files.WriteFile(t.Context(), "/project/0/large", bytes.Repeat([]byte{1}, 100_000), 0o644)
	}
	f.waitUntil("the quota is enforced", func() bool { return errors.Is(writeLargeFile(), syscall.EDQUOT) })
	for index := 1; index < 12; index++ {
		require.NoError(t, files.RemoveAll(t.Context(), fmt.Sprint("/project/", index)))
	}
	f.waitUntil("deletions free the quota", func() bool { return writeLargeFile() == nil })
}
