package filedata

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

const (
	waitTimeout = 20 * time.Second
	pollPeriod  = 5 * time.Millisecond
)

// requireNothingRetained waits until no pin, hold or write buffer is left.
func (s *testStore) requireNothingRetained() {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		return readUnderLock(s.cluster, func() int { return len(s.cluster.pins) + len(s.cluster.holds) }) == 0 &&
			s.buffers.allocatedBytes.Load() == 0 && len(s.holds.listProtections()) == 0 && s.countSharedVersions() == 0
	}, waitTimeout, pollPeriod)
}

// openUploadedWriter returns a writer whose data is uploaded but not committed.
func (s *testStore) openUploadedWriter(data []byte) *Writer {
	writer := s.openWriter(testInode)
	s.write(writer, data, 0)
	require.NoError(s.t, writer.flushBuffers(s.t.Context()))
	return writer
}

// passHorizon checks that holds let the horizon reach the epoch, and collects.
func (s *testStore) passHorizon() {
	s.t.Helper()
	s.cluster.advanceFence()
	s.recordHolds()
	require.True(s.t, s.cluster.advanceFence(), "a pin still stops the horizon")
	s.cluster.collectGarbage()
}

func TestShortOpenWritesNoHold(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	store.replaceFile(testInode, []byte("data"))
	store.requireSaved(testInode, []byte("data"))
	store.requireNothingRetained()
	require.Zero(t, store.cluster.getCounters().holdUpdates)
}

func TestOpenReaderKeepsItsVersionWithoutStoppingTheHorizon(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	store.replaceFile(testInode, []byte("first"))
	reader := store.openReader(testInode)
	store.replaceFile(testInode, []byte("second"))
	store.cluster.collectGarbage()
	store.requireContent(reader, []byte("first"))

	// The store's own background work must replace the pin.
	require.Eventually(t, store.cluster.advanceFence, waitTimeout, 50*time.Millisecond)
	store.cluster.collectGarbage()
	store.requireContent(reader, []byte("first"))

	reader.Close()
	store.requireNothingRetained()
	store.cluster.collectGarbage()
	require.Len(t, store.cluster.blocks, 1)
}

func TestFileOutsideTheScopeDoesNotStopTheHorizon(t *testing.T) {
	cluster := newFakeCluster()
	cluster.holdError = fserr.FromErrno(syscall.EACCES)
	store := newTestStore(t, cluster, 1)
	store.replaceFile(testInode, []byte("first"))
	reader := store.openReader(testInode)
	store.passHorizon()
	reader.Close()
	store.requireNothingRetained()
}

func TestOpenVersionOutsideTheScopeSurvivesItsReplacement(t *testing.T) {
	cluster := newFakeCluster()
	cluster.holdError = fserr.FromErrno(syscall.EACCES)
	store, data := newTestStore(t, cluster, 1), makeData(1, 3000)
	store.replaceFile(testInode, data)
	reader := store.openReader(testInode)
	defer reader.Close()
	store.replaceFile(testInode, []byte("second"))
	store.passHorizon()
	actual := make([]byte, len(data))
	_, err := reader.ReadAt(t.Context(), actual, 0)
	if err == nil {
		require.Equal(t, data, actual)
	}
	knownbug.ExpectFailure(t, "open-file-outside-scope", err != nil, "the open version was collected")
}

func TestG1HeldUploadsCommitAfterManyCycles(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	data := makeData(1, 3000)
	writer := store.openUploadedWriter(data[:1000])
	store.passHorizon()
	store.write(writer, data[1000:], 1000)
	require.NoError(t, writer.flushBuffers(t.Context()))
	store.passHorizon()
	store.save(writer)
	store.passHorizon()
	store.requireSaved(testInode, data)
	require.Equal(t, len(data), store.cluster.getCounters().putBytes)
}

func TestOpenWithAnOldEpochRecordsAHoldOrFails(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	store.replaceFile(testInode, []byte("first"))
	version := store.cluster.lookUp(testInode)
	store.cluster.collectGarbage()
	reader, err := store.OpenReader(t.Context(), version)
	require.NoError(t, err)
	store.replaceFile(testInode, []byte("second"))
	store.cluster.collectGarbage()
	store.requireContent(reader, []byte("first"))

	reader.Close()
	store.requireNothingRetained()
	store.cluster.collectGarbage()
	_, err = store.OpenReader(t.Context(), version)
	require.ErrorIs(t, err, syscall.ESTALE)
	store.requireNothingRetained()
}

func TestG5SaveAfterSessionExpiryStampsItsBlocksAgain(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer := store.openUploadedWriter([]byte("data"))
	store.cluster.expireSession()
	require.True(t, store.cluster.advanceFence())
	store.save(writer)
	store.passHorizon()
	store.requireSaved(testInode, []byte("data"))
}

func TestG5HoldIsRecordedAgainUnderTheNewSession(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer := store.openUploadedWriter([]byte("data"))
	store.passHorizon()
	store.cluster.expireSession()
	store.passHorizon()
	store.save(writer)
	store.requireSaved(testInode, []byte("data"))
}

func TestOpenRepeatsItsHoldAfterSessionExpiry(t *testing.T) {
	for name, expiryErr := range map[string]error{
		"one attempt":      fserr.New(fserr.SessionExpired, "the session has expired"),
		"several attempts": leaderclient.ErrUnknownOutcome,
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(t, newFakeCluster(), 1)
			store.replaceFile(testInode, []byte("data"))
			store.cancel() // Only the open may record the hold.
			store.maintenance.Wait()
			version, firstSession := store.cluster.lookUp(testInode), store.cluster.ID()
			require.True(t, store.cluster.advanceFence())
			store.cluster.beforeMutation = func() error {
				if store.cluster.ID() != firstSession {
					return nil
				}
				store.cluster.expireSession()
				return expiryErr
			}
			reader, err := store.OpenReader(t.Context(), version)
			require.NoError(t, err)
			defer reader.Close()
			require.Len(t, store.cluster.holds, 1)
		})
	}
}

// The trap of G1: the session's current epoch would pass the fence.
func TestG5SaveFailsIfABlockWasSwept(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	store.replaceFile(testInode, []byte("old"))
	store.cancel() // No background hold may save the block.
	store.maintenance.Wait()
	writer := store.openUploadedWriter([]byte("data"))
	store.cluster.expireSession()
	store.cluster.collectGarbage()
	_, err := writer.Save(t.Context(), SaveOptions{})
	fserrtest.RequireKind(t, err, fserr.NotFound)
	store.requireSaved(testInode, []byte("old"))
}

func TestF6WriterThatLostItsLockSessionCannotCommit(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer, lockSession := store.openUploadedWriter([]byte("data")), store.cluster.ID()
	store.cluster.expireSession()
	_, err := writer.Save(t.Context(), SaveOptions{Session: lockSession})
	fserrtest.RequireKind(t, err, fserr.SessionExpired)
	_, err = writer.Save(t.Context(), SaveOptions{})
	require.Error(t, err)
	store.requireSaved(testInode, nil)
}

func TestG1CopiedBlocksOutliveTheirSourceFile(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	data := makeData(1, 2*chunkSize+100)
	store.replaceFile(otherInode, data)
	source, writer := store.openReader(otherInode), store.openWriter(testInode)
	count, err := writer.CopyRange(t.Context(), source, 7, 0, 1<<40)
	require.NoError(t, err)
	require.EqualValues(t, len(data)-7, count)
	source.Close()
	store.replaceFile(otherInode, nil)
	store.passHorizon()
	store.save(writer)
	store.requireSaved(testInode, data[7:])
	require.Equal(t, len(data), store.cluster.getCounters().putBytes, "the copy uploaded bytes")
}

// A pin at the current epoch does not keep an inode that retired earlier.
func TestUnlinkedFileOutlivesSavesAndReopens(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	writer := store.openWriter(testInode)
	store.cluster.unlink(testInode)
	store.passHorizon()
	// updateHolds with a time in the past only releases holds.
	collectWithoutNewHolds := func() {
		store.updateHolds(time.Time{})
		store.cluster.collectGarbage()
	}
	for offset := range 3 {
		store.write(writer, []byte("x"), offset)
		store.save(writer)
		collectWithoutNewHolds()
	}
	store.requireContent(writer, []byte("xxx"))

	reader := store.openReader(testInode)
	writer.Close()
	collectWithoutNewHolds()
	store.requireContent(reader, []byte("xxx"))
	reader.Close()
	store.requireNothingRetained()
}
