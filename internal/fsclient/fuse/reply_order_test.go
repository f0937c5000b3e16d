package fuse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestReplyAfterAnotherThreadsNewCtimeNeedsAnInvalidation(t *testing.T) {
	for secondCtime, expected := range map[int64]bool{1: false, 2: true} {
		var history replyHistory
		history.recordReply(100, &namespacepb.Attributes{CtimeNs: 1}, time.Now())
		history.recordReply(100, &namespacepb.Attributes{CtimeNs: secondCtime}, time.Now())
		require.False(t, history.hasOutdatedReply)
		history.recordReply(200, &namespacepb.Attributes{CtimeNs: secondCtime}, time.Now())
		require.Equal(t, expected, history.hasOutdatedReply, "ctime %d", secondCtime)
	}
}
