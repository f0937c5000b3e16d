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

func TestWriterRefusesAViewThatAStatHasSelectedDuringItsOpen(t *testing.T) {
	attributes := &namespacepb.Attributes{Inode: 2, Mode: syscall.S_IFREG, LinkCount: 1}
	state := metaclient.State{InodeState: &namespacepb.InodeState{Attributes: attributes}}
	f := (&Table{client: &fsclient.Client{Clock: new(hlc.Clock)}}).AcquireFile(state)
	writerView, err := f.SelectView(t.Context(), ViewRequest{Kind: SharedView, NewID: 1})
	require.NoError(t, err)
	request := OpenRequest{Flags: syscall.O_WRONLY | syscall.O_TRUNC, Route: AfterOnlyLookup}
	statView, err := f.SelectView(t.Context(), ViewRequest{Kind: SharedView, NewID: 2})
	require.NoError(t, err)
	require.Same(t, writerView, statView)

	h := &Handle{file: f, view: writerView, flags: request.Flags}
	require.ErrorIs(t, writerView.attachLocked(t.Context(), h, preparedOpen{OpenRequest: request}), syscall.ESTALE)
}
