package openfile

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestStatesWithOneCtimeGiveTheFinalLinkCount(t *testing.T) {
	makeState := func(linkCount uint32) metaclient.State {
		attributes := &namespacepb.Attributes{Inode: 2, Mode: syscall.S_IFREG, CtimeNs: 1, LinkCount: linkCount}
		return metaclient.State{InodeState: &namespacepb.InodeState{Attributes: attributes}}
	}
	earlyTime := time.Now()
	f := (&Table{client: &fsclient.Client{Clock: new(hlc.Clock)}}).AcquireFile(makeState(3))
	getLinkCount := func() int { return int(f.GetState().Attributes.LinkCount) }

	f.ObserveRead(makeState(4), earlyTime)
	require.Equal(t, 3, getLinkCount(), "after a read that was concurrent with the first state")
	f.Observe(makeState(2))
	require.Equal(t, 2, getLinkCount(), "after an unlink has resolved")
	f.ObserveRead(makeState(3), earlyTime)
	require.Equal(t, 2, getLinkCount(), "after a delayed read")
	f.Observe(makeState(1))
	f.ObserveRead(makeState(2), time.Now().Add(time.Nanosecond))
	require.Equal(t, 2, getLinkCount(), "after a read that follows a low prediction")
}
