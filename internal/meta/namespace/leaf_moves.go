package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A leaf is a directory without subdirectories. It is nobody's ancestor, so its move
// cannot close a cycle and needs no walk of the destination's ancestors (N4). Two rules
// keep that true under concurrency:
//
//   - A directory with a move intent gains no subdirectory, so it is a leaf at its commit.
//   - A move that walks relies on later moves of the walked directories to meet its intent.
//     Only the destination itself can be a leaf, so the commit checks that it has not moved.

// IsLeafMove reports whether move needs no walk, given its directory's attributes.
// The link count of a split directory omits the subdirectories in its partitions.
func IsLeafMove(move *shardpb.MoveDirectory, directory *namespacepb.Attributes) bool {
	const leafLinkCount = 2
	return move != nil && move.NewParent != move.Directory &&
		directory.GetLinkCount() == leafLinkCount && !directory.IsPartitioned()
}

func (e *execution) isLeafMove(move *shardpb.MoveDirectory, directory *namespacepb.Attributes) bool {
	return e.isAtLeast(version.Format2) && IsLeafMove(move, directory)
}

// checkNewSubdirectory is blocked if replace adds a subdirectory while another transaction moves directory.
func (e *execution) checkNewSubdirectory(directory *shardpb.InodeRecord, replace *shardpb.ReplaceEntry) error {
	if !replace.NewEntry.IsDirectory() || e.isOwnIntent(directory.MoveIntent) || !e.isAtLeast(version.Format2) {
		return nil
	}
	return checkIntent(directory.MoveIntent)
}

// checkWalkIsCurrent restarts a move whose destination has moved since the coordinator's walk.
// A destination on another shard is no leaf: it is split, or has the prepared entry of an exchange.
func (e *execution) checkWalkIsCurrent(prepared *shardpb.PreparedStep) error {
	number := ids.Inode(prepared.Step.GetMoveDirectory().GetNewParent())
	if prepared.NewParentMoveCount == nil || !e.IsLocal(number) || !e.isAtLeast(version.Format2) {
		return nil
	}
	newParent, err := e.getInode(number)
	if err == nil && newParent.MoveCount != *prepared.NewParentMoveCount {
		return errMustRestart
	}
	return err
}
