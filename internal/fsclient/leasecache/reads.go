package leasecache

import (
	"bytes"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// State is the leased state of an inode, or the zero value if there is none.
type State struct {
	Value *namespacepb.InodeState
	// Remaining is the time until the lease expires.
	Remaining time.Duration
	// IsPartial means that the inode is a directory, and that only what leasepb.KindDirectory covers is current.
	IsPartial bool
}

// Name is the leased target of a name, or the zero value if there is none.
type Name struct {
	// Entry is nil if the name is absent.
	Entry     *namespacepb.Entry
	Remaining time.Duration
	// Target is the state of Entry's inode.
	Target State
	// Directory has the current permissions of the name's directory.
	Directory *namespacepb.Attributes
}

// useLease returns the remaining time of a lease of shard, or 0.
func (c *Cache) useLease(shard *shardLeases, isLong bool, now time.Duration) time.Duration {
	term := shard.short
	if isLong {
		term = shard.long
	}
	if now >= term.extensionTime && now < term.expiry && !shard.isExtensionRequested.Swap(true) {
		c.options.RequestExtension(shard.group)
	}
	return max(term.expiry-now, 0)
}

// ExtendEarly extends the short leases of inode's shard in the background, unless most of their
// duration remains. It suits a caller that will use them after a long wait.
func (c *Cache) ExtendEarly(inode ids.Inode) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	shard, _ := c.findInodeLocked(inode)
	isDue := shard != nil && c.options.ReadClock() >= shard.short.earlyExtensionTime
	if isDue && !shard.isExtensionRequested.Swap(true) {
		c.options.RequestExtension(shard.group)
	}
}

// GetState returns the whole state of inode or, failing that, a partial one.
func (c *Cache) GetState(inode ids.Inode) State {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.getStateLocked(inode, c.options.ReadClock())
}

func (c *Cache) getStateLocked(inode ids.Inode, now time.Duration) State {
	shard, leases := c.findInodeLocked(inode)
	if leases == nil {
		return State{}
	}
	for _, leased := range [...]*leasedState{&leases.state, &leases.directory} {
		value := leased.getValue(now)
		if value == nil {
			continue
		}
		if remaining := c.useLease(shard, leased.isLong, now); remaining > 0 {
			return State{Value: value, Remaining: remaining, IsPartial: leased == &leases.directory}
		}
	}
	return State{}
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
	shard, leases := c.findInodeLocked(directory)
	leased := leases.getName(name)
	if !leased.isKnown || leased.entry == nil && namespacepb.ValidateName([]byte(name)) != nil ||
		caller.CheckAccess(leases.directory.value.Attributes, namespacepb.AccessExecute) != nil {
		return Name{}
	}
	now := c.options.ReadClock()
	result := Name{Entry: leased.entry, Remaining: c.useLease(shard, leased.isLong, now)}
	if result.Remaining == 0 {
		return Name{}
	}
	if result.Directory = leases.directory.value.Attributes; leased.entry != nil {
		result.Target = c.getStateLocked(ids.Inode(leased.entry.Inode), now)
	}
	return result
}

// ListDirectory returns all entries of a directory without their states, or nil unless its
// contents and its state are leased and caller may read it.
func (c *Cache) ListDirectory(caller *namespacepb.Caller, directory ids.Inode) *namespacepb.ReadDirectoryResponse {
	c.mu.RLock()
	defer c.mu.RUnlock()
	shard, leases := c.findInodeLocked(directory)
	if leases == nil || !leases.hasContents || leases.state.value == nil ||
		len(leases.names) > namespacepb.MaxPageEntries ||
		caller.CheckAccess(leases.state.value.Attributes, namespacepb.AccessRead) != nil ||
		c.useLease(shard, leases.isContentsLong && leases.state.isLong, c.options.ReadClock()) == 0 {
		return nil
	}
	listing := &namespacepb.ReadDirectoryResponse{Directory: leases.state.value, End: true}
	for name, leased := range leases.names {
		if !leased.isKnown {
			return nil
		}
		if leased.entry != nil {
			listing.Entries = append(listing.Entries,
				&namespacepb.DirectoryEntry{Name: []byte(name), Entry: leased.entry})
		}
	}
	slices.SortFunc(listing.Entries, func(a, b *namespacepb.DirectoryEntry) int {
		return bytes.Compare(a.Name, b.Name)
	})
	return listing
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
