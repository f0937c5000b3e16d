package filedata

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestEachSaveCostsOnlyTheNewBytes(t *testing.T) {
	const stepBytes, stepCount = chunkSize + 1<<20, 10
	store := newTestStore(t, newFakeCluster(), 1)
	data, writer := makeData(1, stepCount*stepBytes), store.openWriter(testInode)
	for step := range stepCount {
		before := store.cluster.getCounters()
		for offset := step * stepBytes; offset < (step+1)*stepBytes; offset += 64 << 10 {
			store.write(writer, data[offset:][:64<<10], offset)
		}
		store.save(writer)
		after := store.cluster.getCounters()
		require.Equal(t, stepBytes, after.putBytes-before.putBytes)
		require.LessOrEqual(t, after.committedExtents-before.committedExtents, 3)
	}
	require.Zero(t, store.cluster.getCounters().fetchedBytes)
	store.requireSaved(testInode, data)
}

func TestFileWrittenBackwardsHasTheSameFullBlocks(t *testing.T) {
	const chunkCount = 10 // More than the write buffers hold.
	store := newTestStore(t, newFakeCluster(), 1)
	data, writer := makeData(1, chunkCount*chunkSize), store.openWriter(testInode)
	for offset := len(data) - 4096; offset >= 0; offset -= 4096 {
		store.write(writer, data[offset:][:4096], offset)
	}
	store.save(writer)
	store.requireSaved(testInode, data)
	require.Equal(t, chunkCount, store.countExtents(testInode))
	store.replaceFile(otherInode, data)
	require.Len(t, store.cluster.blocks, chunkCount)
}

func TestThousandsOfIdleWritersShareBoundedMemory(t *testing.T) {
	const writerCount, writeBytes, roundCount = 5000, 3000, 4 // Twice the write buffers.
	store := newTestStore(t, newFakeCluster(), 1)
	writers := make([]*Writer, writerCount)
	for index := range writers {
		writers[index] = store.openWriter(uint64(100 + index))
	}
	for round := range roundCount {
		for index, writer := range writers {
			store.write(writer, makeData(uint64(index), roundCount*writeBytes)[round*writeBytes:][:writeBytes],
				round*writeBytes)
			require.LessOrEqual(t, store.buffers.allocatedBytes.Load(), int64(minWriteBufferBytes))
		}
	}
	for index, writer := range writers {
		store.save(writer)
		writer.Close()
		store.requireSaved(uint64(100+index), makeData(uint64(index), roundCount*writeBytes))
	}
	store.requireNothingRetained()
}

func TestWriteBlocksWhileUploadsAreStalled(t *testing.T) {
	cluster, resume := newFakeCluster(), make(chan struct{})
	cluster.beforePut = func() error {
		<-resume
		return nil
	}
	store := newTestStore(t, cluster, 1)
	data, writer := makeData(1, minWriteBufferBytes+chunkSize), store.openWriter(testInode)
	store.write(writer, data[:minWriteBufferBytes], 0)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, writer.Append(ctx, data[minWriteBufferBytes:]), context.DeadlineExceeded)
	store.requireContent(writer, data[:minWriteBufferBytes])

	close(resume)
	require.NoError(t, writer.Append(t.Context(), data[minWriteBufferBytes:]))
	store.save(writer)
	store.requireSaved(testInode, data)
}

func TestConcurrentWritersAndLiveReadersUnderMemoryPressure(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 8<<20)
	var jobs sync.WaitGroup
	for inode := range uint64(12) {
		data, writer := makeData(inode, chunkSize+300_000), store.openWriter(100+inode)
		liveReader := writer.OpenReader()
		jobs.Go(func() {
			defer writer.Close()
			for piece := range slices.Chunk(data, 100_000) {
				assert.NoError(t, writer.Append(t.Context(), piece))
			}
			_, err := writer.Save(t.Context(), SaveOptions{})
			assert.NoError(t, err)
			assert.NoError(t, writer.WriteAt(t.Context(), make([]byte, len(data)), 0))
		})
		jobs.Go(func() {
			defer liveReader.Close()
			actual := make([]byte, len(data))
			for position := 0; position < len(data) && !t.Failed(); time.Sleep(time.Millisecond) {
				count, err := liveReader.ReadAt(t.Context(), actual[position:], int64(position))
				assert.NoError(t, err)
				position += count
			}
			assert.True(t, bytes.Equal(data, actual))
		})
	}
	jobs.Wait()
	store.requireNothingRetained()
}

func TestF3FailedUploadStaysFailedAndKeepsThePreviousVersion(t *testing.T) {
	cluster := newFakeCluster()
	var isFull atomic.Bool
	cluster.beforePut = func() error {
		if isFull.Load() {
			return fserr.New(fserr.NoSpace, "injected")
		}
		return nil
	}
	store := newTestStore(t, cluster, 1)
	store.replaceFile(testInode, []byte("old"))
	isFull.Store(true)
	writer := store.openWriter(testInode)
	store.write(writer, []byte("new"), 0)
	for range 2 {
		_, err := writer.Save(t.Context(), SaveOptions{})
		require.Equal(t, syscall.ENOSPC, fserr.ToErrno(err))
		isFull.Store(false)
	}
	require.Error(t, writer.Append(t.Context(), []byte("more")))
	_, err := writer.ReadAt(t.Context(), make([]byte, 3), 0)
	require.Error(t, err, "lost bytes must not read as the old ones or as zeros")
	store.requireSaved(testInode, []byte("old"))
	writer.Close()
	store.requireNothingRetained()
}

func TestF4ConcurrentAppendersLoseNothingAndTheTailIsMerged(t *testing.T) {
	const appendCount = 3000
	store := newTestStore(t, newFakeCluster(), 1)
	writers := []*Writer{store.openWriter(testInode), store.openWriter(testInode), store.openWriter(testInode)}
	first, random := store.cluster.lookUp(testInode), rand.New(rand.NewPCG(1, 0))
	var expected []byte
	for index := range appendCount {
		line, writer := fmt.Appendf(nil, "%099d\n", index), writers[random.IntN(len(writers))]
		require.NoError(t, writer.Append(t.Context(), line))
		store.save(writer)
		expected = append(expected, line...)
	}
	require.True(t, store.cluster.lookUp(testInode).Extends(first), "merging must not end the lineage")
	store.requireSaved(testInode, expected)
	require.Less(t, store.countExtents(testInode), 40)
	require.Less(t, store.cluster.getCounters().putBytes, 25*len(expected))
}

func TestRepeatedPageOverwritesAreCompacted(t *testing.T) {
	const pageBytes = 1024
	store := newTestStore(t, newFakeCluster(), 0)
	data, random := makeData(1, 1024*pageBytes), rand.New(rand.NewPCG(1, 0))
	store.replaceFile(testInode, data)
	writer := store.openWriter(testInode)
	for index := range uint64(500) {
		offset := random.IntN(1024) * pageBytes
		copy(data[offset:], makeData(index+2, pageBytes))
		store.write(writer, data[offset:][:pageBytes], offset)
		store.save(writer)
		require.LessOrEqual(t, store.countExtents(testInode), maxChunkExtents+2*compactionPeriod)
	}
	store.requireSaved(testInode, data)
}

func TestF5LiveReaderSeesExtensionsButNoOverwrite(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer := store.openWriter(testInode)
	store.write(writer, []byte("ab"), 0)
	liveReader := writer.OpenReader()
	store.save(writer)
	store.write(writer, []byte("cd"), 2)
	store.requireContent(liveReader, []byte("abcd"))
	store.write(writer, []byte("XYZ"), 3)
	require.True(t, writer.GetStatus().ExtendsBase)
	require.NoError(t, writer.Truncate(t.Context(), 1))
	require.False(t, writer.GetStatus().ExtendsBase)
	store.save(writer)
	writer.Close()
	require.Eventually(t, func() bool { return store.buffers.allocatedBytes.Load() == 0 }, waitTimeout, pollPeriod)
	store.passHorizon()
	store.requireContent(liveReader, []byte("abcd"))
}

func TestLongBlockListIsPublishedThroughDrafts(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 0)
	writer, data := store.openWriter(testInode), make([]byte, 2*(namespacepb.MaxCommitExtents+100)-1)
	for offset := 0; offset < len(data); offset += 2 {
		data[offset] = byte(offset) | 1
		store.write(writer, data[offset:][:1], offset)
	}
	store.save(writer)
	require.Equal(t, 1, store.cluster.getCounters().draftCount)
	store.requireSaved(testInode, data)
}

func TestF4AppendOfSeveralCommitsIsOneVersion(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer, other := store.openWriter(testInode), store.openWriter(testInode)
	data := makeData(1, 2*namespacepb.MaxCommitExtents+100)
	require.NoError(t, writer.Append(t.Context(), data))
	require.NoError(t, writer.flushBuffers(t.Context()))
	// One extent per byte stands for one per block.
	plan := writer.planCommit(SaveOptions{})
	whole := plan.extents[0]
	plan.extents = nil
	for offset := range whole.length {
		plan.extents = append(plan.extents, whole.clip(offset, offset+1))
	}
	require.NoError(t, other.Append(t.Context(), []byte("other")))
	store.save(other)
	_, err := plan.run(t.Context())
	require.NoError(t, err)
	store.requireSaved(testInode, append([]byte("other"), data...))
	require.EqualValues(t, 2, store.cluster.counters.draftCount,
		"only the last of the three commits publishes a version")
}

func TestCommitCarriesTheTimeOfTheLastWrite(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer := store.openWriter(testInode)
	store.write(writer, []byte("a"), 0)
	writeTime := writer.GetStatus().ModifyTime
	store.save(writer)
	require.Equal(t, writeTime, store.cluster.files[testInode].mtime)

	store.write(writer, []byte("b"), 0)
	_, err := writer.Save(t.Context(), SaveOptions{Changes: &namespacepb.AttributeChanges{MtimeNs: new(int64(5))}})
	require.NoError(t, err)
	require.EqualValues(t, 5, store.cluster.files[testInode].mtime)
}

func TestInvalidRangesAndClosedWritersAreRefused(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer := store.openWriter(testInode)
	require.ErrorIs(t, writer.WriteAt(t.Context(), []byte("ab"), namespacepb.MaxFileSize-1), syscall.EFBIG)
	require.ErrorIs(t, writer.Truncate(t.Context(), namespacepb.MaxFileSize+1), syscall.EFBIG)
	require.Equal(t, syscall.EINVAL, fserr.ToErrno(writer.WriteAt(t.Context(), []byte("a"), -1)))
	_, err := writer.ReadAt(t.Context(), make([]byte, 1), -1)
	require.Equal(t, syscall.EINVAL, fserr.ToErrno(err))
	require.False(t, writer.GetStatus().Dirty)
	writer.Close()
	require.ErrorIs(t, writer.Append(t.Context(), []byte("a")), syscall.EBADF)
}
