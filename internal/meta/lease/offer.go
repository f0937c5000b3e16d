package lease

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// quietPeriod is how long a directory must be unchanged before a lookup leases an absent name that the client
// has not requested. In a directory that is changing, another client may be about to create it.
const quietPeriod = 5 * time.Second

// offer collects the values that one response may lease. Leases are optional, so a value
// whose read fails is left out.
type offer struct {
	table  *table
	reader namespace.Reader
	start  readStart
	holder HolderID
	// mutationCount is for heldLease.
	mutationCount   uint64
	values          []offeredValue
	unchangedInodes []unchangedInode
	// pathKeys has the path keys that the client has requested. values may lack them.
	pathKeys []leasepb.Key
	// subtree is nil, or has further values that the client has not requested.
	subtree *subtree
	// omitsEmptyContents is set for a path walk on a shard with many holders. Clients usually enter an empty
	// directory to create entries, and the first of those creates would wait for the slowest of them all.
	omitsEmptyContents bool
}

type offeredValue struct {
	key     leasepb.Key
	ctimeNs int64
	grant   *namespacepb.LeaseGrant
}

func (o *offer) addValue(key leasepb.Key, attributes *namespacepb.Attributes, grant *namespacepb.LeaseGrant) {
	grant.Key = key.Encode()
	o.values = append(o.values, offeredValue{key: key, ctimeNs: attributes.CtimeNs, grant: grant})
}

// addName offers a name, its directory and, if it is on this shard, its inode.
func (o *offer) addName(request *namespacepb.LeaseRequest, directory ids.Inode, name []byte, furtherNames [][]byte) {
	attributes := o.addDirectory(directory, request.MaxContentsEntries)
	if attributes == nil {
		return
	}
	o.addEntry(request, attributes, name)
	for _, further := range furtherNames[:min(len(furtherNames), namespacepb.MaxContentsEntries)] {
		if namespacepb.ValidateName(further) == nil {
			o.addEntry(new(namespacepb.LeaseRequest), attributes, further)
		}
	}
}

// addEntry is addName after the directory, which has attributes, was offered.
func (o *offer) addEntry(request *namespacepb.LeaseRequest, attributes *namespacepb.Attributes, name []byte) {
	directory := ids.Inode(attributes.Inode)
	target, isLeasable := o.reader.ReadLeasableEntry(directory, name)
	isQuiet := o.table.runtime.Now()-attributes.CtimeNs >= int64(quietPeriod)
	// A split directory does not store its absent names.
	if !isLeasable || target == nil && (attributes.IsSplit() || !isQuiet && !request.IncludesAbsentName) {
		return
	}
	key := leasepb.MakeEntryKey(directory, string(name))
	// The inode under a contended name is about to be replaced, so it is not offered either.
	if !o.table.canGrant(o.start, o.holder, key) {
		return
	}
	if o.addValue(key, attributes, &namespacepb.LeaseGrant{Entry: target}); target != nil {
		o.addTarget(target, min(request.MaxContentsEntries, namespacepb.SmallContentsEntries))
	}
	if target.IsDirectory() {
		o.pathKeys = append(o.pathKeys, key, leasepb.MakeDirectoryKey(ids.Inode(target.Inode)))
		if request.IncludesPopularNames {
			o.addPopularSiblings(key, attributes)
		}
	}
}

// addListedNames offers the names of a small directory whose contents are contended. Its listing
// usually precedes a lookup of each name.
func (o *offer) addListedNames(listing *namespacepb.ReadDirectoryResponse) {
	directory := ids.Inode(listing.Directory.Attributes.Inode)
	if !listing.End || len(listing.Entries) > namespacepb.SmallContentsEntries ||
		o.table.canGrant(o.start, o.holder, leasepb.MakeContentsKey(directory)) {
		return
	}
	for _, entry := range listing.Entries {
		o.addName(new(namespacepb.LeaseRequest), directory, entry.Name, nil)
	}
}

// typedInode is an entry or the attributes of an inode.
type typedInode interface {
	GetInode() uint64
	IsDirectory() bool
}

func (o *offer) addTarget(target typedInode, maxContentsEntries uint32) {
	if inode := ids.Inode(target.GetInode()); target.IsDirectory() {
		o.addDirectory(inode, maxContentsEntries)
	} else {
		o.addState(inode)
	}
}

func (o *offer) addInode(request *namespacepb.LeaseRequest, attributes *namespacepb.Attributes) {
	if names := request.FurtherNames; attributes.IsDirectory() && len(names) > 0 &&
		namespacepb.ValidateName(names[0]) == nil {
		o.addName(request, ids.Inode(attributes.Inode), names[0], nil)
	} else {
		o.addTarget(attributes, request.MaxContentsEntries)
	}
	if inode := ids.Inode(attributes.Inode); attributes.IsDirectory() && request.IncludesDirectoryState {
		o.addState(inode)
	} else if attributes.IsDirectory() {
		o.pathKeys = append(o.pathKeys, leasepb.MakeDirectoryKey(inode))
	}
}

func (o *offer) addState(inode ids.Inode) {
	if state := o.reader.ReadLeasableState(inode); state != nil {
		o.addValue(leasepb.MakeStateKey(inode), state.Attributes, &namespacepb.LeaseGrant{State: state})
	}
}

// maxPrefetchedBytes bounds the states that accompany a directory's contents.
const maxPrefetchedBytes = 128 << 10

// addDirectory returns nil if the directory cannot be leased.
func (o *offer) addDirectory(directory ids.Inode, maxContentsEntries uint32) *namespacepb.Attributes {
	state := o.reader.ReadLeasableDirectory(directory)
	if state == nil {
		return nil
	}
	attributes, key := state.Attributes, leasepb.MakeContentsKey(directory)
	o.addValue(leasepb.MakeDirectoryKey(directory), attributes, &namespacepb.LeaseGrant{State: state})
	if maxContentsEntries == 0 || !o.table.canGrant(o.start, o.holder, key) {
		return attributes
	}
	names, isComplete := o.reader.ReadLeasableNames(directory, min(maxContentsEntries, namespacepb.MaxContentsEntries))
	isFirstMiss := maxContentsEntries <= namespacepb.SmallContentsEntries
	if !isComplete || len(names) == 0 && isFirstMiss && o.omitsEmptyContents {
		return attributes
	}
	o.addValue(key, attributes, &namespacepb.LeaseGrant{Names: names})
	prefetchedBytes := 0
	for _, name := range names {
		if count := len(o.values); name.Entry != nil && prefetchedBytes < maxPrefetchedBytes {
			if o.addTarget(name.Entry, 0); len(o.values) > count {
				prefetchedBytes += o.values[count].grant.SizeVT()
			}
		}
	}
	return attributes
}

func (l *Leader) grantValues(
	request *namespacepb.LeaseRequest, readValues func(*offer),
) *namespacepb.LeaseUpdate {
	if request.GetHolder() == 0 || l.duration == 0 || !l.isFormatSupported() {
		return nil
	}
	// A client with the map from before a split would record the update under the source.
	if machine := l.options.Machine; machine.GetShardRecord().FreezeCount > 0 &&
		ids.GroupID(request.Group) != machine.GetGroup() {
		return nil
	}
	o := &offer{
		table: &l.table, start: l.beginRead(), reader: l.newReader(),
		holder: HolderID(request.Holder), mutationCount: request.MutationCount,
	}
	o.omitsEmptyContents = !request.IncludesDirectoryState && l.CountActiveHolders() >= ManyHolders
	readValues(o)

	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.runtime.ReadMonotonicClock()
	l.evictLocked(now)
	h := l.registerHolderLocked(o.holder)
	if h == nil {
		return nil
	}
	h.acknowledgeRecalls(l.options.Term, request.Acknowledged)
	h.reportedLatency = time.Duration(request.LatencyMilliseconds) * time.Millisecond
	update := h.makeUpdate(l.options.Term)
	if len(h.recalls) >= maxUnacknowledgedRecalls {
		return update
	}
	h.expiry, update.DurationNs = max(h.expiry, now+l.grantedDuration), int64(l.grantedDuration)
	// An open reader renews a shortened lease only after its expiry, and commits must still wait for that reader.
	h.longExpiry = max(h.longExpiry, now+l.duration)
	if duration := LongDurationFactor * l.duration; l.stableCtimeNs != 0 {
		h.longExpiry, update.LongDurationNs, update.StableCtimeNs = now+duration, int64(duration), l.stableCtimeNs
	}
	lease := heldLease{h, o.mutationCount}
	update.RevalidatedInodes = o.grantUnchangedLocked(lease)
	var refused refusedDirectories
	for _, value := range o.values {
		isGranted, isLong := l.grantValueLocked(o.start, lease, value, now, &refused)
		if !isGranted {
			continue
		}
		value.grant.IsLong, update.Grants = isLong, append(update.Grants, value.grant)
		if value.key.Kind == leasepb.KindContents {
			l.recordContentsRequestLocked(value.key.Inode, isLong, l.options.PopularRequestCount, now)
		} else if slices.Contains(o.pathKeys, value.key) {
			l.recordPathRequestLocked(value.key, lease, l.options.PopularRequestCount, now)
		}
	}
	update.Grants = l.grantSubtreeLocked(o.subtree, lease, now, update.Grants)
	return update
}

// refusedDirectories has the directories of one response whose own key was refused, and with it all others.
type refusedDirectories []ids.Inode

func (t *table) grantValueLocked(
	start readStart, lease heldLease, value offeredValue, now time.Duration, refused *refusedDirectories,
) (isGranted, isLong bool) {
	if slices.Contains(*refused, value.key.Inode) {
		return false, false
	}
	isGranted, isLong = t.grantLocked(start, lease, value.key, value.ctimeNs, now)
	if !isGranted && value.key.Kind == leasepb.KindDirectory {
		*refused = append(*refused, value.key.Inode)
	}
	return isGranted, isLong
}
