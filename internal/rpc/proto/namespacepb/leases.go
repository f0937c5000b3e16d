package namespacepb

const (
	// SmallContentsEntries is the size of the largest directory whose contents are leased at its first use.
	SmallContentsEntries = 16
	// MaxContentsEntries is the size of the largest directory whose contents are leased.
	MaxContentsEntries = 1024
)

// CopyGrowthGrant gives the growth grant of state to the leased state of the same inode. Both may be nil.
// It replaces the grant, which other updates may share.
func (update *LeaseUpdate) CopyGrowthGrant(state *InodeState) {
	if state.GetGrowthGrantBytes() == 0 {
		return
	}
	for index, grant := range update.GetGrants() {
		if grant.State != nil && grant.State.Attributes.Inode == state.Attributes.GetInode() {
			update.Grants[index] = grant.CloneVT()
			update.Grants[index].State.GrowthGrantBytes = state.GrowthGrantBytes
		}
	}
}
