package lease

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// readableKinds are the kinds of key with which a client can open a file without a call.
var readableKinds = [...]leasepb.Kind{leasepb.KindState, leasepb.KindStable, leasepb.KindReader}

// formerReaders has, by inode, each holder that has left the record of a readable key after forgottenTime. A commit
// must query those too, because a client reports no read of a closed file when its lease ends.
type formerReaders struct {
	// In these generations, more than maxListedHolders stand for any holder.
	current, previous map[ids.Inode][]*holder
	// currentStart is the end of previous, and forgottenTime that of the last generation that was dropped.
	currentStart, forgottenTime time.Duration
}

// anyHolders is a list that stands for all holders.
var anyHolders = make([]*holder, maxListedHolders+1)

func (f *formerReaders) addHolder(key leasepb.Key, h *holder, now time.Duration) {
	if holders := f.current[key.Inode]; len(holders) <= maxListedHolders && !slices.Contains(holders, h) {
		f.setHolders(key, append(holders, h), now)
	}
}

func (f *formerReaders) addAllHolders(key leasepb.Key, now time.Duration) {
	f.setHolders(key, anyHolders, now)
}

func (f *formerReaders) setHolders(key leasepb.Key, holders []*holder, now time.Duration) {
	if !slices.Contains(readableKinds[:], key.Kind) {
		return
	}
	if f.current == nil {
		f.current = make(map[ids.Inode][]*holder)
	}
	if f.current[key.Inode] = holders; len(f.current) >= maxLeasedKeys {
		f.rotateGenerations(now)
	}
}

func (f *formerReaders) rotateGenerations(now time.Duration) {
	if f.previous != nil {
		f.forgottenTime = f.currentStart
	}
	f.current, f.previous, f.currentStart = nil, f.current, now
}

func (f *formerReaders) removeExpired(now time.Duration) {
	if now-f.currentStart >= leasepb.ReadRetention {
		f.rotateGenerations(now)
	}
}

// listHolders returns the former readers of inode, possibly repeated, unless isComplete is false.
func (f *formerReaders) listHolders(inode ids.Inode) (_ []*holder, isComplete bool) {
	current, previous := f.current[inode], f.previous[inode]
	return slices.Concat(current, previous), max(len(current), len(previous)) <= maxListedHolders
}
