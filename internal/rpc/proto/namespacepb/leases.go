package namespacepb

const (
	// SmallContentsEntries is the size of the largest directory whose contents are leased at its first use.
	SmallContentsEntries = 16
	// MaxContentsEntries is the size of the largest directory whose contents are leased.
	MaxContentsEntries = 1024
)

// CopyGrowthGrant gives the growth grant of state to the leased state of the same inode. Both may be nil.
func (update *LeaseUpdate) CopyGrowthGrant(state *InodeState) {
	for _, grant := range update.GetGrants() {
		if grant.State != nil && grant.State.Attributes.Inode == state.GetAttributes().GetInode() {
			grant.State.GrowthGrantBytes = state.GrowthGrantBytes
		}
	}
}
