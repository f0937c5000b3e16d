package treerepair

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	lostAndFoundName   = "lost+found"
	recoveredNameInfix = "recovered-"
	// maxLinkDuration is the assumed bound on the time between a link's change of the ctime and the start of its name.
	maxLinkDuration = 2 * time.Second
)

// repairNames chooses the names of all loaded inodes. Link counts, parents and partitions follow from those.
func (t *tree) repairNames() {
	t.recreateSplitDirectories()
	inodes := t.listInodes()
	var removed []*name
	for _, current := range inodes {
		for surplus := t.findSurplusName(current); surplus != nil; surplus = t.findSurplusName(current) {
			t.removeName(surplus)
			removed = append(removed, surplus)
		}
		t.repeatLostRemoval(current)
	}
	for _, stored := range t.storedNames {
		if t.isStrayPartition(t.getInode(stored.owner)) && slices.Contains(stored.target.names, stored) {
			t.removeName(stored)
			t.addName(stored.key, stored.target)
		}
	}
	for _, undone := range removed {
		t.restoreReplacedInode(undone)
	}
	for _, current := range inodes {
		t.restoreMissingNames(current)
	}
	isReachable := map[*inode]bool{t.getInode(rootNumber): true}
	for _, current := range t.listInodes() {
		if current.entryCount > 0 {
			t.connectToRoot(current, isReachable)
		}
	}
}

// recreateSplitDirectories creates each directory of which only partitions with entries have survived.
func (t *tree) recreateSplitDirectories() {
	for _, partition := range t.listInodes() {
		directory := t.inodes[partition.attributes.GetPartitionOf()]
		if directory != nil && directory.attributes == nil && directory.entryCount > 0 {
			directory.attributes, directory.isNew = partition.attributes.CloneVT(), true
			directory.attributes.PartitionOf = 0
		}
	}
}

// findSurplusName returns a name that target must lose, or nil.
func (t *tree) findSurplusName(target *inode) *name {
	for index, candidate := range slices.Backward(target.names) {
		switch {
		case target.attributes == nil:
			return candidate
		case index == 0:
		case target.attributes.IsDirectory(),
			len(target.names) > int(target.attributes.LinkCount) && t.isPartialChange(candidate, target.names[:index]):
			return candidate
		}
	}
	return nil
}

// repeatLostRemoval removes the older of two names of a file with one link, if the newer is on the file's own shard.
// That shard has every change up to the newer name, so only the end of the older one can be lost.
func (t *tree) repeatLostRemoval(target *inode) {
	if target.attributes.GetLinkCount() == 1 && len(target.names) == 2 &&
		t.shareShard(target.names[1].owner, target.number) {
		t.removeName(target.names[0])
	}
}

// isPartialChange reports whether a file got the name newer by a change that has survived only in part.
// If not, it may be the removal of another name that was lost, and the file keeps all its names.
func (t *tree) isPartialChange(newer *name, olderNames []*name) bool {
	target, origin := newer.target, newer
	for _, former := range slices.Backward(target.formerNames) {
		if former.cause == causeRenamed && former.endNs == origin.startNs {
			origin = former
		}
	}
	// On the file's own shard, one log entry removes a name and lowers the link count.
	mayBeRemoved := func(other *name) bool { return other != newer && !t.shareShard(other.owner, target.number) }
	if !slices.ContainsFunc(target.names, mayBeRemoved) {
		return true
	}
	if !target.hasRemovedHardLink && !t.mayBeEarlyLink(origin) {
		return true
	}
	return slices.ContainsFunc(olderNames, func(older *name) bool {
		if older.key.directory != cmp.Or(origin.sourceDirectory, origin.key.directory) ||
			t.shareShard(older.owner, origin.owner) || older.startNs > origin.startNs {
			return false
		}
		// older is the source of a rename, unless it is that of a link. A link or a removal advances the ctime.
		return !target.hasRemovedHardLink || target.attributes.CtimeNs < origin.startNs-int64(maxLinkDuration)
	})
}

// mayBeEarlyLink reports whether origin may be a hard link from before Format4, which first recorded the source
// directory of a link and the removal of one. A rename within a directory looks the same once its source has left
// history. Keeping both names is then wrong for the rename, but removing one could cost the link its only right name.
func (t *tree) mayBeEarlyLink(origin *name) bool {
	attributes := origin.target.attributes
	return origin.sourceDirectory == 0 && (attributes.LinkCount > 1 || attributes.CtimeNs > origin.startNs)
}

func (t *tree) shareShard(a, b uint64) bool {
	return t.getShard(ids.Inode(a)) == t.getShard(ids.Inode(b))
}

// restoreReplacedInode gives the key of undone back to the last replaced inode whose own arrival is not undone.
func (t *tree) restoreReplacedInode(undone *name) {
	for _, former := range slices.Backward(t.formerNames[undone.key]) {
		if former.cause != causeReplaced || t.names[undone.key] != nil {
			return
		}
		replaced := former.target
		hasHardLink := replaced.hasRemovedHardLink ||
			!replaced.attributes.IsDirectory() && len(replaced.names) < int(replaced.attributes.GetLinkCount())
		if replaced.attributes != nil && (!replaced.isLinked() || hasHardLink) {
			t.addName(former.key, replaced)
			return
		}
	}
}

// restoreMissingNames undoes the renames of target that have no destination, and names it if it has only links.
func (t *tree) restoreMissingNames(target *inode) {
	attributes := target.attributes
	if attributes.GetLinkCount() == 0 || attributes.PartitionOf != 0 {
		return
	}
	if attributes.IsDirectory() {
		if !target.isLinked() && len(target.formerNames) > 0 && !t.isReplaced(target) {
			t.restoreLastName(target)
		}
		return
	}
	startTimes := make(map[int64]bool)
	for _, known := range slices.Concat(target.names, target.formerNames) {
		startTimes[known.startNs] = true
	}
	for _, former := range slices.Backward(target.formerNames) {
		if former.cause == causeRenamed && !startTimes[former.endNs] &&
			t.getInode(former.key.directory).attributes != nil &&
			(len(target.names) < int(attributes.LinkCount) || t.mayHideLostDestination(former)) {
			t.addName(former.key, target)
		}
	}
	if !target.isLinked() && !t.isReplaced(target) {
		t.restoreLastName(target)
	}
}

// mayHideLostDestination reports whether the link count of a file can count a name whose removal is lost
// in place of the lost destination of the rename that ended source.
func (t *tree) mayHideLostDestination(source *name) bool {
	target := source.target
	return target.hasRemovedHardLink && len(target.names) == int(target.attributes.LinkCount) &&
		slices.ContainsFunc(target.names, func(other *name) bool {
			return other.owner != 0 && !t.shareShard(other.owner, target.number) && other.startNs < source.endNs
		})
}

// isReplaced reports whether a rename onto the last name of target has survived, except on the shard of target.
func (t *tree) isReplaced(target *inode) bool {
	if len(target.formerNames) == 0 || target.hasRemovedHardLink {
		return false
	}
	last := target.formerNames[len(target.formerNames)-1]
	return last.cause == causeReplaced && t.names[last.key] != nil && !t.shareShard(last.owner, target.number) &&
		(target.attributes.IsDirectory() || target.attributes.LinkCount == 1)
}

// restoreLastName uses up the latest former name of target whose directory exists. If there is none, a
// directory goes to its parent, once, and anything else to lost+found.
func (t *tree) restoreLastName(target *inode) {
	for index, former := range slices.Backward(target.formerNames) {
		target.formerNames = target.formerNames[:index]
		if t.getInode(former.key.directory).attributes != nil {
			t.addName(former.key, target)
			return
		}
	}
	directory := t.getInode(target.parent)
	if directory.attributes == nil || target.hasTriedParent {
		directory = t.getLostAndFound()
	}
	target.hasTriedParent = true
	t.addName(nameKey{directory.number, fmt.Sprint(recoveredNameInfix, target.number)}, target)
}

// getLostAndFound returns a new directory that only root can enter, because its files' former ancestors are unknown.
func (t *tree) getLostAndFound() *inode {
	directory := t.getInode(t.lostAndFoundNumber)
	if directory.attributes == nil {
		directory.isNew, directory.attributes = true, &namespacepb.Attributes{
			Mode: syscall.S_IFDIR | 0o700, Project: t.getInode(rootNumber).attributes.GetProject(),
		}
		t.addName(nameKey{rootNumber, lostAndFoundName}, directory)
	}
	return directory
}

// addName gives target the name key, with a suffix if that is taken, or if snapshots would omit it as temporary.
func (t *tree) addName(key nameKey, target *inode) {
	if namespacepb.IsTemporaryName([]byte(key.name)) {
		key.name = string(namespacepb.MakeKeptName([]byte(key.name)))
	}
	for prefix, number := key.name, target.number; t.names[key] != nil; number++ {
		if t.names[key].target == target {
			return
		}
		suffix := fmt.Sprint(".", recoveredNameInfix, number)
		key.name = prefix[:min(len(prefix), namespacepb.MaxNameLength-len(suffix))] + suffix
	}
	t.names[key] = &name{key: key, target: target}
	target.names = append(target.names, t.names[key])
	t.getInode(key.directory).entryCount++
}

// connectToRoot names directory and its ancestors if necessary. It breaks a cycle at its newest name.
func (t *tree) connectToRoot(directory *inode, isReachable map[*inode]bool) {
	var path []*inode
	for current := directory; !isReachable[current]; current = t.getInode(current.names[0].key.directory) {
		if start := slices.Index(path, current); start >= 0 {
			current = slices.MaxFunc(path[start:], compareNameAge)
			path = path[:slices.Index(path, current)]
			t.removeName(current.names[0])
		}
		if !current.isLinked() {
			t.restoreLastName(current)
		}
		path = append(path, current)
	}
	for _, connected := range path {
		isReachable[connected] = true
	}
}

// compareNameAge orders directories by the start of their name. A name that the repair has added is the newest.
func compareNameAge(a, b *inode) int {
	getStartNs := func(n *name) int64 {
		if n.owner == 0 {
			return math.MaxInt64
		}
		return n.startNs
	}
	return cmp.Compare(getStartNs(a.names[0]), getStartNs(b.names[0]))
}
