package fuse

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyACertainlyUnrelatedProcessSkipsTheSave(t *testing.T) {
	const writerOwner, otherOwner = 7, 8
	exited := exec.Command("true")
	require.NoError(t, exited.Run())
	self, sibling := threadID(os.Getpid()), threadID(unix.Gettid())
	parent, dead := threadID(os.Getppid()), threadID(exited.Process.Pid)

	h := &fileHandle{opener: self}
	require.False(t, h.isUnrelatedProcess(sibling, otherOwner), "a thread of the opener")
	require.False(t, h.isUnrelatedProcess(0, otherOwner), "a thread outside the PID namespace")
	require.True(t, h.isUnrelatedProcess(parent, otherOwner))

	h.recordWriter(parent, writerOwner)
	require.False(t, h.isUnrelatedProcess(parent, writerOwner), "a writer")

	h = &fileHandle{opener: self}
	h.recordWriter(0, 0)
	require.False(t, h.isUnrelatedProcess(parent, otherOwner), "the writer of a mapping is unknown")

	h = &fileHandle{opener: self}
	for owner := range uint64(maxRecordedWriters + 1) {
		h.recordWriter(self, 100+owner)
	}
	require.False(t, h.isUnrelatedProcess(parent, otherOwner), "some writers were not recorded")

	h = &fileHandle{opener: dead}
	require.False(t, h.isUnrelatedProcess(parent, otherOwner), "the opener's process is unknown")
}
