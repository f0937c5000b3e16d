package leasecache

import (
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const maxMissCounts = 4096

// CallStart records the start of a call whose response may extend and grant leases. The
// zero value requests none.
type CallStart struct {
	// Request is the lease request that the caller must send with the call.
	Request *namespacepb.LeaseRequest

	shard         *shardLeases
	sentAt        time.Duration
	mutationCount uint64
	isMutation    bool
	staleInodes   map[ids.Inode]*inodeLeases
	// contentsDirectory, if not 0, is in Cache.pendingContents for this call.
	contentsDirectory ids.Inode
}

// BeginCall returns the CallStart for FinishCall. Call it before sending the request.
func (c *Cache) BeginCall(group ids.GroupID) CallStart {
	now := c.options.ReadClock()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.beginCallLocked(c.getShardLocked(group), now)
}

func (c *Cache) beginCallLocked(shard *shardLeases, now time.Duration) CallStart {
	return CallStart{
		Request: &namespacepb.LeaseRequest{
			Holder: c.options.HolderID, Acknowledged: shard.acknowledged, MutationCount: c.mutationCount,
			LatencyMilliseconds: shard.latencyMilliseconds,
			Group:               uint32(shard.group),
		},
		shard: shard, sentAt: now, mutationCount: c.mutationCount,
	}
}

// BeginLookup is BeginCall for a lookup that the cache could not answer. The more
// lookups in a directory have needed a call, the larger the contents that it asks for.
func (c *Cache) BeginLookup(directory ids.Inode, name string) CallStart {
	callStart := c.BeginCall(c.options.GetShard(directory.Slot()))
	c.mu.Lock()
	defer c.mu.Unlock()
	// A name that is looked up again is being polled.
	callStart.Request.IncludesAbsentName = c.countMissLocked(leasepb.MakeEntryKey(directory, name)) > 1
	leases := callStart.shard.inodes[directory]
	leased, hasManyHolders := leases.getName(name), callStart.shard.stableCtimeNs != 0
	callStart.Request.IncludesPopularNames = !leased.isKnown || hasManyHolders && !leased.isLong
	if (leases == nil || !leases.hasContents) && !leased.isKnown && !c.pendingContents[directory] {
		c.pendingContents[directory], callStart.contentsDirectory = true, directory
		missCount := c.countMissLocked(leasepb.MakeContentsKey(directory))
		// SmallContentsEntries cost a leader about as much as one call. With few clients, latency matters more.
		callStart.Request.MaxContentsEntries = namespacepb.SmallContentsEntries * missCount
		if !hasManyHolders {
			callStart.Request.MaxContentsEntries *= missCount
		}
	}
	return callStart
}

// BeginListing is BeginCall for the first page of a listing that the cache could not answer.
// A directory that is listed once, as by find, gets its contents leased only if it is small.
func (c *Cache) BeginListing(directory ids.Inode) CallStart {
	callStart := c.BeginCall(c.options.GetShard(directory.Slot()))
	callStart.Request.IncludesDirectoryState, callStart.Request.MaxContentsEntries = true,
		namespacepb.SmallContentsEntries
	c.mu.Lock()
	defer c.mu.Unlock()
	key := leasepb.MakeContentsKey(directory)
	if leases := callStart.shard.inodes[directory]; c.countMissLocked(key) > 1 || leases != nil && leases.hasContents {
		callStart.Request.MaxContentsEntries = namespacepb.MaxContentsEntries
	}
	// A lookup after a listing is usually the first of many, as in ls -l.
	c.missCounts[key] = namespacepb.MaxContentsEntries
	return callStart
}

// CountRefusals returns the number of recent lookups of a name since the last that leased it.
func (c *Cache) CountRefusals(name leasepb.Key) uint32 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.missCounts[name]
}

func (c *Cache) countMissLocked(key leasepb.Key) uint32 {
	if len(c.missCounts) >= maxMissCounts {
		clear(c.missCounts)
	}
	c.missCounts[key] = min(c.missCounts[key]+1, namespacepb.MaxContentsEntries)
	return c.missCounts[key]
}

// FinishCall applies the update in the response to the call of callStart. It must follow a
// failed call too, with a nil update.
func (c *Cache) FinishCall(callStart CallStart, update *namespacepb.LeaseUpdate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.pendingContents, callStart.contentsDirectory)
	c.recordLatencyLocked(callStart, update)
	c.applyUpdateLocked(callStart, update)
}

// recordLatencyLocked ignores a call that has waited for an election, because that shows no overload.
func (c *Cache) recordLatencyLocked(callStart CallStart, update *namespacepb.LeaseUpdate) {
	if callStart.shard == nil || update == nil {
		return
	}
	latency := c.options.ReadClock() - callStart.sentAt
	if known := callStart.Request.GetAcknowledged(); known != nil && known.Term != update.Cursor.GetTerm() {
		latency = 0
	}
	callStart.shard.latencyMilliseconds = uint32(latency.Milliseconds()) + 1
}

// ApplyRecalls applies an update from PollRecalls.
func (c *Cache) ApplyRecalls(group ids.GroupID, update *namespacepb.LeaseUpdate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.applyRecallsLocked(c.getShardLocked(group), update)
}

// applyRecallsLocked reports whether update belongs to the shard's current registration.
func (c *Cache) applyRecallsLocked(shard *shardLeases, update *namespacepb.LeaseUpdate) bool {
	previous := shard.cursor
	if c.isClosed || !shard.adoptRegistration(update.GetCursor()) {
		return false
	}
	if previous != nil && shard.cursor != previous {
		// This call revalidates the long leases. It also finds the node to poll, which a read
		// that any replica may answer does not.
		c.options.RequestExtension(shard.group)
	}
	if keys := shard.applyRecalls(update); c.releaseHook.Load() != nil {
		shard.unreleased = append(shard.unreleased, keys...)
	} else {
		shard.acknowledged = shard.cursor
	}
	return true
}

func (c *Cache) applyUpdateLocked(callStart CallStart, update *namespacepb.LeaseUpdate) {
	shard := callStart.shard
	if shard == nil || !c.applyRecallsLocked(shard, update) {
		return
	}
	shard.restoreInodes(callStart, update)
	addedCount := len(update.Grants)
	if addedCount > 0 {
		shard.lastUseTime.Store(int64(callStart.sentAt))
	}
	for _, grant := range update.Grants {
		shard.applyGrant(callStart, update.Cursor.Sequence, grant)
		delete(c.missCounts, leasepb.DecodeKey(grant.Key))
		addedCount += len(grant.Names)
	}
	c.trimLocked(addedCount)
	shard.short.extend(callStart.sentAt, time.Duration(update.DurationNs), 0)
	longDuration := time.Duration(max(update.DurationNs, update.LongDurationNs))
	shard.long.extend(callStart.sentAt, longDuration, longExtensionWindow)
	shard.stableCtimeNs = update.StableCtimeNs
	shard.isExtensionRequested.Store(false)
	c.requestRevalidationLocked(shard)
	c.options.ObserveExtension(shard.group, shard.long.expiry, len(shard.unreleased) > 0)
}

// Mutation is a mutation of this client whose outcome is not known yet.
type Mutation struct {
	CallStart
	request *namespacepb.MutateRequest
	// keys has the suspended keys. A directory's contents stay in use, except for the suspended names.
	keys []leasepb.Key
}

// BeginMutation suspends the leases that request may outdate, so that the leaders need
// not recall them. Call EndMutation when the call has returned.
func (c *Cache) BeginMutation(request *namespacepb.MutateRequest) *Mutation {
	m := &Mutation{request: request}
	c.mu.Lock()
	keys := c.listSuspendedKeysLocked(request)
	// A program that has examined a directory, or creates one, usually examines it again after its own change.
	_, leases := c.findInodeLocked(request.GetRoutingInode())
	renewsDirectoryState := leases != nil && leases.state.value != nil && c.wasExamined(request.GetRoutingInode()) ||
		request.GetCreate().GetMode()&syscall.S_IFMT == syscall.S_IFDIR
	for _, key := range keys {
		if key.Kind != leasepb.KindContents && !slices.Contains(m.keys, key) {
			m.keys = append(m.keys, key)
			c.getShardLocked(c.options.GetShard(key.Inode.Slot())).suspendKey(m, key)
		}
	}
	c.mu.Unlock()
	// The check follows the suspension, because a later open finds no lease and acquires its own.
	stateKey, check := leasepb.MakeStateKey(request.GetRoutingInode()), c.isFileOpen.Load()
	isFileOpen := check != nil && slices.Contains(m.keys, stateKey) && (*check)(stateKey.Inode)
	for _, key := range m.keys {
		if !isFileOpen || key != stateKey {
			c.runReleaseHook(key)
		}
	}
	m.CallStart = c.BeginCall(c.options.GetShard(request.GetRoutingInode().Slot()))
	m.isMutation, m.Request.IncludesDirectoryState, m.Request.IsFileOpen = true, renewsDirectoryState, isFileOpen
	for _, key := range keys {
		m.Request.SuspendedKeys = append(m.Request.SuspendedKeys, key.Encode())
	}
	if request.GetCreate() != nil {
		m.Request.MaxContentsEntries = namespacepb.SmallContentsEntries
	}
	return m
}

// listSuspendedKeysLocked includes the inodes to which the request's names refer, as far as
// they are known. The leaders recall any others.
func (c *Cache) listSuspendedKeysLocked(request *namespacepb.MutateRequest) []leasepb.Key {
	keys := leasepb.ListMutationKeys(request)
	for _, key := range keys {
		if _, leases := c.findInodeLocked(key.Inode); key.Kind == leasepb.KindEntry {
			keys = append(keys, leasepb.ListTargetKeys(leases.getName(key.Name).entry)...)
		}
	}
	return append(keys, leasepb.ListTargetKeys(request.GetRename().GetSourceHint())...)
}

func (s *shardLeases) suspendKey(m *Mutation, key leasepb.Key) {
	s.suspendedCounts[key]++
	leases := s.inodes[key.Inode]
	if leased := leases.getName(key.Name); key.Kind == leasepb.KindEntry && leased.isKnown {
		leases.setName(key.Name, leasedName{hasEntryLease: leased.hasEntryLease, writer: m})
	} else {
		s.dropKey(key)
	}
}

// EndMutation writes the result of m through to the cache. response is nil if m failed or
// has an unknown outcome. Its keys then have no value until they are granted again.
func (c *Cache) EndMutation(m *Mutation, response *namespacepb.MutateResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range m.keys {
		// After a split, this is another shard than in BeginMutation.
		shard := c.getShardLocked(c.options.GetShard(key.Inode.Slot()))
		leases := shard.inodes[key.Inode]
		if shard.suspendedCounts[key]--; shard.suspendedCounts[key] == 0 {
			delete(shard.suspendedCounts, key)
		}
		if leased := leases.getName(key.Name); leased.writer == m && response != nil {
			target := getNewTarget(m.request, response, key)
			leases.setName(key.Name, leasedName{entry: target, isKnown: true, hasEntryLease: leased.hasEntryLease})
		} else if leased.writer == m {
			shard.dropKey(key)
		}
	}
	// The response's grants follow m, so they are applied before m counts as overlapping.
	c.applyUpdateLocked(m.CallStart, response.GetLease())
	c.mutationCount++
	for _, key := range m.keys {
		c.getShardLocked(c.options.GetShard(key.Inode.Slot())).mutated.recordEvent(key, c.mutationCount)
	}
	c.trimLocked(1)
}

// getNewTarget returns what the entry key refers to after a successful request, or nil.
func getNewTarget(
	request *namespacepb.MutateRequest, response *namespacepb.MutateResponse, key leasepb.Key,
) *namespacepb.Entry {
	rename := request.GetRename()
	source := leasepb.MakeEntryKey(ids.Inode(rename.GetSourceDirectory()), string(rename.GetSourceName()))
	switch {
	case request.GetRemove() != nil:
		return nil
	case response.Existed || key != source:
		return response.Entry
	case rename.Exchange:
		return response.Replaced
	default:
		return nil
	}
}
