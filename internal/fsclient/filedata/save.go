package filedata

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxRestampCount bounds how often one mutation's blocks are stamped again.
// Each repetition means that the session was replaced or lost its hold.
const maxRestampCount = 3

// ErrConflict means that a conditional save found a newer version. The changes remain unsaved.
var ErrConflict = errors.New("the base of a conditional save is not the newest version")

// SaveOptions is the state that travels with a commit.
type SaveOptions struct {
	// Changes may be nil. Unless it sets the mtime, that is the time of the
	// last write, so that mtime order does not depend on upload speed.
	Changes *namespacepb.AttributeChanges
	// Session, if not 0, is the only session that may commit: the one that
	// holds the handle's locks (F6).
	Session ids.SessionID
	// Caller may be nil. If it is unprivileged, the shard removes the set-id bits.
	Caller *namespacepb.Caller
	// ChangeTime, if not 0, is the ctime of the new version.
	ChangeTime int64
	// LastWriteNs and IsMtimeTentative are the fields of those names in namespacepb.Commit.
	LastWriteNs      int64
	IsMtimeTentative bool
	// LockedRanges, if not nil, are exclusively locked and cover every change. The shard
	// then merges the changes with those of other such saves.
	LockedRanges RangeSet
	// IsConditional makes a save other than an append fail with ErrConflict unless its
	// base is the newest version.
	IsConditional bool
	// ExpectedID, if not nil, is like IsConditional for that version instead of the base.
	ExpectedID *uint64
	// KnownID, if not nil, makes an append or a save of LockedRanges fail with ErrConflict if it cannot be combined
	// with the versions after that one.
	KnownID *uint64
	// IsPresizing states that the writer has only set the size of a new file, which conflicts with no other save.
	IsPresizing bool
	// PrecedesNewest, if not nil, reports whether all changes were made before the newest version was saved.
	PrecedesNewest func(context.Context) bool
	// Merge, if not nil, lets a save merge with any missed versions that have changed only other bytes.
	Merge *MergeOptions
	// UnsavedTailBytes is the number of final bytes of an append that stay unsaved.
	UnsavedTailBytes int64
	// Deadline may be nil.
	Deadline *CommitDeadline
}

// SaveResult is the result of a commit.
type SaveResult struct {
	Version Version
	State   *namespacepb.InodeState
	// ParentID is the version to which the changes were applied. If that is not the base
	// of the working copy, the new version has bytes of other writers.
	ParentID uint64
	// DiscardedID, if not 0, is another writer's version that this save has undone.
	DiscardedID uint64
}

// Save uploads the remaining bytes and commits a version. It returns nil, nil
// if the working copy is clean, or dropRedundantChanges makes it so. The writer remains usable, as a clean
// copy of the saved version.
func (w *Writer) Save(ctx context.Context, options SaveOptions) (*SaveResult, error) {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	if err := w.checkSave(); err != nil || !w.GetStatus().Dirty {
		return nil, err
	}
	replacesOnlyBase := options.IsConditional || options.ExpectedID != nil && *options.ExpectedID == w.version.ID
	if w.hasMappedStores && !replacesOnlyBase {
		if err := w.reservation.admitMappedRewrite(ctx); err != nil {
			return nil, err
		}
	}
	saveTime := time.Now()
	// Compaction adds unchanged bytes to the commit, which a merge would apply too.
	w.uploadAndRewrite(ctx, options.LockedRanges == nil)
	if err := w.flushBuffers(ctx); err != nil {
		return nil, err
	}
	check, err := w.confirmEarlyUploads(ctx, saveTime)
	if err != nil {
		return nil, err
	}

	plan := w.planCommit(options)
	plan.pin.epochPin = w.store.session.pinLatestEpoch()
	if w.store.options.WaitsForOutage() {
		// An abandoned commit has an unknown outcome, which would fail the writer.
		ctx = context.WithoutCancel(ctx)
	}
	state, err := w.commitOrMerge(ctx, plan)
	pin := plan.pin.epochPin
	if errors.Is(err, errRedundantChanges) {
		pin.Release()
		return nil, nil
	}
	if errors.Is(err, ErrConflict) {
		pin.Release()
		return nil, err
	}
	var successor *openVersion
	if err == nil {
		// A hold can now replace the pin, which would stop garbage collection during a long wait for copies.
		successor = plan.base.openSuccessor(NewVersion(state, pin.GetEpoch()), pin)
		if err = plan.confirmCommittedBlocks(ctx, check); err != nil {
			successor.release()
		}
	} else {
		pin.Release()
	}

	w.mu.Lock()
	if err != nil {
		defer w.mu.Unlock()
		w.failLocked(err)
		return nil, w.err
	}
	w.store.metrics.commits.Inc()
	saved := successor.Version
	w.reservation.recordCommit(saved)
	// Another client's append moves this writer's bytes to higher offsets, in its readers too.
	keepsBytes := plan.parentID == w.version.ID
	if plan.isAppend {
		keepsBytes = saved.Extends(w.version)
	}
	if plan.parentID != w.version.ID {
		w.keepReplacedContentLocked()
	}
	w.history.hasMergedBeforeWrites = w.history.hasTruncatedEmptyVersion && !w.history.hasWrite &&
		(w.history.hasMergedBeforeWrites || plan.parentID != w.version.ID)
	w.hasReadBase.Store(false)
	w.recordSavedRangesLocked(plan.save)
	defer plan.base.retain().release()
	tail := w.resetWithTailLocked(successor, keepsBytes, plan.size)
	w.mu.Unlock()
	w.protectTail(ctx, tail)
	return &SaveResult{Version: saved, State: state, ParentID: plan.parentID, DiscardedID: plan.discardedID}, nil
}

// StartUploads begins to store the buffered bytes, for a caller that expects a Save soon.
func (w *Writer) StartUploads() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sealAllBuffersLocked()
}

// flushBuffers returns when every block of the overlay is stored.
func (w *Writer) flushBuffers(ctx context.Context) error {
	if err := w.waitForUploads(ctx); err != nil {
		return err
	}
	return w.getError()
}

// waitForUploads returns when every block of the overlay is stored or has failed.
func (w *Writer) waitForUploads(ctx context.Context) error {
	w.StartUploads()
	_, err := w.uploadingBytes.WaitUntil(ctx, func(count int64) bool { return count == 0 })
	return err
}

// commitPlan is a flushed working copy in the form that commits need.
type commitPlan struct {
	reservationID uint64
	pin           *commitPin
	// isHistoryOnly is set by SaveToHistory.
	isHistoryOnly bool

	// base protects the blocks of extents. They apply to parent, which is base unless the plan is a merge.
	base     *openVersion
	parent   Version
	options  SaveOptions
	save     *namespacepb.Save
	isAppend bool
	// isSizedFirst is changeSummary.isSizedFirst.
	isSizedFirst bool
	// hasUnreadMergedBytes is set if all bytes of base are those of other writers, which this one has not read.
	hasUnreadMergedBytes bool
	// preservesBase is set if the extents below base.Size change no byte.
	preservesBase  bool
	keepSize, size int64
	extents        []extent

	// The remaining fields come from the shard's responses. SaveResult describes the ids.
	parentID, discardedID uint64
	isMerged              bool
	// draftSize exceeds size if the draft was merged into a larger version.
	draftSize uint64
}

func (w *Writer) planCommit(options SaveOptions) *commitPlan {
	w.mu.RLock()
	defer w.mu.RUnlock()
	changes := options.Changes.CloneVT()
	if changes == nil {
		changes = new(namespacepb.AttributeChanges)
	}
	if changes.MtimeNs == nil && !changes.MtimeNow {
		changes.MtimeNs = new(w.changes.modifyTime)
	}
	options.Changes = changes
	if options.IsConditional && options.ExpectedID == nil {
		options.ExpectedID = &w.content.base.ID
	}
	size := w.content.size - options.UnsavedTailBytes
	return &commitPlan{
		reservationID: w.reservation.id,
		pin:           new(commitPin),
		base:          w.content.base,
		parent:        w.version,
		options:       options,
		save:          w.describeSaveLocked(options),
		isAppend:      !w.changes.hasPositionalChange,
		isSizedFirst:  w.changes.isSizedFirst,
		preservesBase: !w.changes.overwritesBase,
		keepSize:      w.content.keepSize,
		size:          size,
		extents:       w.content.overlay.listExtents(0, size),

		hasUnreadMergedBytes: w.history.hasMergedBeforeWrites && !w.hasReadBase.Load(),
	}
}

func (p *commitPlan) run(ctx context.Context) (*namespacepb.InodeState, error) {
	if p.isAppend {
		state, err := p.commitAppend(ctx)
		if errors.Is(err, syscall.EAGAIN) {
			return nil, ErrConflict
		}
		return state, err
	}
	for {
		p.parentID, p.discardedID, p.isMerged = p.parent.ID, 0, false
		state, err := p.commitReplacement(ctx)
		if errors.Is(err, syscall.EBUSY) {
			return nil, ErrUndoesSave
		}
		if !errors.Is(err, syscall.EAGAIN) {
			return state, err
		}
		if p.options.ExpectedID != nil || !p.isMerged {
			return nil, ErrConflict
		}
		// Another save came between a merged draft and its publication, so the draft is built again.
	}
}

// recordResponse notes what the shard did with commit.
func (p *commitPlan) recordResponse(commit *namespacepb.Commit, response *namespacepb.MutateResponse) {
	if response.IsMerged || commit.Mode == namespacepb.CommitMode_COMMIT_MODE_APPEND {
		p.parentID, p.isMerged = response.PreviousVersion, true
	}
	if response.DiscardsSave && !commit.Draft {
		p.discardedID = response.PreviousVersion
	}
	p.pin.coversDraft = p.pin.coversDraft || commit.Draft
	p.draftSize = response.State.GetVersion().GetSize()
}

// commitReplacement publishes one whole version.
func (p *commitPlan) commitReplacement(ctx context.Context) (*namespacepb.InodeState, error) {
	commit := &namespacepb.Commit{
		Mode: namespacepb.CommitMode_COMMIT_MODE_REPLACE, Size: uint64(p.size), PreservesBase: p.preservesBase,
	}
	// A file that was truncated to 0 does not depend on its base at all.
	if p.keepSize > 0 || p.parent.Size == 0 && !p.isHistoryOnly {
		commit.BaseVersion = p.parent.ID
	} else {
		commit.PreservesBase = false
	}
	if p.keepSize < p.parent.Size {
		commit.KeepSize = new(uint64(p.keepSize))
	}
	commit.IsLockedRange = p.options.LockedRanges != nil
	if commit.IsLockedRange || p.save.Kind == namespacepb.SaveKind_SAVE_KIND_PRESIZE {
		commit.MinMergedSize = new(p.getMinMergedSize())
	}
	commit.ExpectedVersion, commit.KnownVersion = p.options.ExpectedID, p.options.KnownID
	remaining := p.extents
	if len(remaining) > namespacepb.MaxCommitExtents {
		var draft uint64
		var err error
		if draft, remaining, err = p.storeDraft(ctx, commit, remaining, 0); err != nil {
			return nil, err
		}
		commit = &namespacepb.Commit{Size: p.draftSize, BaseVersion: draft, ExpectedVersion: commit.ExpectedVersion}
		// The draft has the bytes of the version into which its first batch was merged.
		if p.isMerged {
			commit.IsLockedRange, commit.ExpectedVersion = p.options.LockedRanges != nil, new(p.parentID)
			if p.options.ExpectedID == nil {
				commit.MinMergedSize = new(p.getMinMergedSize())
			}
		} else {
			commit.KnownVersion = p.options.KnownID
		}
	}
	return p.sendCommit(ctx, commit, remaining, func() { commit.Extents = encodeExtents(remaining, 0) })
}

// getMinMergedSize returns the size if the writer has changed it, and otherwise the end of its changes.
func (p *commitPlan) getMinMergedSize() uint64 {
	switch {
	case p.size != p.parent.Size || p.keepSize < p.parent.Size:
		return uint64(p.size)
	case len(p.extents) == 0:
		return 0
	default:
		return uint64(p.extents[len(p.extents)-1].end())
	}
}

// commitAppend adds the bytes past the base to the newest version, in one piece.
func (p *commitPlan) commitAppend(ctx context.Context) (*namespacepb.InodeState, error) {
	origin := p.base.Size
	var merged, appended []extent
	for _, next := range p.extents {
		if next.offset < origin {
			merged = append(merged, next.clip(0, origin))
		}
		if next.end() > origin {
			appended = append(appended, next.clip(origin, p.size))
		}
	}
	if len(merged) > namespacepb.MaxCommitExtents {
		merged = nil // They change no byte.
	}
	commit := &namespacepb.Commit{
		Mode: namespacepb.CommitMode_COMMIT_MODE_APPEND, BaseVersion: p.base.ID, Size: uint64(p.size - origin),
		KnownVersion: p.options.KnownID,
	}
	if len(appended) > namespacepb.MaxCommitExtents {
		var err error
		commit.AppendedDraft, appended, err = p.storeDraft(ctx,
			&namespacepb.Commit{Size: commit.Size}, appended, origin)
		if err != nil {
			return nil, err
		}
	}
	return p.sendCommit(ctx, commit, slices.Concat(merged, appended), func() {
		commit.MergedExtents, commit.Extents = encodeExtents(merged, 0), encodeExtents(appended, origin)
	})
}

// storeDraft puts the first of extents, at offsets relative to origin, into a
// version that no other client sees, until the remaining ones fit one commit. first
// describes the draft's base and size.
func (p *commitPlan) storeDraft(
	ctx context.Context, first *namespacepb.Commit, extents []extent, origin int64,
) (draft uint64, remaining []extent, err error) {
	for commit := first; len(extents) > namespacepb.MaxCommitExtents; extents = extents[namespacepb.MaxCommitExtents:] {
		batch := extents[:namespacepb.MaxCommitExtents]
		commit.Draft = true
		state, err := p.sendCommit(ctx, commit, batch, func() { commit.Extents = encodeExtents(batch, origin) })
		if err != nil {
			return 0, nil, err
		}
		draft = state.GetVersion().GetNumber()
		commit = &namespacepb.Commit{Size: p.draftSize, BaseVersion: draft}
	}
	return draft, extents, nil
}

func encodeExtents(extents []extent, origin int64) []*namespacepb.Extent {
	encoded := make([]*namespacepb.Extent, len(extents))
	for index, next := range extents {
		encoded[index] = next.encode(origin)
	}
	return encoded
}

// sendCommit calls encode, which sets the extents of commit with their current
// stamps, and sends it. If the shard's fence has passed them, as after a session
// expiry, it stamps the blocks again and repeats (G5).
func (p *commitPlan) sendCommit(
	ctx context.Context, commit *namespacepb.Commit, extents []extent, encode func(),
) (*namespacepb.InodeState, error) {
	store := p.base.store
	commit.Inode, commit.HoldId = uint64(p.base.Inode), p.base.protection.holdID
	commit.ReservationId = p.reservationID
	if !p.isAppend && !p.isHistoryOnly {
		commit.Save = p.save
	}
	if p.isHistoryOnly && !commit.Draft {
		commit.Draft, commit.IsHistoryOnly = true, true
	}
	if !commit.Draft {
		commit.Changes, commit.CtimeNs = p.options.Changes, p.options.ChangeTime
		commit.IsMtimeTentative, commit.LastWriteNs = p.options.IsMtimeTentative, p.options.LastWriteNs
	}
	for restampCount := 0; ; restampCount++ {
		encode()
		response, err := p.mutateBeforeDeadline(ctx, &namespacepb.MutateRequest{
			Caller: p.options.Caller, Operation: &namespacepb.MutateRequest_Commit{Commit: commit},
		})
		if err == nil {
			p.recordResponse(commit, response)
		}
		if !fserr.Is(err, fserr.Fenced) || restampCount == maxRestampCount {
			return response.GetState(), describeLostVersion(err, p.parent)
		}
		pin, err := p.pin.restampBlocks(ctx, store, listSources(extents))
		if err != nil {
			return nil, err
		}
		defer pin.Release() // At most maxRestampCount accumulate.
	}
}

// listSources returns the distinct blocks of extents.
func listSources(extents []extent) []*blockSource {
	var sources []*blockSource
	isListed := map[*blockSource]bool{nil: true}
	for _, next := range extents {
		if !isListed[next.source] {
			isListed[next.source] = true
			sources = append(sources, next.source)
		}
	}
	return sources
}

// mutate sends request, under the given session unless that is 0.
func (s *Store) mutate(
	ctx context.Context, session ids.SessionID, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	if session != 0 {
		request.Id = &namespacepb.MutationID{Session: uint64(session)}
	}
	return s.options.Metadata.Mutate(ctx, request)
}
