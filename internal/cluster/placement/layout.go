package placement

import (
	"math"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// layout is the input of placement at one map version: the storage nodes with
// a positive weight.
type layout struct {
	members     []member
	domainCount int
	totalWeight float64
	// hasStripeLimits is set if any member has isStripeLimited.
	hasStripeLimits bool
}

type member struct {
	seed   uint64
	weight float64
	domain int
	node   *Node
	// isStripeLimited is described by getStripeCandidates.
	isStripeLimited bool
}

type scoredMember struct {
	*member
	score float64
}

func newLayout(nodes []*Node, version ids.MapVersion) *layout {
	return buildLayout(nodes, func(node *Node) *controlpb.WeightChange {
		return node.record.GetWeightAt(uint64(version))
	})
}

func buildLayout(nodes []*Node, getInputs func(*Node) *controlpb.WeightChange) *layout {
	result := &layout{members: make([]member, 0, len(nodes))}
	domainIndexes := make(map[string]int)
	for _, node := range nodes {
		inputs := getInputs(node)
		weight, failureDomain := inputs.GetWeight(), inputs.GetFailureDomain()
		if weight == 0 {
			continue
		}
		domain, known := domainIndexes[failureDomain]
		if !known || failureDomain == "" {
			domain = result.domainCount
			domainIndexes[failureDomain] = domain
			result.domainCount++
		}
		result.members = append(result.members, member{
			seed: mixBits(uint64(node.ID)), weight: float64(weight), domain: domain, node: node,
			isStripeLimited: inputs.IsStripeLimited,
		})
		result.hasStripeLimits = result.hasStripeLimits || inputs.IsStripeLimited
		result.totalWeight += float64(weight)
	}
	return result
}

// mixBits is the output function of SplitMix64. It is part of the on-disk
// format: a change moves every block.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// getDraw returns a value that is uniform in (0, 1).
func (m *member) getDraw(group Group) float64 {
	return (float64(int64(mixBits(m.seed+uint64(group))>>12)) + 0.5) / (1 << 52)
}

func (m *member) computeScore(draw float64) float64 {
	return m.weight / -math.Log(1-draw)
}

// isOutranked reports whether CopyCount members of target's failure domain, or of
// distinct other ones, have higher scores. target then does not own group, and for
// most groups a few members show that.
func (l *layout) isOutranked(target *member, group Group) bool {
	score := target.computeScore(target.getDraw(group))
	sameDomainCount, otherDomains := 0, make([]int, 0, CopyCount)
	for index := range l.members {
		other := &l.members[index]
		switch {
		case other.computeScore(other.getDraw(group)) <= score:
		case other.domain == target.domain:
			sameDomainCount++
		case !slices.Contains(otherDomains, other.domain):
			otherDomains = append(otherDomains, other.domain)
		}
		if max(sameDomainCount, len(otherDomains)) == CopyCount {
			return true
		}
	}
	return false
}

// getCandidates returns the first count candidates of group. It selects them
// in rounds, each of which takes at most one node per failure domain.
func (l *layout) getCandidates(group Group, count int) []*Node {
	count = min(count, len(l.members))
	candidates := make([]*Node, 0, count)
	for len(candidates) < count {
		candidates = l.appendRound(candidates, group, min(count-len(candidates), l.domainCount))
	}
	return candidates
}

// appendRound appends up to count nodes that are not yet candidates, from
// distinct failure domains, in descending order of score.
func (l *layout) appendRound(candidates []*Node, group Group, count int) []*Node {
	var buffer [fragment.Count + 1]scoredMember
	best := buffer[:0]
	threshold := 0.0
	for index := range l.members {
		current := &l.members[index]
		// As -ln(1-draw) >= draw, most nodes are rejected without the logarithm.
		draw := current.getDraw(group)
		if current.weight <= threshold*draw || slices.Contains(candidates, current.node) {
			continue
		}
		best = insertMember(best, scoredMember{current, current.computeScore(draw)})
		if len(best) >= count {
			best = best[:count]
			threshold = best[count-1].score
		}
	}
	for _, selected := range best {
		candidates = append(candidates, selected.node)
	}
	return candidates
}

// insertMember inserts added into best, which is in descending order of score
// and holds only the highest score of each failure domain.
func insertMember(best []scoredMember, added scoredMember) []scoredMember {
	index := 0
	for index < len(best) && best[index].domain != added.domain {
		index++
	}
	if index == len(best) {
		best = append(best, added)
	} else if best[index].score >= added.score {
		return best
	}
	for ; index > 0 && best[index-1].score < added.score; index-- {
		best[index] = best[index-1]
	}
	best[index] = added
	return best
}
