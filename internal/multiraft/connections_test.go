package multiraft_test

import (
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
)

// countAcceptedConnections returns the number of established TCP connections whose local address is a node's.
func (c *testCluster) countAcceptedConnections() (connectionCount int) {
	table, err := os.ReadFile("/proc/net/tcp")
	require.NoError(c.t, err)
	for _, node := range c.Nodes {
		pattern := fmt.Sprintf(`: 0100007F:%04X \S+ 01 `, netip.MustParseAddrPort(node.Address).Port())
		connectionCount += len(regexp.MustCompile(pattern).FindAll(table, -1))
	}
	return connectionCount
}

func TestTwoNodesShareOneConnectionAcrossRestarts(t *testing.T) {
	c := startCluster(t, multirafttest.Options{NodeCount: 2})
	for index := range 3 {
		c.appendCommands(10, 1)
		c.waitUntil("the nodes use two connections", func() bool { return c.countAcceptedConnections() == 1 })
		c.appendCommands(10, 1)
		c.StopNode(index % 2)
		c.StartNode(index % 2)
	}
}
