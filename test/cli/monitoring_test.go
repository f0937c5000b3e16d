package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestTopNamesTheBusiestClientDirectoryAndBlock(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	directory := filepath.Join(cluster.Mounts[1], "runs", "busy")
	require.NoError(t, os.MkdirAll(directory, 0o755))
	ctx, stopLoad := context.WithCancel(t.Context())
	var load errgroup.Group
	load.Go(func() error {
		for index := 0; ctx.Err() == nil; index++ {
			name := fmt.Sprint(index)
			if err := os.WriteFile(filepath.Join(directory, name), []byte(name), 0o644); err != nil {
				return err
			}
			if index%4 == 0 {
				if _, err := os.ReadFile(filepath.Join(cluster.Mounts[0], "runs", "busy", name)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	output := cluster.RequireCommand("top", "--json", "--limit", "1", "--duration", "3s")
	stopLoad()
	require.NoError(t, load.Wait())

	var activity client.Activity
	require.NoError(t, json.Unmarshal([]byte(output), &activity))
	require.Equal(t, "mount1", activity.Clients[0].Name)
	require.Equal(t, "/runs/busy", activity.Directories[0].Name)
	require.Positive(t, activity.Blocks[0].BytesPerSecond)
	require.Empty(t, activity.SilentAddresses)
}

func TestDashboardAndAlertsUseExportedMetrics(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 1})
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Mounts[0], "file"), []byte("contents"), 0o644))
	cluster.RequireCommand("gc", "run")
	cluster.RequireCommand("quota", "set", "/", "--files", "1000")
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(node localcluster.Node) bool {
			return strings.Contains(testcluster.ScrapeMetrics(t, node), "vulcan_control_quota_limit")
		})
	}, time.Minute, 100*time.Millisecond, "the control leader has not learnt the quota")
	metricName := regexp.MustCompile(`vulcan_[a-z_]+`)
	isExported := make(map[string]bool)
	for _, node := range cluster.Nodes {
		for _, name := range metricName.FindAllString(testcluster.ScrapeMetrics(t, node), -1) {
			isExported[name] = true
		}
	}

	const directory = "../../packaging/monitoring"
	for _, fileName := range []string{"alerts.yml", "dashboard.json"} {
		contents, err := os.ReadFile(filepath.Join(directory, fileName))
		require.NoError(t, err)
		require.Regexp(t, metricName, string(contents))
		for _, name := range metricName.FindAll(contents, -1) {
			require.True(t, isExported[string(name)], "%s uses %s", fileName, name)
		}
	}
}

func TestAlertsCoverSilentLossesAndSurviveElections(t *testing.T) {
	rules, err := os.ReadFile("../../packaging/monitoring/alerts.yml")
	require.NoError(t, err)
	require.NotRegexp(t, `[^(]vulcan_control_`, string(rules), "a gauge of the control leader must be aggregated")
	for _, metricName := range []string{"vulcan_control_warnings", "vulcan_client_discarded_saves_total"} {
		require.Contains(t, string(rules), metricName)
	}
}
