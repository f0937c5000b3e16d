package backupfile

import (
	"errors"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// In a cluster with a multiple of a backup's shards, each shard gets slots of only one of the backup's, and its
// records follow from that one's.

// dividedPageBytes is the size from which a shard's pending records are sent.
const dividedPageBytes = 256 << 10

// readDividedPages is readPages for a cluster with layout, which has a multiple of the file's shards.
func (r *fileReader) readDividedPages(layout *controlpb.MetadataLayout, visit func(*backuppb.Page) error) error {
	sourceCount, targetCount := r.getShardCount(), len(layout.Groups)-1
	if sourceCount == targetCount {
		return r.readPages(visit)
	}
	pending, pendingBytes := make([]*backuppb.Page, targetCount), make([]int, targetCount)
	emit := func(target ids.GroupID, key, value []byte) {
		if pending[target-1] == nil {
			pending[target-1] = &backuppb.Page{ShardId: uint32(target)}
		}
		page := pending[target-1]
		page.Keys, page.Values = append(page.Keys, key), append(page.Values, value)
		pendingBytes[target-1] += len(key) + len(value)
	}
	flushPages := func(minBytes int) error {
		for index, page := range pending {
			if page == nil || pendingBytes[index] < minBytes {
				continue
			}
			pending[index], pendingBytes[index] = nil, 0
			if err := visit(page); err != nil {
				return err
			}
		}
		return nil
	}
	slotShards := r.header.Map.Metadata.DivideSlots(targetCount)
	dividers := make([]func(key, value []byte) error, sourceCount)
	for index := range dividers {
		division := namespace.Division{
			Source: ids.GroupID(index + 1), Emit: emit,
			GetTarget: func(slot ids.Slot) ids.GroupID { return ids.GroupID(slotShards[slot]) },
		}
		for target := index + 1; target <= targetCount; target += sourceCount {
			division.Targets = append(division.Targets, ids.GroupID(target))
		}
		dividers[index] = namespace.NewDivider(division).DivideRecord
	}
	err := r.readPages(func(page *backuppb.Page) error {
		for index, key := range page.Keys {
			if err := dividers[page.ShardId-1](key, page.Values[index]); err != nil {
				return explainDivisionError(page.ShardId, err)
			}
		}
		return flushPages(dividedPageBytes)
	})
	if err != nil {
		return err
	}
	return flushPages(0)
}

func explainDivisionError(shardID uint32, err error) error {
	if errors.Is(err, namespace.ErrUnresolvedIntent) {
		return fmt.Errorf("the backup was created while clients changed the tree, so it needs its own shard count; "+
			"to grow, create one after the mounts have stopped: shard %d: %w", shardID, err)
	}
	return fmt.Errorf("divide shard %d: %w", shardID, err)
}
