package fuse

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// runUnsealDetection makes the handles of unsealed trees follow appends, until ctx ends. A handle of a sealed file has
// no reader lease, and the kernel never asks for its size.
func (fs *fileSystem) runUnsealDetection(ctx context.Context) {
	for ctxtime.SleepUntilTick(ctx, maintenanceInterval) {
		if !fs.hasSealedNodes.Load() {
			continue
		}
		openFiles := make(map[ids.Inode]bool)
		for _, h := range fs.fileHandles.All {
			openFiles[h.GetInode()] = true
		}
		hasEndedBySeal := make(map[uint64]bool)
		for number := range openFiles {
			for _, n := range fs.listNodes(number) {
				sealed := n.sealed.Load()
				if sealed == nil {
					continue
				}
				if _, isChecked := hasEndedBySeal[sealed.GetSealID()]; !isChecked {
					hasEndedBySeal[sealed.GetSealID()] = errors.Is(sealed.CheckSeal(ctx), syscall.ESTALE)
				}
				if hasEndedBySeal[sealed.GetSealID()] {
					n.view.RegisterSealedReaders(ctx)
				}
			}
		}
	}
}
