package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

func TestGroupCommitCoversOneRequestOfEachWaitingThread(t *testing.T) {
	group := groupCommit{coveredThreads: []procfs.ThreadID{1, 2}}
	var results []bool
	for _, thread := range []procfs.ThreadID{1, 1, 3, 2} {
		results = append(results, group.beginRequest(thread))
		group.isServing = false
	}
	require.Equal(t, []bool{true, false, false, true}, results)
}

func TestGroupCommitCoversNothingOnceRequestsOverlap(t *testing.T) {
	group := groupCommit{coveredThreads: []procfs.ThreadID{1, 2}, isServing: true}
	require.False(t, group.beginRequest(1))
	group.isServing = false
	require.False(t, group.beginRequest(2))
}

func TestWriteEndsTheCoverageOfItsThread(t *testing.T) {
	for thread, isCovered := range map[procfs.ThreadID]bool{1: false, 2: true} {
		group := groupCommit{coveredThreads: []procfs.ThreadID{1, 2}}
		group.recordWrite(1)
		require.Equal(t, isCovered, group.beginRequest(thread))
	}
}
