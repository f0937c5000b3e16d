package controlclient

import (
	"maps"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// Pin keeps the GC horizon at or below an epoch while its session lives. A
// client takes one before it sends a put or a lookup, and releases it once
// metadata records the result. A Pin is safe for concurrent use.
type Pin struct {
	table *pinTable
	epoch ids.Epoch
	// released is guarded by table.mu.
	released bool
}

// GetEpoch returns the pinned epoch, which is the stamp of the puts under the pin.
func (p *Pin) GetEpoch() ids.Epoch { return p.epoch }

// IsValid reports whether the pin still holds the horizon, as far as the client
// knows. It turns false when an expired session's replacement has a later epoch.
func (p *Pin) IsValid() bool {
	p.table.mu.Lock()
	defer p.table.mu.Unlock()
	return !p.released && p.epoch >= p.table.floor
}

// Release ends the pin. It does nothing for a nil or released pin.
func (p *Pin) Release() {
	if p == nil {
		return
	}
	table := p.table
	table.mu.Lock()
	defer table.mu.Unlock()
	if !p.released && p.epoch >= table.floor {
		if table.counts[p.epoch]--; table.counts[p.epoch] == 0 {
			delete(table.counts, p.epoch)
		}
	}
	p.released = true
}

// pinTable counts the pins of a session by epoch.
type pinTable struct {
	// mu guards all fields.
	mu sync.Mutex
	// floor is the highest epoch that the control group may have recorded for
	// the session. floor <= every key of counts <= current.
	floor   ids.Epoch
	current ids.Epoch
	counts  map[ids.Epoch]int
}

func (t *pinTable) pinCurrent() *Pin {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[t.current]++
	return &Pin{table: t, epoch: t.current}
}

func (t *pinTable) pinEpoch(epoch ids.Epoch) (*Pin, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if epoch < t.floor || epoch > t.current {
		return nil, false
	}
	t.counts[epoch]++
	return &Pin{table: t, epoch: epoch}, true
}

func (t *pinTable) advanceEpoch(epoch ids.Epoch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.current = max(t.current, epoch)
}

// raiseFloor returns the oldest pinned epoch, and refuses older pins from then
// on, so that the result can be reported.
func (t *pinTable) raiseFloor() ids.Epoch {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.floor = t.current
	for epoch := range t.counts {
		t.floor = min(t.floor, epoch)
	}
	return t.floor
}

// reset adopts the first epoch of a new session. Pins of that epoch stay valid,
// because the horizon never exceeds the cluster's epoch.
func (t *pinTable) reset(epoch ids.Epoch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.floor, t.current = epoch, epoch
	maps.DeleteFunc(t.counts, func(pinned ids.Epoch, _ int) bool { return pinned < epoch })
}
