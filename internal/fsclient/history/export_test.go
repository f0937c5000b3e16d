package history

import "testing"

// SetMaxSearchedEntries changes that limit until t ends.
func SetMaxSearchedEntries(t *testing.T, limit int) {
	previous := maxSearchedEntries
	t.Cleanup(func() { maxSearchedEntries = previous })
	maxSearchedEntries = limit
}
