package metaclient

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestListingCopiesFollowTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	getMaxEntries := func(limitBytes int64, nameBytes int) int {
		debug.SetMemoryLimit(limitBytes)
		client := new(Client)
		client.KeepListing(1, []*namespacepb.DirectoryEntry{{Name: make([]byte, nameBytes)}})
		_, maxEntries := client.listingCopies.findCopy(1)
		return maxEntries
	}
	require.InEpsilon(t, 1<<20, getMaxEntries(math.MaxInt64, 16), 0.05)
	require.InEpsilon(t, 1<<20, getMaxEntries(832<<20, 16), 0.05)
	require.InEpsilon(t, 1<<18, getMaxEntries(208<<20, 16), 0.05)
	require.Less(t, getMaxEntries(832<<20, 255), 1<<19)
}
