package project

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A file leaves another project only if all its links are in the tree. A walk can miss a renamed link or
// see it twice, so the links are counted afterwards, by replaying the recorded moves on those that it saw.

// sharedFiles has the files whose project depends on all of their links.
type sharedFiles struct {
	mu    sync.Mutex
	files map[uint64]*sharedFile
}

type sharedFile struct {
	inode      uint64
	foundLinks []treeclient.EntryName
	// project is that of the file before its links were looked up.
	project uint64
	// moves has the recorded moves in order of time.
	moves []*namespacepb.Move
	// missingLinkCount is the number of links that no lookup has found in the tree.
	missingLinkCount int
	// absentLinks maps each link in the tree that a lookup did not find to the time of its creation, or 0.
	absentLinks map[treeclient.EntryName]int64
}

// addLink notes that the file inode has link, which is the zero value if only a move names it.
func (s *sharedFiles) addLink(inode uint64, link treeclient.EntryName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = make(map[uint64]*sharedFile)
	}
	file := cmp.Or(s.files[inode], &sharedFile{inode: inode})
	if s.files[inode] = file; link.Directory != 0 {
		file.foundLinks = append(file.foundLinks, link)
	}
}

func getMoveSource(move *namespacepb.Move) treeclient.EntryName {
	return treeclient.EntryName{Directory: ids.Inode(move.SourceDirectory), Name: string(move.SourceName)}
}

// markRecordingStart sets recordingStartNs, and waits until the earlier moves have taken effect, so that a walk sees
// their results. The shards learn of a change at different times, so the record of those moves has gaps.
func (p *projectChange) markRecordingStart(ctx context.Context) error {
	p.recordingStartNs = p.client.Core.Clock.Now()
	// This follows the earlier proposals in each log.
	if err := p.announcePhase(ctx, phaseWalking); err != nil {
		return err
	}
	return p.client.Core.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		_, err := p.listChanges(ctx, shard)
		return err
	})
}

// assignSharedFiles moves the shared files whose links are all in the tree to newProject. No walk may
// be running, and no rename may cross the boundary of the tree.
func (p *projectChange) assignSharedFiles(ctx context.Context) error {
	files := p.sharedFiles.files
	for roundCount := 0; roundCount < maxWalkingRounds && len(files) > 0; roundCount++ {
		// The shards are read one after another, so only the moves up to this time are free of gaps.
		cutoffNs := p.client.Core.Clock.Now()
		err := p.visitSharedFiles(ctx, func(ctx context.Context, file *sharedFile) error {
			return p.lookUpLinks(ctx, file, cutoffNs)
		})
		if err != nil {
			return err
		}
		if err := p.visitSharedFiles(ctx, p.assignSharedFile); err != nil {
			return err
		}
		// A link that was added meanwhile needs another round.
		maps.DeleteFunc(files, func(_ uint64, file *sharedFile) bool {
			return file.missingLinkCount <= 0 || len(file.moves) == 0 || file.moves[len(file.moves)-1].TimeNs < cutoffNs
		})
	}
	return nil
}

// visitSharedFiles reads the moves of the shared files, and then visits the files concurrently.
func (p *projectChange) visitSharedFiles(ctx context.Context, visit func(context.Context, *sharedFile) error) error {
	moves := make(map[uint64][]*namespacepb.Move)
	err := p.visitMoves(ctx, func(move *namespacepb.Move) {
		if p.sharedFiles.files[move.Inode] != nil && move.LogIndex != 0 {
			moves[move.Inode] = append(moves[move.Inode], move)
		}
	})
	if err != nil {
		return err
	}
	return p.walk.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for inode, file := range p.sharedFiles.files {
			file.moves = moves[inode]
			slices.SortFunc(file.moves, func(a, b *namespacepb.Move) int {
				return cmp.Or(cmp.Compare(a.TimeNs, b.TimeNs), cmp.Compare(a.LogIndex, b.LogIndex))
			})
			group.Go(func() error { return treeclient.IgnoreRemoval(visit(ctx, file)) })
		}
		return nil
	})
}

// replayMoves returns the links as of cutoffNs with the times of their creation, or 0. It includes
// links that were removed, because the shards do not record that. It ignores the moves before startNs.
func (f *sharedFile) replayMoves(startNs, cutoffNs int64) map[treeclient.EntryName]int64 {
	links := make(map[treeclient.EntryName]int64)
	for _, link := range f.foundLinks {
		links[link] = 0
	}
	for _, move := range f.moves {
		if startNs <= move.TimeNs && move.TimeNs < cutoffNs {
			delete(links, getMoveSource(move))
			directory := ids.Inode(move.DestinationDirectory)
			links[treeclient.EntryName{Directory: directory, Name: string(move.DestinationName)}] = move.TimeNs
		}
	}
	return links
}

// lookUpLinks sets missingLinkCount and absentLinks of file.
func (p *projectChange) lookUpLinks(ctx context.Context, file *sharedFile, cutoffNs int64) error {
	state, err := p.client.Meta.GetState(ctx, ids.Inode(file.inode))
	file.missingLinkCount, file.absentLinks = max(int(state.GetAttributes().GetLinkCount()), 1), nil
	file.project = state.GetAttributes().GetProject()
	links := file.replayMoves(p.recordingStartNs, cutoffNs)
	if err != nil || len(links) < file.missingLinkCount {
		return err
	}
	for link := range links {
		directory, err := p.client.Meta.GetState(ctx, link.Directory)
		if err == nil && directory.Attributes.Project != p.newProject {
			delete(links, link)
			continue
		}
		if err == nil {
			state, err = p.client.Meta.Lookup(ctx, nil, link.Directory, link.Name)
		}
		if err == nil && state.Attributes.Inode == file.inode {
			delete(links, link)
			file.missingLinkCount--
		} else if treeclient.IgnoreRemoval(err) != nil {
			return err
		}
	}
	file.absentLinks = links
	return nil
}

// assignSharedFile counts the absent links that were renamed, and moves file to newProject if no link is missing.
func (p *projectChange) assignSharedFile(ctx context.Context, file *sharedFile) error {
	for _, move := range file.moves {
		if creationNs, isAbsent := file.absentLinks[getMoveSource(move)]; isAbsent && move.TimeNs > creationNs {
			delete(file.absentLinks, getMoveSource(move))
			file.missingLinkCount--
		}
	}
	if file.missingLinkCount > 0 {
		return nil
	}
	changes := &namespacepb.AttributeChanges{Project: &p.newProject, ExpectedProject: &file.project}
	_, err := p.setProject(ctx, ids.Inode(file.inode), changes)
	return err
}
