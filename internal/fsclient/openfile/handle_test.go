package openfile

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

func TestOnlyACertainlyUnrelatedProcessSkipsTheSave(t *testing.T) {
	const writerOwner, otherOwner = 7, 8
	exited := exec.Command("true")
	require.NoError(t, exited.Run())
	self, sibling := procfs.ThreadID(os.Getpid()), procfs.ThreadID(unix.Gettid())
	parent, dead := procfs.ThreadID(os.Getppid()), procfs.ThreadID(exited.Process.Pid)
	other := Actor{Thread: parent, LockOwner: otherOwner}

	h := &Handle{opener: self}
	require.False(t, h.isUnrelatedProcess(Actor{Thread: sibling, LockOwner: otherOwner}), "a thread of the opener")
	require.False(t, h.isUnrelatedProcess(Actor{LockOwner: otherOwner}), "a thread outside the PID namespace")
	require.True(t, h.isUnrelatedProcess(other))

	h.recordWriter(Actor{Thread: parent, LockOwner: writerOwner})
	require.False(t, h.isUnrelatedProcess(Actor{Thread: parent, LockOwner: writerOwner}), "a writer")

	h = &Handle{opener: self}
	h.recordWriter(Actor{Thread: 0, LockOwner: 0})
	require.False(t, h.isUnrelatedProcess(other), "the writer of a mapping is unknown")

	h = &Handle{opener: self}
	for owner := range uint64(maxRecordedWriters + 1) {
		h.recordWriter(Actor{Thread: self, LockOwner: 100 + owner})
	}
	require.False(t, h.isUnrelatedProcess(other), "some writers were not recorded")

	h = &Handle{opener: dead}
	require.False(t, h.isUnrelatedProcess(other), "the opener's process is unknown")
}
