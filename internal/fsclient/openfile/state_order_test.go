package openfile

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestChmodThatLowersTheCtimeIsObserved(t *testing.T) {
	makeState := func(permissions uint32, ctimeNs int64, changeCount uint64) metaclient.State {
		return metaclient.State{InodeState: &namespacepb.InodeState{Attributes: &namespacepb.Attributes{
			Inode: 2, Mode: syscall.S_IFREG | permissions, LinkCount: 1, CtimeNs: ctimeNs, ChangeCount: changeCount,
		}}}
	}
	public, private := makeState(0o666, 20e9, 1), makeState(0o600, 1e9, 2)
	f := (&Table{client: &fsclient.Client{Clock: new(hlc.Clock)}}).AcquireFile(public)
	f.Observe(private)
	require.Equal(t, private.Attributes.Mode, f.GetState().Attributes.Mode)
	f.Observe(public)
	require.Equal(t, private.Attributes.Mode, f.GetState().Attributes.Mode, "after a delayed reply")
}
