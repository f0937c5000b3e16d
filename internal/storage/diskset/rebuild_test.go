package diskset

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The node registers again when its disks change, which makes the other owners of each stripe compare their fragments.
func TestIndexRebuildCountsAsDiskChange(t *testing.T) {
	f := newFixture(t)
	set, closeSet := f.startSet("cluster", "/a")
	f.putBlocks(set, 1000, 1)
	firstHash := f.listBlocks(set)[0].Hash
	closeSet()
	set, _ = f.startSet("cluster", "/a")
	changed := set.WatchDisks()
	f.injectFault.Store(new(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpRemoveAll {
			f.injectFault.Store(nil)
		}
		if call.Kind == errorfs.OpFileReadAt && call.Offset == 0 && strings.HasSuffix(call.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	f.waitUntil(func() bool {
		_, err := set.Lookup(firstHash)
		require.True(t, err != nil || set.GetRebuildCount() > 0, "the lookup has not read the damaged table")
		return err == nil
	})
	select {
	case <-changed:
	default:
		t.Fatal("the channel of WatchDisks is open after the rebuild")
	}
}
