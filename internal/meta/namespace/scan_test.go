package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestScanShowsTheUnresolvedCreationOfAnInode(t *testing.T) {
	c := newClient(t, 2)
	scanCreatedInode := func() *namespacepb.ScannedInode {
		page, err := c.Shards[0].NewReader().ScanInodes(&namespacepb.ScanInodesRequest{})
		require.NoError(t, err)
		require.Len(t, page.Inodes, 1)
		return page.Inodes[0]
	}
	c.DropsDecisions = true
	c.MakeDirectory(root, "directory", 0)
	require.True(t, scanCreatedInode().HasIntent)
	c.DropsDecisions = false
	c.Recover()
	require.False(t, scanCreatedInode().HasIntent)
}
