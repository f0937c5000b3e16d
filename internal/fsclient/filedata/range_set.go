package filedata

import (
	"slices"
	"sort"
)

// Range is the byte range [Start, End).
type Range struct{ Start, End int64 }

// RangeSet is a sorted list of ranges that neither overlap nor touch. The zero value is empty.
type RangeSet []Range

// findTouching returns the bounds of the ranges that overlap or touch [start, end).
func (s RangeSet) findTouching(start, end int64) (first, limit int) {
	first = sort.Search(len(s), func(index int) bool { return s[index].End >= start })
	return first, sort.Search(len(s), func(index int) bool { return s[index].Start > end })
}

// Add inserts [start, end).
func (s *RangeSet) Add(start, end int64) {
	if start >= end {
		return
	}
	first, limit := s.findTouching(start, end)
	if first < limit {
		start, end = min(start, (*s)[first].Start), max(end, (*s)[limit-1].End)
	}
	*s = slices.Replace(*s, first, limit, Range{start, end})
}

// AddAll inserts the ranges of other.
func (s *RangeSet) AddAll(other RangeSet) {
	for _, next := range other {
		s.Add(next.Start, next.End)
	}
}

// UniteRanges returns, in linear time, a new set with the bytes of two lists that are sorted by Start.
func UniteRanges(first, second []Range) RangeSet {
	union := make(RangeSet, 0, max(len(first), len(second))+1)
	for len(first)+len(second) > 0 {
		if len(first) == 0 || len(second) > 0 && second[0].Start < first[0].Start {
			first, second = second, first
		}
		if last := len(union) - 1; last >= 0 && first[0].Start <= union[last].End {
			union[last].End = max(union[last].End, first[0].End)
		} else {
			union = append(union, first[0])
		}
		first = first[1:]
	}
	return union
}

// Remove deletes [start, end).
func (s *RangeSet) Remove(start, end int64) {
	first, limit := s.findTouching(start, end)
	if first >= limit {
		return
	}
	var remaining RangeSet
	remaining.Add((*s)[first].Start, start)
	remaining.Add(end, (*s)[limit-1].End)
	*s = slices.Replace(*s, first, limit, remaining...)
}

// RemoveAll deletes the ranges of other.
func (s *RangeSet) RemoveAll(other RangeSet) {
	for _, next := range other {
		s.Remove(next.Start, next.End)
	}
}

// ListGaps returns the parts of [start, end) that are not in the set.
func (s RangeSet) ListGaps(start, end int64) (gaps RangeSet) {
	first, limit := s.findTouching(start, end)
	gaps.Add(start, end)
	gaps.RemoveAll(s[first:limit])
	return gaps
}

// Clip returns the parts of the set that are in [start, end).
func (s RangeSet) Clip(start, end int64) (clipped RangeSet) {
	first, limit := s.findTouching(start, end)
	for _, next := range s[first:limit] {
		clipped.Add(max(next.Start, start), min(next.End, end))
	}
	return clipped
}

// Contains reports whether the set has all of [start, end).
func (s RangeSet) Contains(start, end int64) bool {
	first, limit := s.findTouching(start, end)
	return first < limit && s[first].Start <= start && end <= s[first].End
}

// GetEnd returns the end of the last range, or 0.
func (s RangeSet) GetEnd() int64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].End
}

// Overlaps reports whether a byte is in both sets.
func (s RangeSet) Overlaps(other RangeSet) bool {
	if len(s) > len(other) {
		s, other = other, s
	}
	return slices.ContainsFunc(s, func(next Range) bool {
		first, limit := other.findTouching(next.Start+1, next.End-1)
		return first < limit
	})
}
