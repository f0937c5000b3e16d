package storage

import (
	"bytes"
	"crypto/rand"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// sumClientMetric returns the sum of the counters, or of the histograms' counts, of operation, which may be "".
func sumClientMetric(t *testing.T, registry *prometheus.Registry, name, operation string) (total int) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "vulcan_client_block_"+name &&
				(operation == "" || metric.Label[0].GetValue() == operation) {
				total += int(metric.GetCounter().GetValue()) + int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return total
}

// Two of six machines accept the puts, and then answer nothing until the save has returned (K135). A close must not
// wait for them again in a stamp, and no save may put a block three more times.
func TestSaveReplacesTheCopiesOnStalledMachines(t *testing.T) {
	const machineCount, blockCount = 6, 16
	for _, name := range []string{"close", "clone"} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{
				MetaCount: 1, StorageCount: 2 * machineCount,
				Configure: func(node localcluster.Node, file *config.File) {
					localcluster.AssignRacks(machineCount)(node, file)
					file.Meta.StorageDownTimeout.Duration = time.Hour
					file.Meta.StorageOutTimeout.Duration = 2 * time.Hour
				},
			})
			nodes, registry := cluster.ListNodes(localcluster.RoleStorage), prometheus.NewRegistry()
			listMachineNodes := func(first int) []localcluster.Node { // It returns those of two machines.
				return slices.Concat(nodes[first:][:2], nodes[first+machineCount:][:2])
			}
			writer, err := client.Connect(t.Context(),
				client.Options{ConfigFile: cluster.GetAdminConfigPath(), Registerer: registry})
			require.NoError(t, err)
			defer writer.Close()
			content := make([]byte, blockCount*block.MaxSize)
			_, _ = rand.Read(content)
			save := func() error { _, err := writer.Clone(t.Context(), "/source", "/file"); return err }
			if name == "clone" {
				require.NoError(t, cluster.Connect(t).WriteFile(t.Context(), "/source", content, 0o644))
			} else {
				file, err := writer.OpenFile(t.Context(), "/file", os.O_WRONLY|os.O_CREATE, 0o644)
				require.NoError(t, err)
				_, err = file.Write(content)
				require.NoError(t, err)
				require.Eventually(t, func() bool {
					return sumClientMetric(t, registry, "put_bytes_total", "") == len(content)
				}, waitTimeout, pollInterval)
				save = file.Close
			}

			putBytes := sumClientMetric(t, registry, "put_bytes_total", "")
			for _, node := range listMachineNodes(0) {
				require.NoError(t, cluster.SignalNode(node, syscall.SIGSTOP))
			}
			require.NoError(t, save())
			if name == "close" {
				require.Zero(t, sumClientMetric(t, registry, "call_seconds", "stamp"))
			}
			require.Equal(t, putBytes, sumClientMetric(t, registry, "put_bytes_total", ""))

			// Each block has three copies in distinct domains among the four other machines.
			require.NoError(t, cluster.KillNodes(slices.Concat(listMachineNodes(0), listMachineNodes(2))))
			loaded, err := cluster.Connect(t).ReadFile(t.Context(), "/file")
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, loaded))
		})
	}
}
