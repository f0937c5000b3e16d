// Package treerepair makes the namespace a consistent tree after some shards have lost their latest commits.
//
// A change across shards may then have survived only in part. The repair undoes that part:
//
//   - An entry without an inode is removed, as is the destination of a rename whose source still exists.
//     The inode that it replaced gets the name back.
//   - An unlinked inode that an entry names is linked again.
//   - A linked inode without an entry gets its last name back. It is unlinked only if a surviving rename
//     has replaced it, or if it is an empty directory without a former name.
//   - A seal that does not cover exactly its tree is removed.
//
// No shard changes its tree between the first scan and the last edit. A repair that is interrupted is
// planned again from the state that it left.
package treerepair

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	maxEditsPerRequest = 256
	intentPollInterval = 100 * time.Millisecond
)

// Shards calls the leaders of the shards.
type Shards interface {
	ListShards() []ids.GroupID
	GetShard(inode ids.Inode) ids.GroupID
	ScanInodes(context.Context, *namespacepb.ScanInodesRequest) (*namespacepb.ScanInodesResponse, error)
	ScanNameSpans(context.Context, *shardpb.ScanNameSpansRequest) (*shardpb.ScanNameSpansResponse, error)
	GetPartitionLayout(context.Context, *namespacepb.GetPartitionLayoutRequest) (*namespacepb.PartitionLayout, error)
	RepairStructure(context.Context, *shardpb.RepairStructureRequest) error
	// RequireFormat returns once all shards have at least the format.
	RequireFormat(context.Context, version.Format) error
}

// Run repairs the tree, and logs each name that it changes. floor is the inode counter floor of all
// shards, and must exceed that of every earlier Run by more than the number of its requests.
func Run(ctx context.Context, shards Shards, floor uint64, logger *slog.Logger) error {
	s := &sender{shards: shards, sequence: floor}
	if err := s.sendToAll(ctx, false); err != nil {
		return err
	}
	if err := waitForIntents(ctx, shards); err != nil {
		return err
	}
	scanned, err := scanTree(ctx, shards)
	if err != nil {
		return err
	}
	scanned.lostAndFoundNumber = uint64(ids.MakeInode(ids.RootInode.Slot(), floor))
	scanned.repairNames()
	scanned.logChanges(logger)
	phases := scanned.listEditPhases()
	if err := s.removeSeals(ctx, scanned, scanned.findBrokenSeals(slices.Concat(phases[:]...)), logger); err != nil {
		return err
	}
	for _, edits := range phases {
		if err := s.sendEdits(ctx, edits); err != nil {
			return err
		}
	}
	return s.sendToAll(ctx, true)
}

// waitForIntents returns when the leaders have resolved all intents.
func waitForIntents(ctx context.Context, shards Shards) error {
	for pending := shards.ListShards(); len(pending) > 0; {
		page, err := shards.ScanInodes(ctx, &namespacepb.ScanInodesRequest{Group: uint32(pending[0])})
		switch {
		case err != nil:
			return fmt.Errorf("scan the inodes of shard %d: %w", pending[0], err)
		case !slices.ContainsFunc(page.Inodes, (*namespacepb.ScannedInode).GetHasIntent):
			pending = pending[1:]
		case !ctxtime.Sleep(ctx, intentPollInterval):
			return ctx.Err()
		}
	}
	return nil
}

type sender struct {
	shards   Shards
	sequence uint64
}

func (s *sender) sendRequest(ctx context.Context, request *shardpb.RepairStructureRequest) error {
	s.sequence++
	request.Sequence = s.sequence
	if err := s.shards.RepairStructure(ctx, request); err != nil {
		return fmt.Errorf("repair shard %d: %w", request.Group, err)
	}
	return nil
}

func (s *sender) sendToAll(ctx context.Context, isComplete bool) error {
	for _, shard := range s.shards.ListShards() {
		request := &shardpb.RepairStructureRequest{Group: uint32(shard), IsComplete: isComplete}
		if err := s.sendRequest(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) sendEdits(ctx context.Context, edits []*shardpb.StructureEdit) error {
	editsByShard := make(map[ids.GroupID][]*shardpb.StructureEdit)
	for _, edit := range edits {
		shard := s.shards.GetShard(ids.Inode(edit.Inode))
		editsByShard[shard] = append(editsByShard[shard], edit)
	}
	for _, shard := range s.shards.ListShards() {
		for batch := range slices.Chunk(editsByShard[shard], maxEditsPerRequest) {
			request := &shardpb.RepairStructureRequest{Group: uint32(shard), Edits: batch}
			if err := s.sendRequest(ctx, request); err != nil {
				return err
			}
		}
	}
	return nil
}
