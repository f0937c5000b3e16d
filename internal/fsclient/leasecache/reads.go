package leasecache

import (
	"bytes"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// State is the leased state of an inode. Remaining is 0 if there is none.
type State struct {
	Value *namespacepb.InodeState
	// Remaining is the time until the lease expires.
	Remaining time.Duration
	// IsPartial means that the inode is a directory, and that only what leasepb.KindDirectory covers is current.
	IsPartial bool
	// IsExpired means that Value is nil or partial because of a lease that an extension may restore.
	IsExpired bool
}

// Name is the leased target of a name. Remaining is 0 if there is none.
type Name struct {
	// Entry is nil if the name is absent.
	Entry     *namespacepb.Entry
	Remaining time.Duration
	// Target is the state of Entry's inode.
	Target State
	// Directory has the current permissions of the name's directory.
	Directory *namespacepb.Attributes
	// IsExpired means that Remaining is 0, but that an extension may restore the lease.
	IsExpired bool
}

// useLease returns the remaining time of a lease of shard, or 0. usedKey is for requestExtension.
func (c *Cache) useLease(shard *shardLeases, usedKey leasepb.Key, isLong bool, now time.Duration) time.Duration {
	term := shard.short
	if isLong {
		term = shard.long
	}
	shard.lastUseTime.Store(int64(now))
	if now >= term.extensionTime && now < term.expiry {
		c.requestExtensionOrBatch(shard, usedKey, isLong)
	}
	return max(term.expiry-now, 0)
}

// ExtendEarly extends the short leases of inode's shard in the background, unless most of their
// duration remains. It suits a caller that will use them after a long wait.
func (c *Cache) ExtendEarly(inode ids.Inode) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	shard, _ := c.findInodeLocked(inode)
	if shard != nil && c.options.ReadClock() >= shard.short.earlyExtensionTime {
		c.requestExtension(shard, leasepb.Key{})
	}
}

// GetState returns the whole state of inode or, failing that, a partial one.
func (c *Cache) GetState(inode ids.Inode) State {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.getStateLocked(inode, c.options.ReadClock())
}

// GetStateSince is GetState for a caller that has waited since start, a reading of Options.ReadClock. It accepts
// a lease that has expired after start, because its value was current at an instant of that wait.
func (c *Cache) GetStateSince(inode ids.Inode, start time.Duration) State {
	c.mu.RLock()
	defer c.mu.RUnlock()
	state := c.getStateLocked(inode, start)
	state.Remaining = c.subtractWait(state.Remaining, start)
	return state
}

// subtractWait converts the remaining time of a lease at start to the current one, but keeps it positive.
func (c *Cache) subtractWait(remaining, start time.Duration) time.Duration {
	return min(remaining, max(remaining+start-c.options.ReadClock(), time.Nanosecond))
}

func (c *Cache) getStateLocked(inode ids.Inode, now time.Duration) (state State) {
	shard, leases := c.findInodeLocked(inode)
	if leases == nil {
		return State{}
	}
	for _, leased := range [...]*leasedState{&leases.state, &leases.directory} {
		value := leased.getValue(now)
		if value == nil {
			continue
		}
		var usedKey leasepb.Key
		if leased == &leases.directory {
			usedKey = leasepb.MakeDirectoryKey(inode)
		}
		if remaining := c.useLease(shard, usedKey, leased.isLong, now); remaining > 0 {
			state.Value, state.Remaining, state.IsPartial = value, remaining, leased == &leases.directory
			break
		}
		state.IsExpired = true
		shard.recordExpiredUse(leases, leased.isLong)
	}
	return state
}

// getValue returns a state without an expired growth grant. The file's writer gets nil
// instead, because a read that renews the grant is cheaper than a reservation.
func (l *leasedState) getValue(now time.Duration) *namespacepb.InodeState {
	switch {
	case l.value.GetGrowthGrantBytes() == 0 || now < l.growthExpiry:
		return l.value
	case l.isWritten:
		return nil
	default:
		return &namespacepb.InodeState{Attributes: l.value.Attributes, Version: l.value.Version}
	}
}

// Lookup resolves a name. It leaves an invalid name and a denial of permission to the shard.
func (c *Cache) Lookup(caller *namespacepb.Caller, directory ids.Inode, name string) Name {
	c.mu.RLock()
	defer c.mu.RUnlock()
	now := c.options.ReadClock()
	return c.lookupLocked(caller, directory, name, now, now)
}

// LookupSince is to Lookup what GetStateSince is to GetState. The target still needs an unexpired
// lease, because its state must not precede the entry.
func (c *Cache) LookupSince(caller *namespacepb.Caller, directory ids.Inode, name string, start time.Duration) Name {
	c.mu.RLock()
	defer c.mu.RUnlock()
	result := c.lookupLocked(caller, directory, name, start, c.options.ReadClock())
	result.Remaining = c.subtractWait(result.Remaining, start)
	return result
}

func (c *Cache) lookupLocked(
	caller *namespacepb.Caller, directory ids.Inode, name string, start, now time.Duration,
) Name {
	shard, leases := c.findInodeLocked(directory)
	leased := leases.getName(name)
	if !leased.isKnown || leased.entry == nil && namespacepb.ValidateName([]byte(name)) != nil ||
		caller.CheckAccess(leases.directory.value.Attributes, namespacepb.AccessExecute) != nil {
		return Name{}
	}
	var usedKey leasepb.Key
	if leased.entry.IsDirectory() {
		usedKey = leasepb.MakeEntryKey(directory, name)
	}
	result := Name{Entry: leased.entry, Remaining: c.useLease(shard, usedKey, leased.isLong, start)}
	if result.Remaining == 0 {
		shard.recordExpiredUse(leases, leased.isLong)
		return Name{IsExpired: true}
	}
	if result.Directory = leases.directory.value.Attributes; leased.entry != nil {
		result.Target = c.getStateLocked(ids.Inode(leased.entry.Inode), now)
	}
	return result
}

// findListingLocked returns the leases of directory if they cover its contents and its state, or else nil.
func (c *Cache) findListingLocked(directory ids.Inode) *inodeLeases {
	shard, leases := c.findInodeLocked(directory)
	if leases == nil || !leases.hasContents || leases.state.value == nil ||
		c.useLease(shard, leasepb.Key{}, leases.isContentsLong && leases.state.isLong, c.options.ReadClock()) == 0 {
		return nil
	}
	return leases
}

// HasListing reports whether the contents and the state of directory are leased.
func (c *Cache) HasListing(directory ids.Inode) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.findListingLocked(directory) != nil
}

// ListDirectory returns all entries of a directory without their states, or nil unless its
// contents and its state are leased and caller may read it.
func (c *Cache) ListDirectory(caller *namespacepb.Caller, directory ids.Inode) *namespacepb.ReadDirectoryResponse {
	c.mu.RLock()
	defer c.mu.RUnlock()
	leases := c.findListingLocked(directory)
	if leases == nil || len(leases.names) > namespacepb.MaxPageEntries ||
		caller.CheckAccess(leases.state.value.Attributes, namespacepb.AccessRead) != nil {
		return nil
	}
	for _, leased := range leases.names {
		if !leased.isKnown {
			return nil
		}
	}
	return &namespacepb.ReadDirectoryResponse{Directory: leases.state.value, Entries: leases.listEntries(), End: true}
}

// ListKnownEntries returns the entries that the lease on the contents of directory has had, in order, or nil. They may
// be outdated, so they suit only a prefetch.
func (c *Cache) ListKnownEntries(directory ids.Inode) []*namespacepb.DirectoryEntry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if _, leases := c.findInodeLocked(directory); leases != nil && leases.hasContents &&
		len(leases.names) <= namespacepb.MaxPageEntries {
		return leases.listEntries()
	}
	return nil
}

// listEntries returns the names that are known to exist, in order.
func (l *inodeLeases) listEntries() (entries []*namespacepb.DirectoryEntry) {
	for name, leased := range l.names {
		if leased.isKnown && leased.entry != nil {
			entries = append(entries, &namespacepb.DirectoryEntry{Name: []byte(name), Entry: leased.entry})
		}
	}
	slices.SortFunc(entries, func(a, b *namespacepb.DirectoryEntry) int { return bytes.Compare(a.Name, b.Name) })
	return entries
}

// RecordDirectoryStat makes this client's next changes in directory renew the lease on its state.
func (c *Cache) RecordDirectoryStat(directory ids.Inode) {
	c.examinedDirectories[uint64(directory)%uint64(len(c.examinedDirectories))].Store(uint64(directory))
}

func (c *Cache) wasExamined(directory ids.Inode) bool {
	return c.examinedDirectories[uint64(directory)%uint64(len(c.examinedDirectories))].Load() == uint64(directory)
}

// HasExpiredLeases reports whether a call to the leader of inode's shard would renew short leases.
func (c *Cache) HasExpiredLeases(inode ids.Inode) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	shard, _ := c.findInodeLocked(inode)
	return shard != nil && len(shard.inodes) > 0 && c.options.ReadClock() >= shard.short.expiry
}

// HasManyHolders reports whether inode's shard grants long leases, which it does only with hundreds of clients.
func (c *Cache) HasManyHolders(inode ids.Inode) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	shard, _ := c.findInodeLocked(inode)
	return shard != nil && shard.stableCtimeNs != 0
}
