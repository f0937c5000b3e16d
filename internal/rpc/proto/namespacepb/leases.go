package namespacepb

const (
	// SmallContentsEntries is the size of the largest directory whose contents are leased at its first use.
	SmallContentsEntries = 16
	// MaxContentsEntries is the size of the largest directory whose contents are leased.
	MaxContentsEntries = 1024
)
