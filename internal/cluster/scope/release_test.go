package scope

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestSessionReleasesItsStateOnAFileThatLeftTheScope(t *testing.T) {
	caller := newCaller(t, false, 1)
	for _, text := range []string{
		"set_lock {inode: 21 lock {type: LOCK_TYPE_UNLOCK}}", "update_hold {inode: 21 release: true}",
	} {
		request := new(namespacepb.MutateRequest)
		require.NoError(t, prototext.Unmarshal([]byte("id {session: 1} "+text), request))
		require.Zero(t, checkRequest(t, caller, request), text)
		request.Id.Session = 2
		require.NotZero(t, checkRequest(t, caller, request), "%s in another client's session", text)
	}
}
