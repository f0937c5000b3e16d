package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// maxCutCount bounds the Pebble snapshots that exporters keep open on one shard.
const maxCutCount = 64

// cut is one shard at the instant of a snapshot, on the node that led the shard in term. Unlike
// a capture it logs no marks: the exporter's pin protects the blocks (G6).
type cut struct {
	id, term uint64
	timeNs   int64
	// cancel ends the cut. idleTimer calls it.
	cancel    context.CancelFunc
	idleTimer *time.Timer
	// getSnapshot takes the snapshot at its first call.
	getSnapshot func() *pebble.Snapshot

	// mu keeps the snapshot open for readers, and guards the fields below.
	mu       sync.RWMutex
	isClosed bool
	// reader is nil until the term is confirmed.
	reader *namespace.CutReader
}

func (m *machine) listCuts() []*cut {
	cuts, _ := m.cuts.Load().([]*cut)
	return cuts
}

// snapshotDueCuts must precede each Apply.
func (m *machine) snapshotDueCuts() {
	for _, current := range m.listCuts() {
		if m.clock.Latest() > current.timeNs {
			current.getSnapshot()
		}
	}
}

func (s *Service) prepareCut(
	ctx context.Context, request *snapshotpb.ShardCut,
) (*snapshotpb.PrepareCutResponse, error) {
	m, term, err := s.confirmLeadership(ctx, request.ShardId)
	if err != nil {
		return nil, err
	}
	m.captureMu.Lock()
	defer m.captureMu.Unlock()
	response := &snapshotpb.PrepareCutResponse{Address: s.options.Address}
	if _, _, err := s.findCut(request); err == nil {
		return response, nil
	}
	m.load.recordReading(m.group.GetRequestCount(), time.Now())
	others := m.listCuts()
	if len(others) >= maxCutCount {
		return nil, fserr.New(fserr.Conflict, "%d snapshots are already being created", maxCutCount)
	}
	cutCtx, cancel := context.WithCancel(s.ctx)
	current := &cut{
		id: request.Id, term: term, timeNs: request.TimeNs, cancel: cancel,
		idleTimer: time.AfterFunc(captureIdleTimeout, cancel), getSnapshot: sync.OnceValue(m.group.GetDB().NewSnapshot),
	}
	m.cuts.Store(append(slices.Clip(others), current))
	s.captures.Go(func() {
		<-cutCtx.Done()
		m.closeCut(current)
	})
	if m.clock.Latest() > request.TimeNs {
		m.cuts.Store(others)
		cancel()
		return nil, fserr.New(fserr.Conflict, "the clock of shard %d has passed the time of the cut", request.ShardId)
	}
	return response, nil
}

func (m *machine) closeCut(closed *cut) {
	closed.idleTimer.Stop()
	m.captureMu.Lock()
	m.cuts.Store(slices.DeleteFunc(slices.Clone(m.listCuts()), func(other *cut) bool { return other == closed }))
	m.captureMu.Unlock()
	closed.mu.Lock()
	defer closed.mu.Unlock()
	closed.isClosed = true
	closed.getSnapshot().Close()
}

func newLostCutError(name *snapshotpb.ShardCut) error {
	return fserr.New(fserr.Conflict, "shard %d has lost cut %016x, because its leader changed or the cut was idle",
		name.GetShardId(), name.GetId())
}

// findCut returns a running cut, and renews its timeout.
func (s *Service) findCut(name *snapshotpb.ShardCut) (*machine, *cut, error) {
	if m, err := s.getMachine(name.GetShardId()); err == nil {
		for _, current := range m.listCuts() {
			if current.id == name.GetId() {
				current.idleTimer.Reset(captureIdleTimeout)
				return m, current, nil
			}
		}
	}
	return nil, nil, newLostCutError(name)
}

// confirmCut takes the snapshot, and then proves that no other node led the shard before it.
func (s *Service) confirmCut(ctx context.Context, request *snapshotpb.ShardCut) (*snapshotpb.CutResponse, error) {
	m, current, err := s.findCut(request)
	if err != nil {
		return nil, err
	}
	if m.clock.Latest() <= current.timeNs {
		return nil, fserr.New(fserr.Conflict, "the clock of shard %d has not reached the cut", request.ShardId)
	}
	snapshot := current.getSnapshot()
	term, err := m.group.ReadIndex(ctx)
	current.mu.Lock()
	defer current.mu.Unlock()
	if err != nil || term != current.term || current.isClosed {
		return nil, newLostCutError(request)
	}
	if current.reader == nil {
		current.reader, err = namespace.NewCutReader(snapshot, m.group.GetID(), nil)
	}
	return &snapshotpb.CutResponse{}, err
}

func (s *Service) resolveCut(
	_ context.Context, request *snapshotpb.ResolveCutRequest,
) (*snapshotpb.CutResponse, error) {
	m, current, err := s.findCut(request.Cut)
	if err != nil {
		return nil, err
	}
	current.mu.Lock()
	defer current.mu.Unlock()
	if current.isClosed || current.reader == nil {
		return nil, newLostCutError(request.Cut)
	}
	current.reader, err = namespace.NewCutReader(current.getSnapshot(), m.group.GetID(), request.CommittedIndexes)
	return &snapshotpb.CutResponse{}, err
}

// useCutReader calls read while the snapshot of a confirmed cut is open.
func useCutReader[Request, Response any](
	s *Service, name *snapshotpb.ShardCut, read func(*namespace.CutReader, Request) (*Response, error), request Request,
) (*Response, error) {
	_, current, err := s.findCut(name)
	if err != nil {
		return nil, err
	}
	current.mu.RLock()
	defer current.mu.RUnlock()
	if current.isClosed || current.reader == nil {
		return nil, newLostCutError(name)
	}
	return read(current.reader, request)
}

func (s *Service) readTransactions(
	_ context.Context, request *snapshotpb.ReadTransactionsRequest,
) (*snapshotpb.Transactions, error) {
	return useCutReader(s, request.Cut, (*namespace.CutReader).ReadTransactions, request.Cursor)
}

func (s *Service) readCut(_ context.Context, request *snapshotpb.ReadCutRequest) (*snapshotpb.ReadCutResponse, error) {
	response, err := useCutReader(s, request.Cut, (*namespace.CutReader).Read, request)
	if err != nil {
		return nil, err
	}
	m, err := s.getMachine(request.Cut.ShardId)
	response.IsBusy = err == nil && m.load.recordReading(m.group.GetRequestCount(), time.Now())
	return response, err
}

func (s *Service) renewCut(_ context.Context, request *snapshotpb.ShardCut) (*snapshotpb.CutResponse, error) {
	_, _, err := s.findCut(request)
	return &snapshotpb.CutResponse{}, err
}

func (s *Service) releaseCut(_ context.Context, request *snapshotpb.ShardCut) (*snapshotpb.CutResponse, error) {
	_, current, err := s.findCut(request)
	if err == nil {
		current.cancel()
	}
	return &snapshotpb.CutResponse{}, err
}
