package multiraftpb

import "slices"

// IsConfirmedBy reports whether responses, together with the leader, show that no later leader had been
// elected when the first of their calls began. It is false for a nil quorum, and ignores nil responses.
func (q *ReadQuorum) IsConfirmedBy(responses []*GetTermResponse) bool {
	var confirmedCount uint32
	for _, voter := range q.GetVoters() {
		if slices.ContainsFunc(responses, func(response *GetTermResponse) bool {
			return voter.EqualVT(response.GetVoter()) && q.AcceptsResponse(response)
		}) {
			confirmedCount++
		}
	}
	return q != nil && confirmedCount >= q.NeededCount
}

// AcceptsResponse reports whether response, which may be nil, counts toward the quorum.
func (q *ReadQuorum) AcceptsResponse(response *GetTermResponse) bool {
	return response.GetTerm() <= q.GetTerm() && slices.ContainsFunc(q.GetVoters(), response.GetVoter().EqualVT)
}
