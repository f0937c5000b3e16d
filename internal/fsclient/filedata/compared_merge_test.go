package filedata

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverwriterWhoseMergesAreOvertakenReplacesNothing(t *testing.T) {
	defaultDelay := maxMergeDelay
	maxMergeDelay = minMergeDelay
	defer func() { maxMergeDelay = defaultDelay }()
	cluster := newFakeCluster()
	store := newTestStore(t, cluster, 1)
	store.replaceFile(testInode, []byte("old"))
	overtaken, writer := cluster.lookUp(testInode), store.openWriter(testInode)
	defer writer.Close()
	store.write(writer, []byte("new"), 0)
	store.replaceFile(testInode, []byte("old, and more"))
	_, err := writer.Save(t.Context(), SaveOptions{Merge: &MergeOptions{
		ReadNewest:        func(context.Context) (Version, error) { return overtaken, nil },
		ListWrittenRanges: func() (RangeSet, bool) { return nil, true },
	}})
	require.ErrorIs(t, err, errMergeOvertaken)
	store.requireSaved(testInode, []byte("old, and more"))
}
