package shard

import (
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxTrackedDirectories bounds each generation of subtreeSizes.
const maxTrackedDirectories = 8192

// subtreeSizes counts the directories that a leader has recently kept in the slot of their parent, per subtree.
// A project's tree is created before its load appears, so this is the only timely measure of its future load.
// The zero value is ready.
type subtreeSizes struct {
	mutex sync.Mutex
	// current and previous map each directory of a subtree to the one counter of that subtree.
	current, previous map[ids.Inode]*int
}

func (s *subtreeSizes) getDirectoryCount(directory ids.Inode) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := s.findCounterLocked(directory); count != nil {
		return *count
	}
	return 0
}

// recordMutation counts a successful mkdir, rmdir or rename.
func (s *subtreeSizes) recordMutation(request *namespacepb.MutateRequest, response *namespacepb.MutateResponse) {
	parent, directory := request.GetRoutingInode(), ids.Inode(response.GetEntry().GetInode())
	if !response.GetEntry().IsDirectory() || response.Existed {
		return
	}
	if rename := request.GetRename(); rename != nil {
		s.recordMove(directory, ids.Inode(rename.DestinationDirectory))
	}
	if directory.Slot() != parent.Slot() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case request.GetCreate() != nil:
		count := s.findCounterLocked(parent)
		if count == nil {
			count = new(int)
		}
		*count++
		if s.current == nil || len(s.current) >= maxTrackedDirectories {
			s.previous, s.current = s.current, make(map[ids.Inode]*int)
		}
		s.current[parent], s.current[directory] = count, count
	case request.GetRemove() != nil:
		s.removeDirectoryLocked(directory)
	}
}

// recordMove stops counting a directory that leaves its subtree. A job that publishes its results by a rename
// would otherwise make all later ones spread. It may be called more than once for a move.
func (s *subtreeSizes) recordMove(directory, newParent ids.Inode) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findCounterLocked(directory) != s.findCounterLocked(newParent) {
		s.removeDirectoryLocked(directory)
	}
}

func (s *subtreeSizes) removeDirectoryLocked(directory ids.Inode) {
	if count := s.findCounterLocked(directory); count != nil {
		*count--
		delete(s.current, directory)
		delete(s.previous, directory)
	}
}

func (s *subtreeSizes) findCounterLocked(directory ids.Inode) *int {
	if count := s.current[directory]; count != nil {
		return count
	}
	return s.previous[directory]
}
