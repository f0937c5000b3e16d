package shard_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestInstantThatWasReadNeverChanges(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	c.create(root, "before", syscall.S_IFREG)
	request := &namespacepb.ListNameSpansRequest{Directory: root, Name: []byte("after"), TimeNs: time.Now().UnixNano()}
	response, err := callShard(c, root, namespacepb.ListNameSpans, request)
	require.NoError(t, err)
	require.Empty(t, response.Spans)

	// The next command gets the timestamp of one that took 5 s to reach the log.
	for _, node := range c.Nodes {
		node.Endpoint.Clock.Synchronize(time.Now(), time.Now().Add(-5*time.Second).UnixNano())
	}
	c.create(root, "after", syscall.S_IFREG)
	response, err = callShard(c, root, namespacepb.ListNameSpans, request)
	require.NoError(t, err)
	require.Greater(t, response.Spans[0].StartNs, request.TimeNs)
}
