package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestChangeCountIncreasesWhenTheCtimeIsLowered(t *testing.T) {
	c := namespacetest.NewClusterWithFormat(t, 1, 1, version.Format2).NewClient()
	c.AdvanceClock(time.Minute)
	before := c.GetAttributes(c.CreateFile(root, "file"))
	require.Zero(t, c.GetAttributes(root).ChangeCount, "format 2 stores no count")
	c.AdvanceClock(-time.Minute)
	c.RaiseFormat()
	c.Mutate(&namespacepb.SetAttributes{
		Inode: before.Inode, Changes: &namespacepb.AttributeChanges{Mode: new(uint32(0o600))},
	})
	after := c.GetAttributes(before.Inode)
	require.Less(t, after.CtimeNs, before.CtimeNs)
	require.Greater(t, after.ChangeCount, before.ChangeCount)
}
