package nodehealth

import (
	"maps"
	"time"
)

const (
	// FaultConfirmationDelay outlasts the old results that peers report after a pause.
	FaultConfirmationDelay = 6 * time.Second
	// In a congested cluster some healthy node is always stalled, so a fault is
	// reported as early, but takes congestedConfirmationDelay to become an impairment.
	congestedConfirmationDelay = 18 * time.Second
)

// FaultRecord is a fault with the times, on the leader's clock, of its first and last observation.
type FaultRecord struct {
	storageFault
	FirstSeen, LastSeen time.Duration
	// LastUnimpaired is the last observation at which the fault was no impairment, or FirstSeen.
	LastUnimpaired time.Duration
	isPresent      bool
}

// HasLasted reports whether the fault has been present for FaultConfirmationDelay after start.
func (r FaultRecord) HasLasted(start time.Duration) bool {
	return r.isPresent && r.LastSeen-start >= FaultConfirmationDelay
}

// IsConfirmedImpairment reports whether the node counts as down. A node confirms a
// fault of its disk itself.
func (r FaultRecord) IsConfirmedImpairment() bool {
	if r.mayBeCongestion {
		return r.isPresent && r.LastSeen-r.LastUnimpaired >= congestedConfirmationDelay
	}
	return r.HasLasted(r.LastUnimpaired) || r.isPresent && r.Kind == faultDisk
}

// FaultRecords is immutable.
type FaultRecords map[FaultSubject]FaultRecord

// TrackFaults returns the successor of records at the time now. The record of an
// impaired node outlasts gaps, so that an intermittent fault also takes it out.
func (records FaultRecords) TrackFaults(storage []StorageNode, now time.Duration) FaultRecords {
	next := make(FaultRecords)
	isImpaired := func(subject FaultSubject) bool {
		return subject.peerID == 0 && storage[subject.NodeID-1].Node.Impairment != ""
	}
	for subject, record := range records {
		if record.isPresent = false; isImpaired(subject) {
			next[subject] = record
		}
	}
	faults := findStorageFaults(storage)
	maps.DeleteFunc(faults, func(subject FaultSubject, fault storageFault) bool {
		return isImpaired(subject) && !fault.Kind.isImpairment()
	})
	for subject, fault := range faults {
		record := FaultRecord{storageFault: fault, FirstSeen: now, LastSeen: now, LastUnimpaired: now, isPresent: true}
		if previous, isKnown := records[subject]; isKnown {
			record.FirstSeen = previous.FirstSeen
			if fault.Kind.isImpairment() {
				record.LastUnimpaired = previous.LastUnimpaired
			}
			if previous.mayBeCongestion && fault.Kind >= faultUnreachable {
				record.mayBeCongestion = true
			}
		}
		next[subject] = record
	}
	return next
}
