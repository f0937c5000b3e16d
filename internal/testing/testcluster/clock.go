package testcluster

import (
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (c *Cluster) getClockOffsetPath(node localcluster.Node) string {
	return filepath.Join(c.Directory, node.Name+".clock-offset")
}

// SetClockOffset sets the difference between the wall clock of a node, running or not, and the machine's.
func (c *Cluster) SetClockOffset(node localcluster.Node, offset time.Duration) {
	c.t.Helper()
	require.False(c.t, node.Role == localcluster.RoleMount && c.MountExecutable != "",
		"%s runs %s, which has no adjustable clock", node.Name, c.MountExecutable)
	require.NoError(c.t, clockoffset.SetOffset(c.getClockOffsetPath(node), offset))
}
