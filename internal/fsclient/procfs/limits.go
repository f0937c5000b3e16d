package procfs

import (
	"fmt"
	"math"
	"os"
	"strings"
)

// ReadFileSizeLimit returns the soft RLIMIT_FSIZE of thread, or math.MaxUint64 if it is unlimited or
// unknown. Unlike prlimit, /proc needs no CAP_SYS_RESOURCE for the thread of another user.
func ReadFileSizeLimit(thread ThreadID) (limit uint64) {
	limits, _ := os.ReadFile(fmt.Sprintf("/proc/%d/limits", thread))
	_, values, _ := strings.Cut(string(limits), "Max file size")
	if _, err := fmt.Sscan(values, &limit); err != nil {
		return math.MaxUint64
	}
	return limit
}
