package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestCommitKeepsOnlySetIDThatItsWriterCouldSetLater(t *testing.T) {
	const writerID = 1000
	for name, test := range map[string]struct {
		uid, gid, mode, expected uint32
		writeDelay               time.Duration
	}{
		"earlier write": {writerID, writerID, 0o6755, 0o6755, -time.Second},
		"later write":   {writerID, writerID, 0o6755, 0o755, time.Second},
		"another owner": {0, writerID, 0o4755, 0o755, -time.Second},
		"another group": {writerID, 0, 0o2755, 0o755, -time.Second},
	} {
		f := newFile(t)
		f.AdvanceClock(time.Minute)
		chmodTime := f.Mutate(&namespacepb.SetAttributes{
			Inode: f.inode, Changes: &namespacepb.AttributeChanges{Uid: &test.uid, Gid: &test.gid, Mode: &test.mode},
		}).State.Attributes.CtimeNs
		request := f.NewRequest(&namespacepb.Commit{Inode: f.inode, LastWriteNs: chmodTime + int64(test.writeDelay)})
		request.Caller = &namespacepb.Caller{Uid: writerID, Gid: writerID, CheckPermissions: true}
		response, err := f.Send(request, nil)
		require.NoError(t, err)
		require.Equal(t, test.expected, response.State.Attributes.Mode&0o7777, name)
	}
}
