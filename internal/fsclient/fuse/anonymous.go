package fuse

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// anonymousRetryTimeout exceeds the longest time between an OPEN that is refused
// with ESTALE and its repetition.
const anonymousRetryTimeout = threadIdleTimeout

// anonymousRetries replaces threadState.request for the threads outside the mount's PID namespace, which all
// have the id 0. They share the node and page cache of a file until one of them needs its own node. Its OPEN
// then fails with ESTALE, and because its next LOOKUP is indistinguishable from the others, all of them get
// private nodes of that file.
type anonymousRetries struct {
	requestTimes table[ids.Inode, *time.Time]
}

func (r *anonymousRetries) needsPrivateNodes(file ids.Inode) bool {
	return r.requestTimes.get(file) != nil
}

// requestPrivateNodes reports whether lookups of file have returned a shared node until now.
func (r *anonymousRetries) requestPrivateNodes(file ids.Inode) (isFirstRequest bool) {
	isFirstRequest = !r.needsPrivateNodes(file)
	r.requestTimes.replace(file, new(time.Now()))
	return isFirstRequest
}

func (r *anonymousRetries) removeExpired(now time.Time) {
	for file, requestTime := range r.requestTimes.All {
		if now.Sub(*requestTime) > anonymousRetryTimeout {
			r.requestTimes.removeValue(file, requestTime)
		}
	}
}
