package namespace

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (e *execution) makeHoldKey(inode ids.Inode, holdID uint64) key {
	return e.makeInodeKey(tableHold, inode).addNumber(uint64(e.session)).addNumber(holdID)
}

func (e *execution) isBlockHeld(holdKey key, hash []byte) (bool, error) {
	_, isHeld, err := readValue(e.batch, holdKey.withTable(tableHeldBlock).addBytes(hash...))
	return isHeld, err
}

func (e *execution) updateHold(update *namespacepb.UpdateHold) error {
	holdKey := e.makeHoldKey(ids.Inode(update.Inode), update.HoldId)
	ownedKey := e.makeOwnedKey(e.session, holdKey)
	_, exists, err := readValue(e.batch, holdKey)
	if err != nil || (update.Release && !exists) {
		return err
	}
	if update.Release {
		if err := e.batch.Delete(ownedKey, nil); err != nil {
			return err
		}
		return e.deleteHold(holdKey)
	}
	inode, err := e.getInode(ids.Inode(update.Inode))
	if err != nil {
		return err
	}
	if err := e.checkHold(inode, holdKey, update); err != nil {
		return err
	}
	if !exists {
		inode.HoldCount++
		e.markDirty(inode)
		if err := e.batch.Set(ownedKey, nil, nil); err != nil {
			return err
		}
	}
	return e.writeHold(holdKey, update)
}

// checkHold checks that nothing which the hold names can have been collected (G1).
func (e *execution) checkHold(inode *shardpb.InodeRecord, holdKey key, update *namespacepb.UpdateHold) error {
	for _, version := range update.Versions {
		if _, err := e.readVersion(inode, version); err != nil {
			return err
		}
	}
	for _, added := range update.AddBlocks {
		if added.Stamp >= e.shard.Fence {
			continue
		}
		isHeld, err := e.isBlockHeld(holdKey, added.Hash)
		if err != nil {
			return err
		}
		if !isHeld {
			return e.makeFencedError(added.Hash, added.Stamp)
		}
	}
	return nil
}

func (e *execution) writeHold(holdKey key, update *namespacepb.UpdateHold) error {
	blocksKey := slices.Clip(holdKey.withTable(tableHeldBlock))
	if update.ClearBlocks {
		if err := deleteRange(e.batch, blocksKey.getPrefixRange()); err != nil {
			return err
		}
	}
	for _, hash := range update.RemoveBlocks {
		if err := e.batch.Delete(blocksKey.addBytes(hash...), nil); err != nil {
			return err
		}
	}
	for _, added := range update.AddBlocks {
		if err := e.batch.Set(blocksKey.addBytes(added.Hash...), nil, nil); err != nil {
			return err
		}
	}
	return writeRecord(e.batch, holdKey, &shardpb.HoldRecord{Versions: update.Versions})
}

func (e *execution) deleteHold(holdKey key) error {
	inode, err := e.getInode(holdKey.getInode())
	if err != nil {
		return err
	}
	inode.HoldCount--
	e.markDirty(inode)
	if err := deleteRange(e.batch, holdKey.withTable(tableHeldBlock).getPrefixRange()); err != nil {
		return err
	}
	return e.batch.Delete(holdKey, nil)
}

func (e *execution) isVersionHeld(inode *shardpb.InodeRecord, version uint64) (isHeld bool, err error) {
	if inode.HoldCount == 0 {
		return false, nil
	}
	holds := e.makeInodeKey(tableHold, getNumber(inode)).getPrefixRange()
	err = scanRecords(e.batch, holds, func(_ key, hold *shardpb.HoldRecord) error {
		if isHeld = slices.Contains(hold.Versions, version); isHeld {
			return errStopScan
		}
		return nil
	})
	return isHeld, err
}
