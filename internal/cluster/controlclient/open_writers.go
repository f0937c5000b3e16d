package controlclient

import (
	"maps"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// openWriters answers the control leader's censuses.
type openWriters struct {
	mu           sync.Mutex
	handleCounts map[uint64]int
	// census is the latest that the session knows, and isAnswerDue means that no renewal has delivered
	// its answer. Only the renewal goroutine uses them.
	census      uint64
	isAnswerDue bool
}

// CountWriters adds delta to the number of writable handles of inode, which keep its tree from being sealed.
func (s *Session) CountWriters(inode ids.Inode, delta int) {
	w := &s.writers
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.handleCounts[uint64(inode)] += delta; w.handleCounts[uint64(inode)] == 0 {
		delete(w.handleCounts, uint64(inode))
	}
}

// getAnswer returns nil if none is due.
func (w *openWriters) getAnswer() *controlpb.CensusAnswer {
	if !w.isAnswerDue {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return &controlpb.CensusAnswer{Census: w.census, Inodes: slices.Collect(maps.Keys(w.handleCounts))}
}

// observeCensus must follow each successful renewal.
func (w *openWriters) observeCensus(census uint64) {
	w.census, w.isAnswerDue = census, census != w.census && census != 0
}
