package blockstore

// A call that waits for the disk occupies a thread and a buffer, so further calls wait before they take either.
const (
	maxConcurrentReads         = 64
	maxConcurrentVerifications = 16
	maxConcurrentLookups       = 16
)

// readLimits has one semaphore per kind of disk read, so that a backlog of gets delays no put.
type readLimits struct {
	reads, verifications, lookups chan struct{}
}

func newReadLimits() readLimits {
	return readLimits{
		reads:         make(chan struct{}, maxConcurrentReads),
		verifications: make(chan struct{}, maxConcurrentVerifications),
		lookups:       make(chan struct{}, maxConcurrentLookups),
	}
}
