package workload

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// refusedWriteError is the ENOSPC of a call that adds bytes. The operation that returns it must have no effect.
type refusedWriteError struct {
	// acceptedLength is the offset of the first byte that was refused.
	acceptedLength int
}

func (e refusedWriteError) Error() string {
	return fmt.Sprintf("write at offset %d: %v", e.acceptedLength, unix.ENOSPC)
}

func (refusedWriteError) Unwrap() error { return unix.ENOSPC }

// closeAfterRefusal closes a descriptor that got ENOSPC after it had written acceptedData, and records what
// docs/user/space.md requires. A new file saves exactly acceptedData. A rewrite saves nothing, and its close must
// fail if that discards a change.
func (w *worker) closeAfterRefusal(descriptor, openFlags int, acceptedData []byte) {
	if openFlags&unix.O_EXCL != 0 {
		value, prefixLength, _ := identifyContent(acceptedData) // A prefix of generated content is always valid.
		w.record(history.Operation{Kind: history.Write, Value: value, PrefixLength: prefixLength},
			func(*history.Operation) error { return w.close(descriptor) })
		return
	}
	err := w.close(descriptor)
	if isTruncated := openFlags&unix.O_TRUNC != 0; err == nil && (isTruncated || len(acceptedData) > 0) {
		err = newCorruption("close succeeded after a rewrite got ENOSPC at offset %d, with O_TRUNC=%t",
			len(acceptedData), isTruncated)
	}
	w.recordFailure(err)
}
