package membership

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// runUnderLoad plans 12 nodes for five minutes. getRate gets the index of a shard among those
// that node 2 leads at first, or -1. It returns the leader moves and the highest load at the end.
func runUnderLoad(
	getRate func(index int) uint64, impairedID uint32, beforePlan func(*LeaderLoad, *controlpb.MetadataLayout),
) (moveCount int, peakRate uint64) {
	layout := newLayout(12, 0)
	current := nodehealth.Snapshot{ClusterMap: &controlpb.ClusterMap{Version: 1, Metadata: layout}}
	current.IsMetadataUp = slices.Repeat([]bool{true}, len(layout.Nodes))
	if impairedID != 0 {
		layout.FindNode(impairedID).Impairment = "its links lose packets"
	}
	rates, index := make([]uint64, len(layout.Groups)), 0
	for id, group := range layout.Groups[1:] {
		if rates[id+1] = getRate(-1); group.NodeIds[0] == 2 {
			rates[id+1] = getRate(index)
			index++
		}
	}
	var load LeaderLoad
	for now := nodehealth.TickInterval; now < 5*time.Minute; now += nodehealth.TickInterval {
		nodeRates := make(map[uint32]uint64)
		current.Groups = nil
		for id, group := range current.ClusterMap.Metadata.Groups {
			leaderID := group.NodeIds[0]
			if leaderID == impairedID {
				leaderID = group.NodeIds[1]
			}
			nodeRates[leaderID] += rates[id]
			current.Groups = append(current.Groups, &controlpb.GroupReport{
				IsSettled: true, MemberIds: group.NodeIds, LeaderId: leaderID, Term: uint64(leaderID),
				RequestCount: rates[id] * uint64(now) / uint64(time.Second),
			})
		}
		peakRate = slices.Max(slices.Collect(maps.Values(nodeRates)))
		load.RecordReports(current.Groups, now)
		if now >= 3*time.Second && beforePlan != nil {
			beforePlan(&load, current.ClusterMap.Metadata)
		}
		editor := NewEditor(current.ClusterMap)
		editor.RebalanceGroups(current, &load)
		for id, group := range editor.Next.Metadata.Groups {
			if group.NodeIds[0] != current.Groups[id].MemberIds[0] {
				moveCount++
			}
		}
		current.ClusterMap = editor.Next
	}
	return moveCount, peakRate
}

func TestLoadMovesFewLeaders(t *testing.T) {
	for name, test := range map[string]struct {
		hotCount          int
		hotRate, coldRate uint64
		impairedID        uint32
		expectedMoveCount int
		expectedPeakRate  uint64
	}{
		"even load":       {0, 0, 5000, 0, 0, 20000},
		"light load":      {4, 200, 1, 0, 0, 800},
		"one hot shard":   {1, 20000, 500, 0, 0, 21500},
		"three hot":       {3, 8000, 500, 0, 2, 10000},
		"impaired target": {2, 8000, 0, 3, 1, 8000},
	} {
		t.Run(name, func(t *testing.T) {
			moveCount, peakRate := runUnderLoad(func(index int) uint64 {
				if index >= 0 && index < test.hotCount {
					return test.hotRate
				}
				return test.coldRate
			}, test.impairedID, nil)
			require.Equal(t, test.expectedMoveCount, moveCount)
			require.Equal(t, test.expectedPeakRate, peakRate)
		})
	}
}

func TestOverloadedNodeKeepsOnlyItsHottestShard(t *testing.T) {
	getRate := func(index int) uint64 {
		if index == 1 {
			return 20000
		}
		return 500
	}
	diagnosis := nodehealth.LinkDiagnosis{SlowIDs: []uint32{2}, OverloadedIDs: []uint32{2}}
	recordDiagnosis := func(load *LeaderLoad, _ *controlpb.MetadataLayout) { load.RecordDiagnosis(diagnosis) }
	moveCount, peakRate := runUnderLoad(getRate, 0, recordDiagnosis)
	require.EqualValues(t, 20000, peakRate)
	require.LessOrEqual(t, moveCount, 4, "three shards leave, and one more move evens the counts of the other nodes")

	diagnosis.SlowIDs = []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	moveCount, _ = runUnderLoad(getRate, 0, recordDiagnosis)
	require.Zero(t, moveCount, "no shard moves to a slow node")
}

func TestRelievedNodeGetsNoShardForAMinute(t *testing.T) {
	var leaderCount int
	runUnderLoad(func(int) uint64 { return 500 }, 0, func(load *LeaderLoad, layout *controlpb.MetadataLayout) {
		leaderCount = 0
		for _, group := range layout.Groups[1:] {
			if group.NodeIds[0] == 2 {
				leaderCount++
			}
		}
		if load.now < 5*time.Second {
			load.RecordDiagnosis(nodehealth.LinkDiagnosis{SlowIDs: []uint32{2}, OverloadedIDs: []uint32{2}})
		} else if load.RecordDiagnosis(nodehealth.LinkDiagnosis{}); load.now < minLeaderResidence {
			require.Equal(t, 1, leaderCount, "at %s", load.now)
		}
	})
	require.GreaterOrEqual(t, leaderCount, 3)
}

func TestShardWithLongLeasesMovesOnlyAfterAMinuteOfOverload(t *testing.T) {
	getRate := func(index int) uint64 {
		if index >= 0 {
			return 8000
		}
		return 500
	}
	initial := newLayout(12, 0)
	moveCount, _ := runUnderLoad(getRate, 0, func(load *LeaderLoad, layout *controlpb.MetadataLayout) {
		if load.HasLongLeases = true; load.now < time.Minute {
			require.True(t, initial.EqualVT(layout), "a shard has moved at %s", load.now)
		}
	})
	require.Positive(t, moveCount)
}
