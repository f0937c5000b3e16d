package filedata

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

type versionKey struct {
	inode ids.Inode
	id    uint64
}

// sharedVersion is the state that all opens of one version have in common.
type sharedVersion struct {
	key versionKey
	// readAhead is shared because the kernel sends each READ on whichever handle first
	// misses the page cache, so that no single handle sees a scan.
	readAhead readAhead
	blockList blockList
	// openCount is guarded by sharedVersionTable.mu.
	openCount int
}

type sharedVersionTable struct {
	mu       sync.Mutex
	versions map[versionKey]*sharedVersion
}

func (s *Store) acquireSharedVersion(version Version) *sharedVersion {
	table, key := &s.sharedVersions, versionKey{version.Inode, version.ID}
	table.mu.Lock()
	defer table.mu.Unlock()
	shared := table.versions[key]
	if shared == nil {
		shared = &sharedVersion{key: key, blockList: blockList{fetchPermit: semaphore.NewWeighted(1)}}
		table.versions[key] = shared
	}
	shared.openCount++
	return shared
}

func (s *Store) releaseSharedVersion(shared *sharedVersion) {
	table := &s.sharedVersions
	table.mu.Lock()
	shared.openCount--
	isUnused := shared.openCount == 0
	if isUnused {
		delete(table.versions, shared.key)
	}
	table.mu.Unlock()
	if isUnused {
		shared.readAhead.endScans(s.options.Cache)
		s.blockLists.removePages(&shared.blockList)
	}
}
