package snapshotpb

import (
	"slices"
	"time"
)

// FindMirror returns nil if the series was not pushed to location.
func (s *Series) FindMirror(location string) *Mirror {
	for _, mirror := range s.GetMirrors() {
		if mirror.Location == location {
			return mirror
		}
	}
	return nil
}

// IsBeingPushed reports whether a running or interrupted push copies the snapshot called name.
func (s *Series) IsBeingPushed(name string) bool {
	return slices.ContainsFunc(s.Mirrors, func(mirror *Mirror) bool { return mirror.ActiveSnapshot == name })
}

// GetMirrorLag returns how long ago the first snapshot after the newest pushed one was created, or was due by the
// schedule. It is 0 if mirror is current.
func (s *Series) GetMirrorLag(mirror *Mirror, nowNs int64) time.Duration {
	sinceNs := nowNs
	for _, snapshot := range s.Snapshots {
		if snapshot.TimeNs > mirror.PushedTimeNs {
			sinceNs = min(sinceNs, snapshot.TimeNs)
		}
	}
	if intervalNs := s.Schedule.GetIntervalNs(); intervalNs != 0 && mirror.PushedTimeNs != 0 &&
		intervalNs < sinceNs-mirror.PushedTimeNs {
		sinceNs = mirror.PushedTimeNs + intervalNs
	}
	return time.Duration(nowNs - sinceNs)
}
