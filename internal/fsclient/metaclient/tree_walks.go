package metaclient

import (
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A program that walks a tree, such as du, makes three reads in sequence for each directory: its state, its
// listing and the states of its entries. The client leases all three ahead of such a walk, in one read.
// Only the leases answer later calls, so a wrong guess costs a read and is never stale.

const (
	// Each visited subdirectory starts the prefetch of walkGrowthFactor further ones, up to maxWalkWindow ahead.
	walkGrowthFactor     = 4
	maxWalkWindow        = 16
	maxWalkedDirectories = 256
	// maxDescentDelay is how soon after a directory a walk lists the first of its subdirectories.
	maxDescentDelay = time.Second
)

// treeWalks predicts the directories that will be listed next. The zero value is ready.
type treeWalks struct {
	mutex sync.Mutex
	// byDirectory has the listed directories with unvisited subdirectories.
	byDirectory map[ids.Inode]*walkedDirectory
}

type walkedDirectory struct {
	listingTime time.Time
	// unvisited is in the order of the listing. Its first prefetchedCount elements were prefetched.
	unvisited       []ids.Inode
	prefetchedCount int
	hasVisit        bool
}

// extendWindow returns the next subdirectories to prefetch.
func (d *walkedDirectory) extendWindow() []ids.Inode {
	start := d.prefetchedCount
	d.prefetchedCount = min(start+walkGrowthFactor, maxWalkWindow, len(d.unvisited))
	return slices.Clone(d.unvisited[start:d.prefetchedCount])
}

// recordListing notes the first page of a listing of directory, and returns the directories to prefetch.
func (w *treeWalks) recordListing(
	directory ids.Inode, page *namespacepb.ReadDirectoryResponse, now time.Time,
) []ids.Inode {
	listed := &walkedDirectory{listingTime: now}
	for _, entry := range page.Entries {
		if entry.Entry.IsDirectory() {
			listed.unvisited = append(listed.unvisited, ids.Inode(entry.Entry.Inode))
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	siblings, isWalk := w.recordVisitLocked(ids.Inode(page.GetDirectory().GetParent()), directory, now)
	if w.byDirectory == nil || len(w.byDirectory) >= maxWalkedDirectories {
		w.byDirectory = make(map[ids.Inode]*walkedDirectory)
	}
	if len(listed.unvisited) > 0 {
		w.byDirectory[directory] = listed
	}
	if !isWalk {
		return nil
	}
	return append(listed.extendWindow(), siblings...)
}

// recordVisitLocked reports whether a listing of directory continues a walk, and returns the siblings to prefetch.
func (w *treeWalks) recordVisitLocked(parent, directory ids.Inode, now time.Time) (_ []ids.Inode, isWalk bool) {
	walked := w.byDirectory[parent]
	if walked == nil || !walked.hasVisit && now.Sub(walked.listingTime) > maxDescentDelay {
		return nil, false
	}
	index := slices.Index(walked.unvisited, directory)
	if index < 0 {
		return nil, false
	}
	if index < walked.prefetchedCount {
		walked.prefetchedCount--
	}
	walked.unvisited, walked.hasVisit = slices.Delete(walked.unvisited, index, index+1), true
	if len(walked.unvisited) == 0 {
		delete(w.byDirectory, parent)
	}
	return walked.extendWindow(), true
}
