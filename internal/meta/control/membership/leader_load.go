package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// After a change of leader, changes wait for the leases of the previous one. So load
// moves a leader only off a node that is busy and far above the mean, and rarely.
const (
	// loadTimeConstant is that of the exponential average of a group's request rate.
	loadTimeConstant = 4 * time.Second
	// A node is overloaded above nodehealth.MinBusyRate requests a second and overloadFactor times the mean.
	overloadFactor = 1.5
	// A move must lower the higher load of its two nodes to maxRemainingLoad of the source's.
	maxRemainingLoad = 0.85
	// A node transfers the leadership of one group after it has been overloaded for overloadDelay, and a
	// group that has moved stays for minLeaderResidence.
	overloadDelay      = 3 * time.Second
	minLeaderResidence = time.Minute
	// A transfer suspends a shard's long leases, and the extensions of hundreds of clients then look like a new
	// overload. So with long leases, a node that is not slow must be overloaded for longLeaseOverloadDelay.
	longLeaseOverloadDelay = time.Minute
)

// LeaderLoad tracks the request rates of the shards, for one term of the control leader.
// Only map edits access it. The zero value is an idle cluster.
type LeaderLoad struct {
	// HasLongLeases means that the cluster has enough clients for those.
	HasLongLeases bool

	now    time.Duration
	groups map[int]*groupLoad
	// overloadTimes has the start of each node's present overload.
	overloadTimes map[uint32]time.Duration
	// relievedUntil has, for each node that was overloaded and slow, when it may get leaderships again.
	relievedUntil map[uint32]time.Duration
	diagnosis     nodehealth.LinkDiagnosis
}

type groupLoad struct {
	// report arrived at or shortly before reportedAt.
	report     *controlpb.GroupReport
	reportedAt time.Duration
	// rate is in requests per second.
	rate        float64
	pinnedUntil time.Duration
}

// RecordReports updates the rates from reports, which is indexed by group id.
func (l *LeaderLoad) RecordReports(reports []*controlpb.GroupReport, now time.Duration) {
	if l.now = now; l.groups == nil {
		l.groups, l.relievedUntil = make(map[int]*groupLoad), make(map[uint32]time.Duration)
	}
	for id, report := range reports {
		if l.groups[id] == nil {
			l.groups[id] = new(groupLoad)
		}
		group := l.groups[id]
		if report == nil || report == group.report || now == group.reportedAt {
			continue
		}
		// A counter is comparable within one term only.
		previous := group.report
		if previous.GetTerm() == report.Term && report.RequestCount >= previous.GetRequestCount() {
			seconds := (now - group.reportedAt).Seconds()
			rate := float64(report.RequestCount-previous.GetRequestCount()) / seconds
			group.rate += (rate - group.rate) * -math.Expm1(-seconds/loadTimeConstant.Seconds())
		}
		group.report, group.reportedAt = report, now
	}
}

// RecordDiagnosis tells the planner which nodes are slow.
func (l *LeaderLoad) RecordDiagnosis(diagnosis nodehealth.LinkDiagnosis) { l.diagnosis = diagnosis }

// canTakeLeadership reports whether a group should move to the node with the given id.
func (p *groupPlanner) canTakeLeadership(id uint32) bool {
	return p.canLead(id) && !slices.Contains(p.load.diagnosis.SlowIDs, id) && p.load.now >= p.load.relievedUntil[id]
}

func (l *LeaderLoad) getRate(group int) float64 {
	if load := l.groups[group]; load != nil {
		return load.rate
	}
	return 0
}

func (l *LeaderLoad) isPinned(group int) bool {
	return l.groups[group] != nil && l.now < l.groups[group].pinnedUntil
}

// getExpectedLeader returns the preferred leader of a group or, if that node cannot lead, its substitute.
func (p *groupPlanner) getExpectedLeader(group int, current nodehealth.Snapshot) uint32 {
	if preferred := p.layout.Groups[group].NodeIds[0]; p.canLead(preferred) {
		return preferred
	}
	return current.Groups[group].GetLeaderId()
}

// measureLoad sets nodeRates and overloadRate.
func (p *groupPlanner) measureLoad(current nodehealth.Snapshot) {
	var totalRate, nodeCount float64
	for group := range p.layout.Groups {
		p.nodeRates[p.getExpectedLeader(group, current)] += p.load.getRate(group)
		totalRate += p.load.getRate(group)
	}
	for _, node := range p.layout.Nodes {
		if p.canLead(node.Id) {
			nodeCount++
		}
	}
	p.overloadRate = max(nodehealth.MinBusyRate, overloadFactor*totalRate/max(nodeCount, 1))
	overloadTimes := make(map[uint32]time.Duration)
	for id, rate := range p.nodeRates {
		if startTime, wasOverloaded := p.load.overloadTimes[id]; rate > p.overloadRate && wasOverloaded {
			overloadTimes[id] = startTime
		} else if rate > p.overloadRate {
			overloadTimes[id] = p.load.now
		}
	}
	p.load.overloadTimes = overloadTimes
}

// offloadNode returns the shard, and its members, whose change of leader relieves an overloaded
// node most. It returns nil members if none does enough, as when one shard is all of the load.
func (p *groupPlanner) offloadNode(source uint32, current nodehealth.Snapshot) (bestGroup int, members []uint32) {
	delay := overloadDelay
	if p.load.HasLongLeases {
		delay = longLeaseOverloadDelay
	}
	if startTime, isOverloaded := p.load.overloadTimes[source]; !isOverloaded || p.load.now-startTime < delay {
		return 0, nil
	}
	bestPeakRate := maxRemainingLoad * p.nodeRates[source]
	// Group 0, the control group, keeps its leader.
	for group := 1; group < len(p.layout.Groups); group++ {
		if p.getExpectedLeader(group, current) != source || p.load.isPinned(group) || !current.IsGroupSettled(group) {
			continue
		}
		rate := p.load.getRate(group)
		for _, target := range p.layout.Groups[group].NodeIds {
			peakRate := max(p.nodeRates[source]-rate, p.nodeRates[target]+rate)
			if p.canTakeLeadership(target) && peakRate < bestPeakRate {
				bestGroup, members, bestPeakRate = group, moveToFront(p.layout.Groups[group].NodeIds, target), peakRate
			}
		}
	}
	if members != nil {
		p.load.groups[bestGroup].pinnedUntil = p.load.now + minLeaderResidence
		delete(p.load.overloadTimes, source)
	}
	return bestGroup, members
}

// isolateHottestShard moves the other shards off a node whose load makes it slow, so that their calls leave its queues.
// Each goes to its least loaded replica, unless that would be overloaded and get nearly the load of source.
func (p *groupPlanner) isolateHottestShard(
	source uint32, current nodehealth.Snapshot, moveShard func(group int, members []uint32),
) {
	var groups []int
	for group := 1; group < len(p.layout.Groups); group++ {
		if p.getExpectedLeader(group, current) == source {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b int) int { return cmp.Compare(p.load.getRate(b), p.load.getRate(a)) })
	// Without its shards the node is fast and leads few groups, which would otherwise attract others at once.
	p.load.relievedUntil[source] = p.load.now + minLeaderResidence
	maxTargetRate := max(maxRemainingLoad*p.nodeRates[source], p.overloadRate)
	for _, group := range groups[min(1, len(groups)):] {
		members := p.layout.Groups[group].NodeIds
		targets := slices.DeleteFunc(slices.Clone(members), func(id uint32) bool {
			return id == source || !p.canTakeLeadership(id) || p.nodeRates[id]+p.load.getRate(group) >= maxTargetRate
		})
		if len(targets) == 0 || !current.IsGroupSettled(group) {
			continue
		}
		target := slices.MinFunc(targets, func(a, b uint32) int { return cmp.Compare(p.nodeRates[a], p.nodeRates[b]) })
		p.load.groups[group].pinnedUntil = p.load.now + minLeaderResidence
		moveShard(group, moveToFront(members, target))
	}
}

// moveToFront returns a copy of members in which leader has changed places with the first.
func moveToFront(members []uint32, leader uint32) []uint32 {
	planned := slices.Clone(members)
	planned[slices.Index(members, leader)], planned[0] = members[0], leader
	return planned
}
