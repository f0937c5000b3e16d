package lockqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestCloseNoticeLastsUntilItIsWithdrawnOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inode = 7
		notices := NewCloseNotices()
		notices.RecordNotice(inode, &namespacepb.CloseNotice{Id: 1})
		notices.RecordNotice(inode, &namespacepb.CloseNotice{Id: 2})
		require.ElementsMatch(t, []uint64{inheritedNoticeID, 1, 2}, notices.ListIDs(inode))

		time.Sleep(namespacepb.CloseNoticeTimeout + time.Second)
		notices.RecordNotice(inode, &namespacepb.CloseNotice{Id: 2})
		notices.RemoveExpired(time.Now())
		require.Equal(t, []uint64{2}, notices.ListIDs(inode))
		require.Empty(t, notices.ListIDs(inode+1))

		notices.RecordNotice(inode, &namespacepb.CloseNotice{Id: 2, IsWithdrawn: true})
		notices.RemoveExpired(time.Now())
		require.Empty(t, notices.expiries)
	})
}
