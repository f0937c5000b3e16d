package coding

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// trialInterval is the least time between two trials of a suspect, and before its first.
const trialInterval = 2 * time.Second

// suspectSet holds the nodes that were slower than the decoding without them. Reads avoid such a node until it passes a
// trial, for which no read waits: each of the nodes that assemble would otherwise delay reads once per trial.
type suspectSet struct {
	mu sync.Mutex
	// trialTimes has the earliest time of each suspect's next trial, or the zero time during a trial.
	trialTimes map[ids.NodeID]time.Time
}

func (s *suspectSet) addSuspect(id ids.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trialTimes == nil {
		s.trialTimes = make(map[ids.NodeID]time.Time)
	}
	if _, isSuspect := s.trialTimes[id]; !isSuspect {
		s.trialTimes[id] = time.Now().Add(trialInterval)
	}
}

// isSuspect does not block. It starts runTrial if a trial of the node is due.
func (s *suspectSet) isSuspect(id ids.NodeID, runTrial func() (hasPassed bool)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	trialTime, isSuspect := s.trialTimes[id]
	if !trialTime.IsZero() && !time.Now().Before(trialTime) {
		s.trialTimes[id] = time.Time{}
		go func() { s.finishTrial(id, runTrial()) }()
	}
	return isSuspect
}

func (s *suspectSet) finishTrial(id ids.NodeID, hasPassed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trialTimes[id] = time.Now().Add(trialInterval); hasPassed {
		delete(s.trialTimes, id)
	}
}

// tryFetch reports whether node answers request before an assembly would hedge it.
func (coder *Coder) tryFetch(node *placement.Node, request *storagepb.GetFragmentRequest) bool {
	ctx, cancel := context.WithTimeout(context.Background(), hedgeDelay)
	defer cancel()
	payload, err := coder.fetchFragment(ctx, node, request)
	bufpool.Put(payload)
	return err == nil || fserr.Is(err, fserr.NotFound) || fserr.Is(err, fserr.Corrupt)
}
