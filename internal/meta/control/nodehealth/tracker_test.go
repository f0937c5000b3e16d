package nodehealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestGroupIsNotLeaderlessWhileAFollowerReceivesHeartbeats(t *testing.T) {
	layout := controlpb.NewMetadataLayout(make([]string, 3), 12, 3)
	tracker, clusterMap := NewTracker(time.Minute), &controlpb.ClusterMap{Metadata: layout}
	followed := []*controlpb.GroupReport{{GroupId: 1, LeaderId: 2}}
	tracker.RecordMetadata(3, &controlpb.MetadataHeartbeatRequest{FollowedGroups: followed}, time.Minute)
	for age, expectedLeaderID := range map[time.Duration]uint32{0: 2, 2 * followerReportLifetime: 0} {
		current := tracker.GetHealth(clusterMap, time.Minute+age)
		require.Nil(t, current.Groups[1], "the planner must not rely on a follower")
		tracker.AddFollowerReports(current, time.Minute+age)
		require.Equal(t, expectedLeaderID, current.Groups[1].GetLeaderId())
	}
}
