package filedata

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
)

const (
	// maxUploadAge is how long a save relies on a put that has started during that save, or on a check of copies.
	maxUploadAge = time.Second
	// maxRecheckCount bounds the checks after a commit. Each can meet another slow node, so they might
	// never end.
	maxRecheckCount = 3
)

// copyCheck returns when the running check of a save's recent blocks has ended. checkTime is when all blocks of that
// save had three copies.
type copyCheck func() (checkTime time.Time, err error)

// confirmEarlyUploads gives three copies again to the blocks of the flushed overlay that have lost one since
// their acknowledgement (B1). A block that had them within maxUploadAge may be committed meanwhile, like one that the
// save puts itself, so its check continues in the background. saveTime is the start of the save. The caller holds
// operationMu.
func (w *Writer) confirmEarlyUploads(ctx context.Context, saveTime time.Time) (copyCheck, error) {
	w.mu.RLock()
	sources := listSources(w.content.overlay.listExtents(0, w.content.size))
	w.mu.RUnlock()
	var old, recent []*blockSource
	for _, source := range sources {
		if time.Since(source.uploadStartTime) >= maxUploadAge {
			old = append(old, source)
		} else if !source.uploadStartTime.After(saveTime) {
			recent = append(recent, source)
		}
	}
	if len(old) > 0 { // The save needs that round trip anyway.
		old, recent = append(old, recent...), nil
	}
	checkTime, err := w.store.restoreCopies(ctx, old)
	if err != nil && ctx.Err() == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.failLocked(err)
	}
	if len(recent) == 0 {
		return func() (time.Time, error) { return checkTime, nil }, err
	}
	check := sync.OnceValues(func() (time.Time, error) {
		if _, err := w.store.restoreCopies(ctx, recent); ctx.Err() == nil {
			return checkTime, err
		}
		return time.Time{}, nil // A commit that outlasts ctx repeats the check.
	})
	go func() { _, _ = check() }() // The later call gets the same result.
	return check, nil
}

// confirmCommittedBlocks waits for check, and restores the copies that were lost since, if the commit or an earlier
// restoration was slow. Its error is always EIO, because the other errors imply that nothing was committed.
func (p *commitPlan) confirmCommittedBlocks(ctx context.Context, check copyCheck) error {
	checkTime, err := check()
	for count := 0; err == nil && count < maxRecheckCount && time.Since(checkTime) >= maxUploadAge; count++ {
		checkTime, err = p.base.store.restoreCopies(ctx, listSources(p.extents))
	}
	if err != nil {
		return fserr.New(fserr.Unavailable, "the version is committed, but a block lacks three copies: %v", err)
	}
	return nil
}

// restoreCopies copies those of sources that fewer than three nodes have. checkTime is when the others had three.
func (s *Store) restoreCopies(ctx context.Context, sources []*blockSource) (checkTime time.Time, err error) {
	if len(sources) == 0 {
		return time.Now(), nil
	}
	request := blockclient.CopyRequest{
		Blocks: make([]block.Range, len(sources)), CopyCachedBlock: s.options.Cache.CopyCachedBlock,
		MinStamps: make([]ids.Epoch, len(sources)),
	}
	for index, source := range sources {
		request.Blocks[index] = block.Range{Hash: source.hash, BlockLength: source.length}
		if !source.isSharedWithoutStamp {
			request.MinStamps[index] = ids.Epoch(source.stamp.Load())
		}
	}
	pin, err := s.retryUnderNewPins(ctx, func(epoch ids.Epoch) error {
		request.Epoch = epoch
		result, err := s.options.Blocks.ConfirmCopies(ctx, request)
		if err != nil {
			return err
		}
		var unconfirmed []*blockSource
		for index, hasCopies := range result.HasCopies {
			if !hasCopies {
				unconfirmed = append(unconfirmed, sources[index])
			}
		}
		checkTime = result.CheckTime
		return s.stampBlocksAtEpoch(ctx, unconfirmed, epoch, false)
	})
	if err == nil {
		pin.Release() // The blocks are already protected.
	}
	return checkTime, err
}
