package lease

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// This file prefetches the directories that many clients have requested, so that a client without
// leases reads a software tree in a few calls. By default, a directory is popular from the count at
// which its recall is broadcast, so that a further holder adds no recall of it.
const defaultPopularRequestCount = maxListedHolders + 1

// addPopularSubtree offers the contents of the small, popular descendants of directory, breadth first,
// up to maxPrefetchedBytes. It does nothing unless the offer has the contents of directory: a client
// that does not request those has usually received the subtree before.
func (o *offer) addPopularSubtree(directory ids.Inode, minRequestCount int) {
	hasContents := make(map[ids.Inode]bool)
	for _, value := range o.values {
		if value.key.Kind == leasepb.KindContents {
			hasContents[value.key.Inode] = true
		}
	}
	if !hasContents[directory] {
		return
	}
	o.isPrefetching = true
	byteCount := sumGrantBytes(o.values)
	for index := 0; index < len(o.values); index++ { // The loop appends to o.values.
		for _, name := range o.values[index].grant.Names {
			if byteCount >= maxPrefetchedBytes {
				return
			}
			child := ids.Inode(name.Entry.GetInode())
			if name.Entry == nil || !name.Entry.IsDirectory() || hasContents[child] ||
				o.table.countContentsRequests(child) < minRequestCount {
				continue
			}
			valueCount := len(o.values)
			hasContents[child] = true
			o.addDirectory(child, namespacepb.SmallContentsEntries)
			byteCount += sumGrantBytes(o.values[valueCount:])
		}
	}
}

func sumGrantBytes(values []offeredValue) (byteCount int) {
	for _, value := range values {
		byteCount += value.grant.SizeVT()
	}
	return byteCount
}

// recordContentsRequestLocked must follow the grant of a lease on the contents of directory.
func (t *table) recordContentsRequestLocked(directory ids.Inode, isLong bool) {
	key := leasepb.MakeContentsKey(directory)
	if isLong {
		key = leasepb.MakeStableKey(directory)
	}
	t.records[key].contentsRequestCount++
}

// countContentsRequests returns the number of requested grants of directory's contents since their last recall.
func (t *table) countContentsRequests(directory ids.Inode) (requestCount int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range [...]leasepb.Key{leasepb.MakeContentsKey(directory), leasepb.MakeStableKey(directory)} {
		if record := t.records[key]; record != nil {
			requestCount += record.contentsRequestCount
		}
	}
	return requestCount
}
