package placement

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// MinCodingNodeCount leaves a node on which the fragments of a failed one are rebuilt.
const MinCodingNodeCount = fragment.Count + 1

// MinSafeSpread is the spread at which a stripe survives as many lost nodes as three copies do. The spread of
// a stripe is the number of distinct indexes that it has on distinct nodes.
const MinSafeSpread = fragment.DataCount + CopyCount - 1

// Stripe has the owner of each fragment index of a placement group. Some are nil if the cluster has too few nodes.
type Stripe [fragment.Count]*Node

// getHolders returns the first count candidates of group, or with fragment.Count the owners of its stripe.
func (l *layout) getHolders(group Group, count int) []*Node {
	if count == fragment.Count {
		return l.getStripeCandidates(group)
	}
	return l.getCandidates(group, count)
}

// getStripeCandidates returns the first fragment.Count candidates of group. It omits a member with isStripeLimited
// from all but its weight's share of the groups, unless it owns the copies or the stripe needs it.
func (l *layout) getStripeCandidates(group Group) []*Node {
	all := l.getCandidates(group, fragment.Count)
	if !l.hasStripeLimits || len(all) < fragment.Count {
		return all
	}
	isOmitted := func(m member) bool {
		// The lowest draws are those with which the member is a candidate anyway.
		return m.isStripeLimited && m.getDraw(group)*l.totalWeight > fragment.Count*m.weight &&
			!slices.Contains(all[:CopyCount], m.node)
	}
	eligible := layout{domainCount: l.domainCount, members: slices.DeleteFunc(slices.Clone(l.members), isOmitted)}
	limited := eligible.getCandidates(group, fragment.Count)
	if len(limited) < fragment.Count || !IsAsSafeAsCopies(limited) && IsAsSafeAsCopies(all) {
		return all
	}
	return limited
}

// GetStripe assigns the indexes to the stripe candidates of group, which begin with GetOwners.
// It takes the pairs of a node and an index in the order of their hashes, so a new candidate moves few fragments.
// The assignment is part of the on-disk format.
func (m *Map) GetStripe(group Group) (stripe Stripe) {
	type pair struct {
		score       uint64
		rank, index uint8
	}
	candidates := m.history[0].getLayout().getStripeCandidates(group)
	pairs := make([]pair, 0, fragment.Count*fragment.Count)
	for rank, node := range candidates {
		for index := range uint8(fragment.Count) {
			score := mixBits(uint64(node.ID)<<32 | uint64(group)<<8 | uint64(index))
			pairs = append(pairs, pair{score, uint8(rank), index})
		}
	}
	slices.SortFunc(pairs, func(left, right pair) int { return cmp.Compare(left.score, right.score) })
	for _, next := range pairs {
		if stripe[next.index] == nil && candidates[next.rank] != nil {
			stripe[next.index], candidates[next.rank] = candidates[next.rank], nil
		}
	}
	return stripe
}

// IsDomainSafe reports whether every index has an owner, and the stripe survives the loss of any failure domain.
func (stripe Stripe) IsDomainSafe() bool {
	return !slices.Contains(stripe[:], nil) && IsAsSafeAsCopies(stripe[:])
}

// IsAsSafeAsCopies reports whether one fragment on each of nodes, with distinct indexes, survives as many lost nodes
// as three copies do, and no failure domain has more of them than a complete stripe can lose.
func IsAsSafeAsCopies(nodes []*Node) bool {
	if len(nodes) < MinSafeSpread {
		return false
	}
	for _, node := range nodes {
		count := 0
		for _, other := range nodes {
			if node.SharesDomain(other) {
				count++
			}
		}
		if count > fragment.ParityCount {
			return false
		}
	}
	return true
}

// CountPlacedNodes returns the number of storage nodes that are active and not out.
func (m *Map) CountPlacedNodes() int { return len(m.history[0].getLayout().members) }

// GetStripeHolders is GetHolders for both fragments and copies.
func (m *Map) GetStripeHolders(group Group) []*Node {
	holders := m.listHolders(group, fragment.Count)
	isListed := func(node *Node) bool { return slices.Contains(holders, node) }
	return append(holders, slices.DeleteFunc(m.GetHolders(group), isListed)...)
}

// IsStripeStale is IsStale for the owners of fragments and the setting of erasure coding (B5).
func (m *Map) IsStripeStale(group Group, version ids.MapVersion) bool {
	return uint64(version) < m.record.Coding.GetChangedVersion() || m.hasListChanged(group, fragment.Count, version)
}
