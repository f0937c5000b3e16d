package selfservice

import "fmt"

// maxReportedPathBytes bounds the paths that one restore keeps in the mount's memory.
const maxReportedPathBytes = 16 << 20

var errTooManyPaths = fmt.Errorf("the list of paths exceeds %d MiB, the limit for a call through a mount: "+
	"list one subdirectory at a time", maxReportedPathBytes>>20)

// collectPaths returns a function that appends to paths, and calls abort instead beyond maxReportedPathBytes.
func collectPaths(paths *[]string, abort func(error)) func(path string) {
	byteCount := 0
	return func(path string) {
		if byteCount += len(path); byteCount > maxReportedPathBytes {
			*paths = nil
			abort(errTooManyPaths)
			return
		}
		*paths = append(*paths, path)
	}
}
