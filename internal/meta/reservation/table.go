// Package reservation keeps the quota that a shard's leader has promised to
// working copies which are not saved yet.
//
// Reservations are not logged. Clients renew them, so a new leader learns them
// again, and those of a dead client expire. Losing one can let a project exceed
// its limit, but never makes a save fail.
package reservation

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// Reservation is the promise to one working copy. Sizes are allocated bytes.
type Reservation struct {
	ID      uint64
	Project uint64
	Inode   ids.Inode
	// GrantedBytes is the size that the file may reach, and BaseBytes the size of
	// the version on which the working copy is based.
	GrantedBytes, BaseBytes int64
	Expiry                  time.Time
}

// GetUncountedBytes returns what the reservation adds to the usage of its project,
// which already includes countedBytes of the inode's content.
func (r Reservation) GetUncountedBytes(countedBytes int64) int64 {
	return max(r.GrantedBytes-min(r.BaseBytes, countedBytes), 0)
}

type entry struct {
	Reservation
	uncountedBytes int64
}

// Table is a set of reservations. The zero value is empty, and is safe for concurrent use.
type Table struct {
	mu       sync.RWMutex
	projects map[uint64]*projectEntries
	// projectByID has the project of each reservation.
	projectByID map[uint64]uint64
}

type projectEntries struct {
	entries map[uint64]entry
	// reservedBytes is the sum of the entries' uncountedBytes.
	reservedBytes int64
	// recountPermit serializes the recounts, of which startedRecountCount have begun.
	recountPermit       chan struct{}
	startedRecountCount atomic.Uint64
}

// Set adds or replaces a reservation. countedBytes is as in GetUncountedBytes.
func (t *Table) Set(reservation Reservation, countedBytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.releaseLocked(reservation.ID)
	if t.projects == nil {
		t.projects, t.projectByID = make(map[uint64]*projectEntries), make(map[uint64]uint64)
	}
	project := t.projects[reservation.Project]
	if project == nil {
		project = &projectEntries{entries: make(map[uint64]entry), recountPermit: make(chan struct{}, 1)}
		t.projects[reservation.Project] = project
	}
	t.projectByID[reservation.ID] = reservation.Project
	project.setEntry(reservation, countedBytes)
}

func (p *projectEntries) setEntry(reservation Reservation, countedBytes int64) {
	added := entry{reservation, reservation.GetUncountedBytes(countedBytes)}
	p.reservedBytes += added.uncountedBytes - p.entries[reservation.ID].uncountedBytes
	p.entries[reservation.ID] = added
}

// Release removes the reservation id, if it exists.
func (t *Table) Release(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.releaseLocked(id)
}

func (t *Table) releaseLocked(id uint64) {
	number, exists := t.projectByID[id]
	if !exists {
		return
	}
	project := t.projects[number]
	project.reservedBytes -= project.entries[id].uncountedBytes
	delete(project.entries, id)
	delete(t.projectByID, id)
	if len(project.entries) == 0 {
		delete(t.projects, number)
	}
}

// RemoveExpired releases the reservations whose expiry is before now.
func (t *Table) RemoveExpired(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, project := range t.projectByID {
		if t.projects[project].entries[id].Expiry.Before(now) {
			t.releaseLocked(id)
		}
	}
}

// GetReservedBytes returns what the reservations add to the usage of project.
func (t *Table) GetReservedBytes(project uint64) int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if entries := t.projects[project]; entries != nil {
		return entries.reservedBytes
	}
	return 0
}

// Recount updates the reservations of project from getCountedBytes, whose result
// changes when an inode is unlinked, or is saved by another writer. Calls that wait for one
// recount share the next, so the work does not grow with the square of the open files.
func (t *Table) Recount(project uint64, getCountedBytes func(ids.Inode) int64) {
	t.mu.RLock()
	current := t.projects[project]
	t.mu.RUnlock()
	if current == nil {
		return
	}
	startedBefore := current.startedRecountCount.Load()
	current.recountPermit <- struct{}{}
	defer func() { <-current.recountPermit }()
	if current.startedRecountCount.CompareAndSwap(startedBefore, startedBefore+1) {
		t.recountEntries(project, getCountedBytes)
	}
}

func (t *Table) recountEntries(project uint64, getCountedBytes func(ids.Inode) int64) {
	var reservations []Reservation
	t.mu.RLock()
	if current := t.projects[project]; current != nil {
		for _, next := range current.entries {
			if next.BaseBytes > 0 {
				reservations = append(reservations, next.Reservation)
			}
		}
	}
	t.mu.RUnlock()
	for _, next := range reservations {
		countedBytes := getCountedBytes(next.Inode) // It reads the database, so mu is not held.
		t.mu.Lock()
		if current := t.projects[project]; current != nil && current.entries[next.ID].Reservation == next {
			current.setEntry(next, countedBytes)
		}
		t.mu.Unlock()
	}
}
