package openfile

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newClosedHandle returns what a call has if it listed a handle just before its Close.
func newClosedHandle() *Handle {
	f := new(File)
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
		f.WaitForReleases(t.Context())
		done <- struct{}{}
	}()
	require.Never(t, func() bool { return len(done) > 0 }, 200*time.Millisecond, time.Millisecond)
	h.writebackMu.RUnlock()
	<-done
}
