package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestCloseNoticeWaitsForADelayedClose(t *testing.T) {
	const timeoutPollCount = int(releaseTimeout / closeNoticePollInterval)
	f := new(File)
	h := &Handle{file: f}
	f.handles = []*Handle{h}
	held := lockOwner{id: 1}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	f.recordLock(h, held, true)

	// The close of a duplicate costs one timeout.
	notice := &closeNotice{closes: []*descriptorClose{{handle: h}}}
	for range timeoutPollCount - 1 {
		require.True(t, f.pollCloses(notice))
	}
	require.False(t, f.pollCloses(notice))

	notice = &closeNotice{closes: []*descriptorClose{{handle: h}}}
	for pollIndex := range 3 * timeoutPollCount {
		h.isClosing.Store(pollIndex >= timeoutPollCount/2)
		require.True(t, f.pollCloses(notice))
	}
	f.forgetLock(getOwner(held))
	require.False(t, f.pollCloses(notice))
}

func TestCloseNoticeEndsIfItsCloserLocksTheFileAgain(t *testing.T) {
	f := new(File)
	closed, reopened := &Handle{file: f}, &Handle{file: f}
	closed.isClosing.Store(true)
	f.handles = []*Handle{reopened}
	f.recordLock(reopened, lockOwner{id: 1}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE), true)
	previous := &descriptorClose{handle: closed, closer: Actor{LockOwner: 1}, waitTime: releaseTimeout}
	require.False(t, f.pollCloses(&closeNotice{closes: []*descriptorClose{previous}}))
}
