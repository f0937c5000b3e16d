package filedata

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	holdCheckPeriod  = 250 * time.Millisecond
	holdRoundTimeout = 5 * time.Minute
	// minHoldAge keeps short opens from writing to the shard at all.
	minHoldAge       = time.Second
	holdConcurrency  = 32
	stampConcurrency = 16
)

// protection keeps one version, and the blocks uploaded on top of it, from
// garbage collection.
//
// It starts as an epoch pin, which costs nothing but stops the horizon of the
// whole cluster. Once the epoch has moved on, the store records a hold on the
// inode's shard and releases the pin. Each upload brings a pin of its own, which
// the next update of the hold releases in turn. That update also drops the blocks
// that have been overwritten since.
type protection struct {
	store        *Store
	version      Version
	holdID       uint64
	creationTime time.Time

	// updateMu serializes updates of the hold. It is acquired before mu.
	updateMu sync.Mutex
	mu       struct {
		sync.Mutex
		// pin is the oldest pin of whatever the hold lacks, or nil. During an
		// update, the updater owns the pin for what it is sending.
		pin    epochPin
		blocks []*blockSource
		// The hold of holdSession has the version and blocks[:heldCount], if
		// isHeld. Otherwise it may or may not exist. 0 means that none was sent.
		holdSession ids.SessionID
		isHeld      bool
		heldCount   int
		// unusedHashes are not in blocks, but may still be in the hold.
		unusedHashes map[block.Hash]bool
		// checkedEpoch is the last epoch in which blocks was searched for unused ones.
		checkedEpoch ids.Epoch
		isReleased   bool
		// isLost is set if the version was reclaimed, which no update can undo. The hold then has only the
		// blocks, because an append or a rewrite needs no base. With isInodeLost there is no hold.
		isLost, isInodeLost bool
	}
}

// holdTable lists the protections that may need an update of their hold.
type holdTable struct {
	lastHoldID atomic.Uint64

	mu          sync.Mutex
	protections map[*protection]struct{}
}

// newProtection takes ownership of pin, which may be nil.
func (s *Store) newProtection(version Version, pin epochPin) *protection {
	p := &protection{store: s, version: version, holdID: s.holds.lastHoldID.Add(1), creationTime: time.Now()}
	p.mu.pin = pin
	s.holds.mu.Lock()
	defer s.holds.mu.Unlock()
	s.holds.protections[p] = struct{}{}
	return p
}

func (t *holdTable) removeProtection(p *protection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.protections, p)
}

func (t *holdTable) listProtections() []*protection {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.protections))
}

// addBlocks protects blocks that were put or stamped under pin, of which it
// takes ownership.
func (p *protection) addBlocks(pin epochPin, sources ...*blockSource) {
	for _, source := range sources {
		source.stamp.Store(uint64(pin.GetEpoch()))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.blocks = append(p.mu.blocks, sources...)
	p.keepOlderPinLocked(pin)
}

// keepOlderPinLocked releases the newer of pin and the current pin.
func (p *protection) keepOlderPinLocked(pin epochPin) {
	if pin == nil {
		return
	}
	if !p.mu.isReleased && !p.mu.isInodeLost && (p.mu.pin == nil || pin.GetEpoch() < p.mu.pin.GetEpoch()) {
		p.mu.pin, pin = pin, p.mu.pin
	}
	if pin != nil {
		pin.Release()
	}
}

// release ends the protection. A hold is released in the background.
func (p *protection) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.isReleased = true
	if p.mu.pin != nil {
		p.mu.pin.Release()
		p.mu.pin = nil
	}
	if p.mu.holdSession == 0 {
		p.store.holds.removeProtection(p)
	}
}

// maintainHolds replaces old pins with holds and releases unused holds, until
// the store closes. A failed update is repeated in the next period.
func (s *Store) maintainHolds() {
	for ctxtime.SleepUntilTick(s.ctx, holdCheckPeriod) {
		s.updateHolds(time.Now())
	}
}

func (s *Store) updateHolds(now time.Time) {
	// One update that waits for the end of an outage must not stop the later rounds.
	ctx, cancel := context.WithTimeout(s.ctx, holdRoundTimeout)
	defer cancel()
	var updates errgroup.Group
	updates.SetLimit(holdConcurrency)
	for _, p := range s.holds.listProtections() {
		if update := p.chooseUpdate(now); update != nil {
			updates.Go(func() error { return update(ctx) })
		}
	}
	if err := updates.Wait(); err != nil && s.ctx.Err() == nil {
		s.options.Logger.Warn("an update of a hold on an open file failed", "error", err)
	}
}

// chooseUpdate returns the update that the hold needs, or nil.
func (p *protection) chooseUpdate(now time.Time) func(context.Context) error {
	session := p.store.session
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.mu.isReleased:
		return p.releaseHold
	case p.mu.isInodeLost:
		return nil
	case p.mu.holdSession != 0 && (!p.mu.isHeld || p.mu.holdSession != session.ID()),
		p.mu.pin != nil && p.mu.pin.GetEpoch() < session.GetEpoch() && now.Sub(p.creationTime) >= minHoldAge:
		return p.recordHold
	case p.mu.checkedEpoch < session.GetEpoch():
		p.mu.checkedEpoch = session.GetEpoch()
		if slices.ContainsFunc(p.mu.blocks[:p.mu.heldCount], (*blockSource).isUnused) {
			return p.recordHold
		}
	}
	return nil
}

func (source *blockSource) isUnused() bool { return source.referencedBytes.Load() == 0 }

// dropUnusedBlocksLocked ends the protection of the blocks that no overlay or read
// refers to, and returns the hashes to remove from the hold. The caller holds updateMu.
func (p *protection) dropUnusedBlocksLocked() (hashes [][]byte) {
	if p.mu.unusedHashes == nil {
		p.mu.unusedHashes = make(map[block.Hash]bool)
	}
	var used []*blockSource
	heldCount := p.mu.heldCount
	for index, source := range p.mu.blocks {
		if !source.isUnused() {
			used = append(used, source)
			continue
		}
		p.mu.unusedHashes[source.hash] = true
		if index < heldCount {
			p.mu.heldCount--
		}
	}
	p.mu.blocks = used
	for _, source := range used {
		delete(p.mu.unusedHashes, source.hash) // Equal bytes were written again.
	}
	for hash := range p.mu.unusedHashes {
		hashes = append(hashes, hash[:])
	}
	return hashes
}

// recordInitialHold is recordHold for an open, which cannot wait for maintainHolds. If the session has expired,
// it repeats the update in its replacement, because any hold of the first attempt has ended with that session.
func (p *protection) recordInitialHold(ctx context.Context) error {
	session := p.store.session.ID()
	err := p.recordHold(ctx)
	if !fserr.Is(err, fserr.SessionExpired) && !errors.Is(err, leaderclient.ErrUnknownOutcome) {
		return err
	}
	waitCtx, cancel := ctxtime.WithRunningTimeout(ctx, p.store.options.Timeout)
	defer cancel()
	if _, waitErr := p.store.session.WaitForReplacement(waitCtx, session); waitErr != nil {
		return err
	}
	return p.recordHold(ctx)
}

// recordHold makes the hold cover everything, and releases the pin.
func (p *protection) recordHold(ctx context.Context) error {
	p.updateMu.Lock()
	defer p.updateMu.Unlock()
	session := p.store.session.ID()
	p.mu.Lock()
	if p.mu.isReleased {
		p.mu.Unlock()
		return nil
	}
	if p.mu.holdSession != session {
		p.mu.holdSession, p.mu.heldCount = session, 0
	}
	unusedHashes := p.dropUnusedBlocksLocked()
	pin, unheld := p.mu.pin, p.mu.blocks[p.mu.heldCount:]
	p.mu.pin = nil
	p.mu.Unlock()

	err := p.sendHold(ctx, session, unheld)
	for batch := range slices.Chunk(unusedHashes, namespacepb.MaxCommitExtents) {
		if err == nil {
			update := p.describeHold(nil, 0)
			update.RemoveBlocks = batch
			err = p.sendUpdate(ctx, session, update)
		}
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mu.isHeld = err == nil; isVersionLost(err) {
		p.mu.isInodeLost, p.mu.isLost = p.mu.isLost, true
	}
	if pin != nil && errors.Is(err, syscall.EACCES) {
		// The file has left the client's scope. Its pin would stop garbage collection until it is closed.
		pin.Release()
		return err
	}
	if err != nil {
		p.keepOlderPinLocked(pin)
		return err
	}
	p.mu.heldCount += len(unheld)
	p.mu.unusedHashes = nil
	if pin != nil {
		pin.Release()
	}
	return nil
}

// sendHold adds the version and sources to the hold. If the fence has passed
// them, because an expired session took its pins and holds with it, it stamps
// those that still exist again (G5). A save that needs a lost one fails.
func (p *protection) sendHold(ctx context.Context, session ids.SessionID, sources []*blockSource) error {
	for isFirst := true; isFirst || len(sources) > 0; isFirst = false {
		batch := sources[:min(len(sources), namespacepb.MaxCommitExtents)]
		sources = sources[len(batch):]
		err := p.sendUpdate(ctx, session, p.describeHold(batch, 0))
		if fserr.Is(err, fserr.Fenced) {
			var pin epochPin
			if pin, err = p.store.stampBlocks(ctx, batch, true); err == nil {
				err = p.sendUpdate(ctx, session, p.describeHold(batch, pin.GetEpoch()))
				pin.Release()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// describeHold returns an update with those of sources that have minStamp.
func (p *protection) describeHold(sources []*blockSource, minStamp ids.Epoch) *namespacepb.UpdateHold {
	update := new(namespacepb.UpdateHold)
	p.mu.Lock()
	if !p.mu.isLost {
		update.Versions = []uint64{p.version.ID}
	}
	p.mu.Unlock()
	for _, source := range sources {
		if stamp := source.stamp.Load(); stamp >= uint64(minStamp) {
			update.AddBlocks = append(update.AddBlocks, &namespacepb.StampedBlock{Hash: source.hash[:], Stamp: stamp})
		}
	}
	return update
}

func (p *protection) releaseHold(ctx context.Context) error {
	p.updateMu.Lock()
	defer p.updateMu.Unlock()
	p.mu.Lock()
	session := p.mu.holdSession
	p.mu.Unlock()
	if session == p.store.session.ID() {
		if err := p.sendUpdate(ctx, session, &namespacepb.UpdateHold{Release: true}); err != nil &&
			!isVersionLost(err) {
			return err
		}
	}
	p.store.holds.removeProtection(p)
	return nil
}

func (p *protection) sendUpdate(ctx context.Context, session ids.SessionID, update *namespacepb.UpdateHold) error {
	update.Inode, update.HoldId = uint64(p.version.Inode), p.holdID
	p.store.metrics.holdUpdates.Inc()
	_, err := p.store.mutate(ctx, session, &namespacepb.MutateRequest{
		Operation: &namespacepb.MutateRequest_UpdateHold{UpdateHold: update},
	})
	return err
}

// stampBlocks raises the stamps of stored blocks to the epoch of the returned pin, which the caller
// owns. With skipMissing, a block that no longer exists keeps its old stamp and is not an error.
func (s *Store) stampBlocks(ctx context.Context, sources []*blockSource, skipMissing bool) (epochPin, error) {
	return s.retryUnderNewPins(ctx, func(epoch ids.Epoch) error {
		return s.stampBlocksAtEpoch(ctx, sources, epoch, skipMissing)
	})
}

func (s *Store) stampBlocksAtEpoch(
	ctx context.Context, sources []*blockSource, epoch ids.Epoch, skipMissing bool,
) error {
	stamps, ctx := errgroup.WithContext(ctx)
	stamps.SetLimit(stampConcurrency)
	for _, source := range sources {
		stamps.Go(func() error {
			err := s.options.Blocks.Stamp(ctx, source.hash, source.length, epoch)
			if fserr.Is(err, fserr.NotFound) && !skipMissing {
				err = s.uploadCachedBlock(ctx, source, epoch)
			}
			if err == nil {
				source.stamp.Store(uint64(epoch))
			} else if skipMissing && fserr.Is(err, fserr.NotFound) {
				return nil
			}
			return err
		})
	}
	return stamps.Wait()
}

// uploadCachedBlock stores a block again that was collected after its session's end. It fails with NotFound unless
// the cache still has it.
func (s *Store) uploadCachedBlock(ctx context.Context, source *blockSource, epoch ids.Epoch) error {
	if err := s.uploadSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.uploadSlots.Release(1)
	data := make([]byte, source.length)
	whole := block.Range{Hash: source.hash, BlockLength: source.length, Length: source.length}
	if err := s.options.Cache.Read(ctx, blockcache.Request{Range: whole, Destination: data}); err != nil {
		return err
	}
	return s.options.Blocks.Put(ctx, source.hash, data, epoch)
}

// isVersionLost reports whether a shard's error says that the version or its
// inode was reclaimed.
func isVersionLost(err error) bool {
	return fserr.Is(err, fserr.NotFound) || errors.Is(err, syscall.ESTALE)
}

// describeLostVersion turns a shard's error about a reclaimed version into ESTALE.
func describeLostVersion(err error, version Version) error {
	if !isVersionLost(err) {
		return err
	}
	lost := fserr.New(fserr.POSIX, "version %d of inode %d no longer exists", version.ID, version.Inode)
	lost.Errno = syscall.ESTALE
	return lost
}
