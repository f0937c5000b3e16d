package control

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/space"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// newSpaceHealth describes nodes of 10,000 bytes. Each letter of domains is one node's failure domain.
func newSpaceHealth(domains string, availableBytes ...uint64) (current nodehealth.Snapshot) {
	const capacityBytes = 10_000
	for index, available := range availableBytes {
		node := &controlpb.StorageNode{FailureDomain: domains[index : index+1], CapacityBytes: capacityBytes}
		node.Weights = []*controlpb.WeightChange{{Weight: 1}}
		report := &controlpb.StorageReport{AvailableBytes: available, UsedBytes: capacityBytes - available}
		current.Storage = append(current.Storage, nodehealth.StorageNode{Node: node, Report: report})
	}
	return current
}

func TestFreeSpaceNeedsThreeFailureDomains(t *testing.T) {
	for expected, current := range map[uint64]nodehealth.Snapshot{
		200: newSpaceHealth("abc", 200, 200, 1600),
		100: newSpaceHealth("abcc", 100, 200, 900, 900),
		300: newSpaceHealth("abcd", 200, 200, 200, 1600),
		400: newSpaceHealth("aaaa", 300, 300, 300, 300),
		0:   newSpaceHealth("ab", 300, 300),
	} {
		freeBytes, _ := space.GetFreeBytes(current)
		require.Equal(t, expected, freeBytes)
	}
}

func TestFullMarkHasHysteresisAndSurvivesElection(t *testing.T) {
	editor := membership.NewEditor(&controlpb.ClusterMap{ClusterFormat: uint32(version.Format2)})
	isFullAfter := func(current nodehealth.Snapshot) bool {
		updateFullness(editor, current, slog.New(slog.DiscardHandler))
		return editor.Next.IsFull
	}
	unreported := newSpaceHealth("abc", 0, 9000, 9000)
	unreported.Storage[0].Report = nil
	require.False(t, isFullAfter(unreported))
	require.False(t, isFullAfter(newSpaceHealth("ab", 9000, 9000)), "too few nodes are an outage")
	require.False(t, isFullAfter(newSpaceHealth("abc", 500, 9000, 9000)))
	require.True(t, isFullAfter(newSpaceHealth("abc", 499, 9000, 9000)))
	require.True(t, isFullAfter(unreported))
	require.True(t, isFullAfter(newSpaceHealth("abc", 600, 9000, 9000)))
	require.False(t, isFullAfter(newSpaceHealth("abc", 625, 9000, 9000)))
}

func TestWritesAreRefusedWhileAShardHasNoMajorityWithSpace(t *testing.T) {
	layout := controlpb.NewMetadataLayout([]string{"a:1", "b:1", "c:1"}, 1, 3)
	editor := membership.NewEditor(&controlpb.ClusterMap{ClusterFormat: uint32(version.Format2), Metadata: layout})
	l := &leader{nodes: nodehealth.NewTracker(time.Minute)}
	for _, fullCount := range []int{0, 1, 2, 3, 1} {
		for index, node := range layout.Nodes {
			disk := &controlpb.MetadataDiskReport{IsFull: index < fullCount}
			l.nodes.RecordMetadata(node.Id, &controlpb.MetadataHeartbeatRequest{Disk: disk}, 0)
		}
		l.updateMetadataFullness(editor)
		require.Equal(t, fullCount >= 2, editor.Next.CopyHeader().RefusesWrites(), "%d full disks", fullCount)
	}
}
