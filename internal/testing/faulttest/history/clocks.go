package history

import (
	"math"
	"time"
)

// driftAllowance is how far two recorders' clocks may drift apart during a run.
const driftAllowance = 2 * time.Millisecond

// clock converts the times of one history file to those of the first.
type clock struct {
	// offset is the estimate to subtract, and uncertainty the bound on its error.
	offset, uncertainty int64
}

// estimateClocks bounds the offset of each history's clock by clockError and by causality:
// no operation can observe a value before the operation that made it has started. That
// holds however wrong the file system is, and narrows tens of milliseconds to about the
// latency of one write. Audits follow all other operations, whatever their clocks say.
func estimateClocks(operations []*Operation, clockError time.Duration) []clock {
	count := 0
	for _, operation := range operations {
		count = max(count, operation.fileIndex+1)
	}
	clocks := make([]clock, count)
	if clockError > 0 {
		maxLead := computeMaxClockOffsets(operations, count, clockError)
		for index := range clocks {
			lead, lag := maxLead[0][index], maxLead[index][0]
			clocks[index] = clock{offset: (lead - lag) / 2, uncertainty: (lead + lag + 1) / 2}
			if maxLead[index][index] < 0 { // No constant offsets explain the histories.
				clocks[index] = clock{uncertainty: int64(clockError)}
			}
		}
	}
	var lastEnd int64
	auditStarts := map[int]int64{}
	for _, operation := range operations {
		c := clocks[operation.fileIndex]
		if !operation.IsAudit {
			lastEnd = max(lastEnd, max(operation.Start, operation.End)-c.offset+c.uncertainty)
		} else if start, found := auditStarts[operation.fileIndex]; !found || operation.Start < start {
			auditStarts[operation.fileIndex] = operation.Start
		}
	}
	for index, start := range auditStarts {
		clocks[index] = clock{offset: start - lastEnd - 1}
	}
	return clocks
}

// computeMaxClockOffsets returns for each pair (a, b) the most by which clock b can be ahead of clock a.
func computeMaxClockOffsets(operations []*Operation, count int, clockError time.Duration) [][]int64 {
	maxLead := make([][]int64, count)
	for a := range maxLead {
		maxLead[a] = make([]int64, count)
		for b := range maxLead {
			if a != b {
				maxLead[a][b] = int64(clockError)
			}
		}
	}
	// A value of these kinds is made once: a random content, or an inode number.
	type fact struct {
		object Object
		value  uint64
	}
	causes := map[fact]*Operation{}
	for _, operation := range operations {
		if (operation.Kind == Write || operation.Kind == Create) && operation.Value > ValueEmpty {
			causes[fact{operation.Object, operation.Value}] = operation
		}
	}
	for _, effect := range operations {
		cause := causes[fact{effect.Object, effect.Value}]
		if cause != nil && !effect.Kind.isMutation() && !effect.isUnknown() && !effect.IsAudit &&
			cause.fileIndex != effect.fileIndex {
			bound := &maxLead[cause.fileIndex][effect.fileIndex]
			*bound = min(*bound, effect.End-cause.Start+int64(driftAllowance))
		}
	}
	for via := range maxLead {
		for a := range maxLead {
			for b := range maxLead {
				maxLead[a][b] = min(maxLead[a][b], maxLead[a][via]+maxLead[via][b])
			}
		}
	}
	return maxLead
}

// timeline places operations on one time axis, allowing for a share of each clock's uncertainty.
type timeline struct {
	clocks []clock
	share  float64
}

func (t timeline) getStart(operation *Operation) int64 {
	c := t.clocks[operation.fileIndex]
	return operation.Start - c.offset - int64(t.share*float64(c.uncertainty))
}

// getEnd returns the latest time at which the operation can have taken effect.
func (t timeline) getEnd(operation *Operation) int64 {
	if operation.isUnknown() {
		return math.MaxInt64
	}
	c := t.clocks[operation.fileIndex]
	return operation.End - c.offset + int64(t.share*float64(c.uncertainty))
}
