package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestDeadHolderDelaysAChangeForLessThanTheClientTimeout(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.cluster.Shards[0].LeaseDuration = 2 * leaderclient.DefaultTimeout
	f.startTerm()
	f.client.CreateFile(root, "file")
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.NotEmpty(t, f.leaseName(1, "file"))
	wait := f.measureMutation(&namespacepb.Remove{Directory: root, Name: []byte("file")})
	knownbug.ExpectFailure(t, "item-45", wait > leaderclient.DefaultTimeout, "the change outlasts client.timeout")
}

func TestHolderThatWaitsForItsKernelKeepsGettingLeases(t *testing.T) {
	const entryTimeout = 100 * time.Millisecond
	f := newFixture(t, version.NewestFormat)
	require.NotEmpty(t, f.leaseName(1, "absent"))
	f.recordWaits(1, 3, entryTimeout)
	knownbug.ExpectFailure(t, "item-48", len(f.leaseName(1, "absent")) == 0, "the holder counts as slow")
}
