package metaclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestAcknowledgementOfAQueryStatesThatItsReportHasFailed(t *testing.T) {
	client, server := newScriptedClient(t)
	scriptReplies(server, namespacepb.GetInode, fserr.New(fserr.Unavailable, "injected outage"))
	client.SetLeaseReleaseHook(func(leasepb.Key) {})
	file, readTimeNs := ids.MakeInode(1, 1), client.clock.Now()
	client.RecordRead(file, readTimeNs)
	client.leases.ApplyRecalls(1, &namespacepb.LeaseUpdate{
		Cursor:  &namespacepb.RecallCursor{Term: 1, Sequence: 1},
		Recalls: []*namespacepb.LeaseKey{leasepb.MakeReaderKey(file).Encode()},
	})
	require.Equal(t, readTimeNs, client.leases.ReleaseRecalledKeys()[1].UnreportedReadTimeNs)
	require.Equal(t, readTimeNs, client.leases.BeginCall(1).Request.Acknowledged.UnreportedReadTimeNs)
}
