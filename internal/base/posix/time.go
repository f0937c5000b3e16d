package posix

import (
	"math"
	"time"
)

// ToNanoseconds clamps a time to the years 1677 to 2262, as Linux does for a
// time that a file system cannot store.
func ToNanoseconds(seconds int64, nanoseconds uint32) int64 {
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	return min(max(seconds, -maxSeconds), maxSeconds)*int64(time.Second) + int64(nanoseconds)
}
