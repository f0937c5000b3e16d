package namespacepb

import "cmp"

// Instant is a position in history.
type Instant struct {
	TimeNs int64
	// IsBeforeUpgrade is set if TimeNs derives from a record of format 1, whose
	// clock could be far in the future.
	IsBeforeUpgrade bool
}

// Compare orders instants as cmp.Compare orders numbers.
func (i Instant) Compare(other Instant) int {
	switch {
	case i.IsBeforeUpgrade == other.IsBeforeUpgrade:
		return cmp.Compare(i.TimeNs, other.TimeNs)
	case i.IsBeforeUpgrade:
		return -1
	default:
		return 1
	}
}

// Before reports whether i precedes other.
func (i Instant) Before(other Instant) bool {
	return i.Compare(other) < 0
}

// GetPrevious returns the last instant before i.
func (i Instant) GetPrevious() Instant {
	return Instant{i.TimeNs - 1, i.IsBeforeUpgrade}
}

// GetStart returns the first instant of the span.
func (s *NameSpan) GetStart() Instant {
	return Instant{s.StartNs, s.StartNs == 0}
}

// GetEnd returns the first instant after a span that has ended.
func (s *NameSpan) GetEnd() Instant {
	return Instant{s.EndNs, s.Cause == EndCause_END_CAUSE_UNSPECIFIED}
}

// Contains reports whether instant is in the span. A span of format 1 has no start
// time, so it may overlap the earlier spans of its name.
func (s *NameSpan) Contains(instant Instant) bool {
	return !instant.Before(s.GetStart()) && (s.EndNs == 0 || instant.Before(s.GetEnd()))
}
