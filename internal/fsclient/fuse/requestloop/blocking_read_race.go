//go:build race

package requestloop

import "golang.org/x/sys/unix"

// The race detector learns from the reads of package unix that a request follows the earlier replies.
// A read of no buffers does not reach the device.
func init() { annotateRead = func(descriptor int) { _, _ = unix.Readv(descriptor, nil) } }
