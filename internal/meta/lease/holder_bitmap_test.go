package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestPopularFileIsRecalledOnlyFromItsHolders(t *testing.T) {
	const otherClient = lease.ManyHolders + 1
	f := newFixture(t, version.NewestFormat)
	commit := &namespacepb.Commit{Inode: f.startLongLeases()}
	f.cluster.AdvanceClock(longDuration)
	f.extendLeases(otherClient)
	require.Zero(t, f.measureMutation(commit))
	require.Nil(t, f.PollRecalls(otherClient, nil))
}
