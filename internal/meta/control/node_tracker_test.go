package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestGroupIsNotLeaderlessWhileAFollowerReceivesHeartbeats(t *testing.T) {
	tracker, clusterMap := newNodeTracker(time.Minute), &controlpb.ClusterMap{Metadata: newLayout(3, 0)}
	followed := []*controlpb.GroupReport{{GroupId: 1, LeaderId: 2}}
	tracker.recordMetadata(3, &controlpb.MetadataHeartbeatRequest{FollowedGroups: followed}, time.Minute)
	for age, expectedLeaderID := range map[time.Duration]uint32{0: 2, 2 * followerReportLifetime: 0} {
		current := tracker.getHealth(clusterMap, time.Minute+age)
		require.Nil(t, current.groups[1], "the planner must not rely on a follower")
		tracker.addFollowerReports(current, time.Minute+age)
		require.Equal(t, expectedLeaderID, current.groups[1].GetLeaderId())
	}
}
