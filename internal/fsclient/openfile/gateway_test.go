package openfile

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestClaimingOpenAcceptsTheResultOfARunningLocalCommit(t *testing.T) {
	makeState := func(id uint64) metaclient.State {
		return metaclient.State{InodeState: &namespacepb.InodeState{Version: &namespacepb.Version{Number: id}}}
	}
	for name, test := range map[string]struct {
		baseID                  uint64
		isCommitting, isRefused bool
	}{
		"commit of the reported version": {baseID: 5, isCommitting: true},
		"no commit":                      {baseID: 5, isRefused: true},
		"commit of a foreign version":    {baseID: 6, isCommitting: true, isRefused: true},
	} {
		w := &workingCopy{isCommitting: test.isCommitting}
		w.status.Base = filedata.Version{ID: test.baseID}
		f := &File{newest: makeState(6), copies: []*workingCopy{w}}
		h := &Handle{file: f, flags: syscall.O_RDWR, sharing: applications.SharedWithClaim}
		request := preparedOpen{OpenRequest: OpenRequest{Flags: h.flags, ReportedState: new(makeState(5))}}
		request.base = h.findReportedBaseLocked(request.OpenRequest)
		require.Equal(t, test.isRefused, h.missesClaimedVersion(request), name)
	}
}
