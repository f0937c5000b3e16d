package namespace

import (
	"errors"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A client moves a tree to another project inode by inode, while jobs keep
// renaming inside it. namespacepb.ProjectChange describes the shards' part.

const maxMovesPerPage = 4096

// setProjectChange stores, renews or finishes a change. It also deletes the expired ones.
func (e *execution) setProjectChange(request *namespacepb.ProjectChange) error {
	isFinished := request.Phase == namespacepb.ProjectChange_PHASE_FINISHED
	var changes []*namespacepb.ProjectChange
	for _, stored := range e.shard.ProjectChanges {
		isReplaced := stored.Root == request.Root
		switch {
		case stored.ExpiryNs < e.now, isReplaced && isFinished:
			if err := deleteRange(e.batch, e.makeKey(tableMove).addNumber(stored.Root).getPrefixRange()); err != nil {
				return err
			}
		case !isReplaced:
			changes = append(changes, stored)
		}
	}
	if !isFinished {
		change := request.CloneVT()
		change.ExpiryNs = e.now + int64(namespacepb.ProjectChangeLifetime)
		changes = append(changes, change)
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) { shard.ProjectChanges = changes })
}

// allowsRename reports whether an entry may move between directories of two projects.
func (e *execution) allowsRename(source, destination uint64) bool {
	joinsBoth := func(change *namespacepb.ProjectChange) bool {
		projects := []uint64{change.OldProject, change.NewProject}
		return change.Phase == namespacepb.ProjectChange_PHASE_WALKING && change.ExpiryNs >= e.now &&
			slices.Contains(projects, source) && slices.Contains(projects, destination)
	}
	return source == destination || slices.ContainsFunc(e.shard.ProjectChanges, joinsBoth)
}

// recordMove notes, for each change that it concerns, that moved went from the
// directory source to the directory destination.
func (e *execution) recordMove(
	moved *namespacepb.Entry, source, destination *namespacepb.Attributes, sourceName, destinationName []byte,
) (err error) {
	for _, change := range e.shard.ProjectChanges {
		projects := []uint64{source.GetProject(), destination.GetProject()}
		// An inode of the new project can move on between directories that the walk has not reached.
		isConcerned := slices.Contains(projects, change.NewProject) ||
			slices.Contains(projects, change.OldProject) && e.isAtLeast(version.Format3)
		if isConcerned {
			err = errors.Join(err, e.writeMove(change, &namespacepb.Move{
				Inode: moved.Inode, SourceDirectory: source.GetVisibleInode(), SourceName: sourceName,
				DestinationDirectory: destination.GetVisibleInode(), DestinationName: destinationName,
			}))
		}
	}
	return err
}

// recordLink is recordMove for a link into a directory that a walk may have passed. The
// file's other link can be removed before the walk reaches it.
func (e *execution) recordLink(link *namespacepb.Link, directory *namespacepb.Attributes) (err error) {
	for _, change := range e.shard.ProjectChanges {
		if change.NewProject == directory.Project && e.isAtLeast(version.Format3) {
			err = errors.Join(err, e.writeMove(change, &namespacepb.Move{
				Inode: link.Entry.Inode, DestinationDirectory: directory.GetVisibleInode(), DestinationName: link.Name,
			}))
		}
	}
	return err
}

func (e *execution) writeMove(change *namespacepb.ProjectChange, move *namespacepb.Move) error {
	if change.ExpiryNs < e.now {
		return nil
	}
	moveKey := e.makeKey(tableMove).addNumber(change.Root).addNumber(move.Inode)
	if move.TimeNs = e.now; e.isAtLeast(version.Format3) {
		move.LogIndex, moveKey = e.index, moveKey.addNumber(^e.index)
	} else {
		move.SourceDirectory, move.SourceName, move.DestinationName = 0, nil, nil
	}
	return writeRecord(e.batch, moveKey, move)
}

// ListMoves implements the call of that name.
func (r Reader) ListMoves(request *namespacepb.ListMovesRequest) (*namespacepb.ListMovesResponse, error) {
	keys := r.makeKey(tableMove).addNumber(request.Root).getPrefixRange()
	keys.start = keys.start.addNumber(request.FirstInode)
	if request.BeforeLogIndex != 0 {
		keys.start = keys.start.addNumber(^(request.BeforeLogIndex - 1))
	}
	response := &namespacepb.ListMovesResponse{Changes: r.shard.GetProjectChanges()}
	err := scanRecords(r.database, keys, func(_ key, move *namespacepb.Move) error {
		if response.Moves = append(response.Moves, move); len(response.Moves) == maxMovesPerPage {
			return errStopScan
		}
		return nil
	})
	return response, err
}
