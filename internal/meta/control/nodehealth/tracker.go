package nodehealth

import (
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// MaxHeartbeatTimeout is how long a node counts as up after a heartbeat. The status
// therefore shows a failure before the map does.
const MaxHeartbeatTimeout = 5 * time.Second

// followerReportLifetime is short, because a follower repeats its report for as long as it gets heartbeats.
const followerReportLifetime = time.Second

// Tracker holds the heartbeats that one leader has received. Times are
// readings of the leader's clock.
type Tracker struct {
	heartbeatTimeout time.Duration

	// mu guards the remaining fields. The reports are immutable.
	mu       sync.Mutex
	storage  map[uint32]received[*controlpb.StorageReport]
	metadata map[uint32]received[*controlpb.MetadataHeartbeatRequest]
	groups   map[uint32]received[*controlpb.GroupReport]
	restarts map[uint32]restartSeries
	// inheritedDowntimes has each StorageNode.InheritedDowntime that is not 0.
	inheritedDowntimes map[uint32]time.Duration
	// followedGroups has the latest report of a follower of each group.
	followedGroups map[uint32]received[*controlpb.GroupReport]
	// The sums over all sweeps reported to this leader.
	sweptBlockCount, sweptBytes uint64
	// sweptEpochs has the highest SweptEpoch of each node, whose heartbeats can arrive out of order.
	sweptEpochs map[uint32]uint64
}

type received[Report any] struct {
	report Report
	at     time.Duration
	// previousAt is the arrival of the preceding heartbeat of the same node.
	previousAt time.Duration
}

// NewTracker returns a tracker to which no node has reported.
func NewTracker(downTimeout time.Duration) *Tracker {
	return &Tracker{
		heartbeatTimeout: min(downTimeout, MaxHeartbeatTimeout),
		storage:          make(map[uint32]received[*controlpb.StorageReport]),
		metadata:         make(map[uint32]received[*controlpb.MetadataHeartbeatRequest]),
		restarts:         make(map[uint32]restartSeries),
		groups:           make(map[uint32]received[*controlpb.GroupReport]),

		inheritedDowntimes: make(map[uint32]time.Duration),
		sweptEpochs:        make(map[uint32]uint64),
		followedGroups:     make(map[uint32]received[*controlpb.GroupReport]),
	}
}

// RecordStorage records a heartbeat of the storage node id.
func (t *Tracker) RecordStorage(id uint32, report *controlpb.StorageReport, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if sweptEpoch, isKnown := t.sweptEpochs[id]; isKnown && report.GetSweptEpoch() > sweptEpoch {
		t.sweptBlockCount += report.SweptBlockCount
		t.sweptBytes += report.SweptBytes
	}
	t.sweptEpochs[id] = max(t.sweptEpochs[id], report.GetSweptEpoch())
	t.storage[id] = received[*controlpb.StorageReport]{report: report, at: now, previousAt: t.storage[id].at}
}

// InheritDowntime sets the InheritedDowntime of the storage node id.
func (t *Tracker) InheritDowntime(id uint32, downtime time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inheritedDowntimes[id] = downtime
}

// RecordMetadata records a heartbeat of the metadata node id.
func (t *Tracker) RecordMetadata(id uint32, heartbeat *controlpb.MetadataHeartbeatRequest, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.metadata[id] = received[*controlpb.MetadataHeartbeatRequest]{
		report: heartbeat, at: now, previousAt: t.metadata[id].at,
	}
	for _, report := range heartbeat.Groups {
		if report.Term >= t.groups[report.GroupId].report.GetTerm() {
			t.groups[report.GroupId] = received[*controlpb.GroupReport]{report: report, at: now}
		}
	}
	for _, report := range heartbeat.FollowedGroups {
		t.followedGroups[report.GroupId] = received[*controlpb.GroupReport]{report: report, at: now}
	}
}

// AddFollowerReports completes current for the status, where a group's leader works but does not
// reach this node. Changes of the map rest on the reports of leaders only.
func (t *Tracker) AddFollowerReports(current Snapshot, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, report := range current.Groups {
		if last := t.followedGroups[uint32(id)]; report == nil && now-last.at <= followerReportLifetime {
			current.Groups[id] = last.report
		}
	}
}

// GetSweptTotals returns the sums over all reported sweeps.
func (t *Tracker) GetSweptTotals() (blockCount, bytes uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sweptBlockCount, t.sweptBytes
}

// GetHealth returns the state of the nodes and groups of clusterMap at the time now.
func (t *Tracker) GetHealth(clusterMap *controlpb.ClusterMap, now time.Duration) Snapshot {
	t.mu.Lock()
	defer t.mu.Unlock()
	result := Snapshot{ClusterMap: clusterMap, Storage: make([]StorageNode, len(clusterMap.GetStorageNodes()))}
	for index, node := range clusterMap.GetStorageNodes() {
		last, isKnown := t.storage[node.Id]
		hasHeartbeat := isKnown && now-last.at <= t.heartbeatTimeout
		isUp := hasHeartbeat && node.Impairment == ""
		if isUp {
			delete(t.inheritedDowntimes, node.Id)
		}
		result.Storage[index] = StorageNode{
			Node: node, Report: last.report, HeartbeatAge: now - last.at,
			HasHeartbeat: hasHeartbeat, IsUp: isUp, InheritedDowntime: t.inheritedDowntimes[node.Id],
			IsRestarting: t.restarts[node.Id].isLoop(now),
		}
	}
	for _, node := range clusterMap.GetMetadata().GetNodes() {
		last, isKnown := t.metadata[node.Id]
		result.IsMetadataUp = append(result.IsMetadataUp, isKnown && now-last.at <= t.heartbeatTimeout)
	}
	result.Groups = make([]*controlpb.GroupReport, len(clusterMap.GetMetadata().GetGroups()))
	for id := range result.Groups {
		if last := t.groups[uint32(id)]; now-last.at <= t.heartbeatTimeout {
			result.Groups[id] = last.report
		}
		result.HasRejoiningMember = append(result.HasRejoiningMember,
			t.hasRejoiningMemberLocked(clusterMap.Metadata, uint32(id), now))
	}
	result.IsSplitTargetUnsettled = t.isSplitTargetUnsettledLocked(clusterMap.GetMetadata(), now)
	return result
}

func (t *Tracker) hasRejoiningMemberLocked(layout *controlpb.MetadataLayout, group uint32, now time.Duration) bool {
	return slices.ContainsFunc(layout.ListPlannedMembers(group), func(node uint32) bool {
		last, isKnown := t.metadata[node]
		return isKnown && now-last.at <= t.heartbeatTimeout && !slices.Contains(last.report.SettledGroupIds, group)
	})
}

// isSplitTargetUnsettledLocked is false while the target is planned on its first disks, so that the creation of
// its group is no problem.
func (t *Tracker) isSplitTargetUnsettledLocked(layout *controlpb.MetadataLayout, now time.Duration) bool {
	split := layout.GetSplit()
	if split == nil {
		return false
	}
	planned, last := layout.ListPlannedMembers(split.Target), t.groups[split.Target]
	hasOtherDisk := slices.ContainsFunc(planned, func(node uint32) bool {
		heartbeat := t.metadata[node].report
		return heartbeat != nil && !slices.Contains(split.DiskIds, heartbeat.DiskId)
	})
	return hasOtherDisk && (now-last.at > t.heartbeatTimeout || !last.report.GetIsSettled() ||
		!slices.Equal(last.report.MemberIds, planned) || t.hasRejoiningMemberLocked(layout, split.Target, now))
}

// ListOutdatedNodes returns the servers whose last heartbeat to this leader, if
// any, lacks the newest format. Storage nodes that are out do not count, since a
// large cluster always has some; checkNewestFormat refuses them if they return
// with an old release.
func (t *Tracker) ListOutdatedNodes(clusterMap *controlpb.ClusterMap) (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isOutdated := func(field uint32) bool { return version.DecodeFormat(field) < version.NewestFormat }
	for _, node := range clusterMap.GetMetadata().GetNodes() {
		if node.State != stateRemoved && isOutdated(t.metadata[node.Id].report.GetNewestFormat()) {
			names = append(names, node.Name)
		}
	}
	for _, node := range clusterMap.GetStorageNodes() {
		if node.IsExpected() && isOutdated(t.storage[node.Id].report.GetNewestFormat()) {
			names = append(names, node.Name)
		}
	}
	return names
}

// GetMetadataReport returns a node's last heartbeat to this leader, or nil, and whether the node may be
// running. That is assumed until the heartbeat timeout expires.
func (t *Tracker) GetMetadataReport(id uint32, now time.Duration) (*controlpb.MetadataHeartbeatRequest, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.metadata[id]
	return last.report, now-last.at <= t.heartbeatTimeout
}

// HasLeader reports whether a leader of the group, which the map may lack, has reported recently.
func (t *Tracker) HasLeader(group uint32, now time.Duration) bool {
	return t.GetLeaderReport(group, now) != nil
}

// GetLeaderReport returns the recent report of a group's leader, or nil. The map need not have the group.
func (t *Tracker) GetLeaderReport(group uint32, now time.Duration) *controlpb.GroupReport {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last := t.groups[group]; now-last.at <= t.heartbeatTimeout {
		return last.report
	}
	return nil
}

// ReliesOnReportBefore reports whether a node counts as up by a heartbeat that it may have sent before startTime.
func (t *Tracker) ReliesOnReportBefore(startTime, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	expiryTime := now - t.heartbeatTimeout
	return hasReportBefore(t.storage, startTime, expiryTime) || hasReportBefore(t.metadata, startTime, expiryTime)
}

// hasReportBefore ignores the reports that arrived before expiryTime. The first to arrive after
// startTime may have been in flight, but a node builds the next one only after that call has ended.
func hasReportBefore[Report any](reports map[uint32]received[Report], startTime, expiryTime time.Duration) bool {
	for _, last := range reports {
		if last.at >= expiryTime && last.previousAt <= startTime { // The clock advances in ticks.
			return true
		}
	}
	return false
}
