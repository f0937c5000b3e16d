package statestore

// MaxValuePartBytes is the most of one stored value that a call or a log entry carries when it copies a group's keys.
// With a page of other keys it stays below the limit of a log entry.
const MaxValuePartBytes = 2 << 20

// SplitValue divides value into parts of at most MaxValuePartBytes. A value within that limit has no prefixes.
func SplitValue(value []byte) (prefixes [][]byte, lastPart []byte) {
	for ; len(value) > MaxValuePartBytes; value = value[MaxValuePartBytes:] {
		prefixes = append(prefixes, value[:MaxValuePartBytes])
	}
	return prefixes, value
}
