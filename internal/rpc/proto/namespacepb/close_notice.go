package namespacepb

import "time"

const (
	// CloseNoticeInterval is how often a client repeats a CloseNotice.
	CloseNoticeInterval = 500 * time.Millisecond
	// CloseNoticeTimeout bounds how long a leader keeps a CloseNotice that is not repeated, and how
	// long a lock call waits for one. Its client may be dead.
	CloseNoticeTimeout = 10 * time.Second
)
