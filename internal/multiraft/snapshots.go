package multiraft

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const (
	snapshotPageBytes   = 1 << 20
	snapshotPageTimeout = 10 * time.Second
	// maxOutgoingSnapshotCount limits the CPU time and bandwidth that transfers
	// take from requests.
	maxOutgoingSnapshotCount = 4
)

// snapshotService streams snapshots one page per call, so neither side holds
// more than a page in memory.
type snapshotService struct {
	host     *Host
	outgoing *semaphore.Weighted

	// closeMutex is held for reading during each receivePage.
	closeMutex sync.RWMutex
	// incoming maps a ids.GroupID to its *incomingSnapshot. A new transfer
	// replaces an abandoned one.
	incoming sync.Map
}

type incomingSnapshot struct {
	sync.Mutex
	transferID, nextPageIndex uint64
	// staged is nil between transfers.
	staged *statestore.StagedSnapshot
	// partialPayload has the payloads since the last one that ended with a complete value.
	partialPayload []byte
}

func (s *snapshotService) initialize(host *Host) {
	s.host, s.outgoing = host, semaphore.NewWeighted(maxOutgoingSnapshotCount)
}

func (s *snapshotService) send(transfer *core.SnapshotTransfer) error {
	if err := s.outgoing.Acquire(s.host.ctx, 1); err != nil {
		return err
	}
	defer s.outgoing.Release(1)
	reader, err := s.host.store.OpenSnapshot(transfer.Group)
	if err != nil {
		return err
	}
	defer reader.Close()
	page, err := transfer.CreateFirstPage(reader.State)
	var payload []byte
	for isLast := false; err == nil && !isLast; {
		payload, isLast, err = reader.ReadPage(payload[:0], snapshotPageBytes)
		unsent := payload
		for page.IsPartial = true; err == nil && page.IsPartial; page.PageIndex++ {
			length := min(len(unsent), rpc.MaxPayloadBytes)
			page.IsPartial = length < len(unsent)
			page.IsLast = isLast && !page.IsPartial
			err, unsent = s.sendPage(transfer.Address, page, unsent[:length]), unsent[length:]
		}
	}
	return err
}

func (s *snapshotService) sendPage(address string, page *multiraftpb.SnapshotPage, payload []byte) error {
	ctx, cancel := rpc.WithStallTimeout(s.host.ctx, snapshotPageTimeout)
	defer cancel()
	s.host.metrics.snapshotBytes.Add(float64(len(payload)))
	_, _, err := multiraftpb.SendSnapshotPage.Call(ctx, s.host.pool, address, page, payload)
	return err
}

func (s *snapshotService) receivePage(
	_ context.Context, page *multiraftpb.SnapshotPage, payload []byte,
) (*multiraftpb.SnapshotPageResponse, []byte, error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	group, state, err := core.ParseSnapshotPage(page)
	if err != nil {
		return nil, nil, err
	}
	if s.host.Err() != nil || s.host.GetGroup(group) == nil {
		return nil, nil, fserr.New(fserr.Unavailable, "the node has no running replica of group %d", group)
	}
	value, _ := s.incoming.LoadOrStore(group, new(incomingSnapshot))
	incoming := value.(*incomingSnapshot)
	incoming.Lock()
	defer incoming.Unlock()
	if err := incoming.checkPage(s.host.store, group, state, page); err != nil {
		return nil, nil, err
	}
	if page.IsPartial {
		incoming.partialPayload = append(incoming.partialPayload, payload...)
		return new(multiraftpb.SnapshotPageResponse), nil, nil
	}
	if incoming.partialPayload != nil {
		payload, incoming.partialPayload = append(incoming.partialPayload, payload...), nil
	}
	staged := incoming.staged
	if err = staged.AddPage(payload); err == nil && page.IsLast {
		err = staged.Finish()
	}
	if err != nil {
		incoming.discard()
		return nil, nil, err
	}
	if page.IsLast {
		incoming.staged = nil
		s.host.executor.submit(func() { s.host.node.ReceiveSnapshot(page.Envelope, staged) })
	}
	return new(multiraftpb.SnapshotPageResponse), nil, nil
}

// checkPage starts a transfer with its first page, and refuses any page but the next.
func (incoming *incomingSnapshot) checkPage(
	store *statestore.Store, group ids.GroupID, state statestore.AppliedState, page *multiraftpb.SnapshotPage,
) (err error) {
	if page.PageIndex == 0 {
		incoming.discard()
		incoming.transferID, incoming.nextPageIndex = page.TransferId, 0
		if incoming.staged, err = store.StageSnapshot(group, state); err != nil {
			return err
		}
	}
	if incoming.staged == nil || page.TransferId != incoming.transferID || page.PageIndex != incoming.nextPageIndex {
		return fserr.New(fserr.Conflict, "page %d is not the next page of the current snapshot of group %d",
			page.PageIndex, group)
	}
	incoming.nextPageIndex++
	return nil
}

func (incoming *incomingSnapshot) discard() {
	if incoming.staged != nil {
		incoming.staged.Discard()
		incoming.staged, incoming.partialPayload = nil, nil
	}
}

// close waits for running calls and discards unfinished snapshots. The host
// must have stopped.
func (s *snapshotService) close() {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	for _, value := range s.incoming.Range {
		value.(*incomingSnapshot).discard()
	}
}
