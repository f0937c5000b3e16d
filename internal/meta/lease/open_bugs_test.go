package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestHolderThatWaitsForItsKernelKeepsGettingLeases(t *testing.T) {
	const entryTimeout = 100 * time.Millisecond
	f := newFixture(t, version.NewestFormat)
	require.NotEmpty(t, f.leaseName(1, "absent"))
	f.recordWaits(1, 3, entryTimeout)
	knownbug.ExpectFailure(t, "item-48", len(f.leaseName(1, "absent")) == 0, "the holder counts as slow")
}
