package snapshotpb

import (
	"regexp"
	"slices"
	"time"
)

var scheduledNamePattern = regexp.MustCompile(`^auto-\d{8}T\d{6}Z`)

// FormatScheduledName returns the name of the snapshot for the interval that begins at start.
func FormatScheduledName(start time.Time) string {
	return "auto-" + start.UTC().Format("20060102T150405Z")
}

// IsScheduledName reports whether name is reserved for schedules.
func IsScheduledName(name string) bool { return scheduledNamePattern.MatchString(name) }

// HasSchedule is false for a nil series.
func (s *Series) HasSchedule() bool { return s.GetSchedule().GetIntervalNs() != 0 }

// HasScheduledSnapshot reports whether only an administrator may compact the marks of the series.
func (s *Series) HasScheduledSnapshot() bool {
	return slices.ContainsFunc(s.GetSnapshots(), (*Snapshot).GetIsScheduled)
}
