package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaCountChangesUnderLoad(t *testing.T) {
	const groupCount = 13
	f := startFixture(t, 3)
	countReplicas := func() (count int) {
		for _, node := range f.listNodes() {
			count += node.Replicas
		}
		return count
	}
	require.Contains(t, f.RunCommand("node", "set-replicas", "4").Stderr, "expected 3 or 5")
	require.Contains(t, f.RunCommand("node", "set-replicas", "5").Stderr, "add nodes first")
	stopWriter := f.startWriter("/data")
	f.growCluster(5, 3)
	f.requireHealthy()
	f.RequireCommand("node", "set-replicas", "5")
	f.requireHealthy()
	require.Equal(t, 5*groupCount, countReplicas())
	require.Contains(t, f.RequireCommand("status"), "replica count 5")

	// Every group began with a majority of its replicas on these two nodes.
	f.destroyNodes(append(f.getNode("meta0"), f.getNode("meta1")...))
	writeFiles(t, f.Connect(t), "/degraded", 20)
	f.StartStoppedNodes()
	f.requireHealthy()

	f.RequireCommand("node", "set-replicas", "3")
	f.requireHealthy()
	require.Equal(t, 3*groupCount, countReplicas())
	f.requireFiles("/data", stopWriter())
	f.requireFiles("/degraded", 20)
	f.collectGarbage()
}
