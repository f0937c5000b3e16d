package openfile

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newClosedHandle returns what a call has if it listed a handle just before its Close.
func newClosedHandle() *Handle {
	f := &File{table: new(Table)}
	return &Handle{file: f, view: &View{file: f}, flags: syscall.O_RDWR}
}

func TestF3ClosedHandleSavesNothing(t *testing.T) {
	closed := newClosedHandle()
	// The next writer has reused the view.
	closed.view.mapping.copy = &workingCopy{file: closed.file, failure: errors.New("saved the next writer's copy")}
	require.False(t, closed.needsSave())
	require.NoError(t, closed.save(t.Context()))
	require.False(t, closed.hasStaleContentLocked())
}

func TestLookupWaitsForARunningWriteback(t *testing.T) {
	h := newClosedHandle()
	f, w := h.file, &workingCopy{file: h.file}
	f.handles, f.copies, h.copy, h.view.mapping.copy = []*Handle{h}, []*workingCopy{w}, w, w
	h.isFlushed.Store(true)

	h.writebackMu.RLock()
	done := make(chan struct{}, 1)
	go func() {
		assert.NoError(t, f.WaitForReleases(t.Context()))
		done <- struct{}{}
	}()
	require.Never(t, func() bool { return len(done) > 0 }, 200*time.Millisecond, time.Millisecond)
	h.writebackMu.RUnlock()
	<-done
}

func TestKilledLookupStopsWaitingForAWriteback(t *testing.T) {
	h := newClosedHandle()
	h.writebackMu.RLock()
	defer h.writebackMu.RUnlock()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.False(t, h.needsSaveAfterWriteback(ctx))
}

func TestFstatDoesNotUseAHandleWhoseCloseIsQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const thread = 1 << 30
		v := &View{file: new(File), writerCount: 2}
		for useTime := range int64(2) {
			h := &Handle{file: v.file, view: v, opener: thread, copy: new(workingCopy)}
			h.lastUser.Store(thread)
			h.lastUseTime.Store(1 + useTime)
			v.handles = append(v.handles, h)
		}
		earlier, later := v.handles[0], v.handles[1]
		require.Same(t, later, v.FindHandle(thread))

		later.isFlushed.Store(true)
		later.lastCloser.Store(thread)
		start := time.Now()
		require.Same(t, later, v.FindHandle(thread), "a duplicate was closed")
		require.Same(t, later, v.FindHandle(thread))
		require.Less(t, time.Since(start), 2*releaseTimeout)

		later.lastCloser.Store(thread)
		earlier.copy.handOff.isSuperseded, start = true, time.Now()
		require.Same(t, earlier, v.findHandle(thread, (*Handle).canReplaceInStat))
		require.Zero(t, time.Since(start), "both handles show the same version")

		time.AfterFunc(releaseTimeout/2, func() { later.isClosing.Store(true) })
		require.Same(t, earlier, v.FindHandle(thread))
	})
}
