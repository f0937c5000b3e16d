package legacylease

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const (
	holderSession ids.SessionID = 7
	otherSession  ids.SessionID = 8
)

var (
	testKey   = EntryKey(ids.RootInode, []byte("work"))
	testValue = leasepb.LegacyValue{Subdirectory: 42}
)

// fixture is a table in term 1, past its wait for the predecessor, with one holder.
type fixture struct {
	*testing.T
	table  *Table
	term   uint64
	holder uint64
}

// runWithFixture runs test on fake time, so that durations compare exactly.
func runWithFixture(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, table: NewTable(time.Second), term: 1}
		f.table.ObserveTerm(f.term, Record{})
		time.Sleep(time.Second)
		f.holder = f.renew(0).Holder
		test(f)
	})
}

func (f *fixture) renew(acknowledgedSequence uint64) *leasepb.RenewResponse {
	request := &leasepb.RenewRequest{
		Session: uint64(holderSession), Holder: f.holder, AcknowledgedSequence: acknowledgedSequence,
	}
	response, err := f.table.Renew(f.Context(), request, func(context.Context) (uint64, error) { return f.term, nil })
	require.NoError(f, err)
	return response
}

func (f *fixture) grant(key Key) bool {
	return f.table.Grant(f.table.BeginRead(f.term, 0, f.holder), key, testValue).IsLeased
}

// measureRevocation returns how long a revocation of testKey waited.
func (f *fixture) measureRevocation(requester ids.SessionID) time.Duration {
	start := time.Now()
	release, err := f.table.Revoke(f.Context(), f.term, requester, testKey)
	require.NoError(f, err)
	release()
	return time.Since(start)
}

func TestRevokeOfUnleasedKeyDoesNotWait(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(f, f.grant(AttributesKey(ids.RootInode)))
		require.Zero(f, f.measureRevocation(otherSession))
	})
}

func TestRevokeReturnsAtAcknowledgement(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(f, f.grant(testKey))
		waited := make(chan time.Duration)
		go func() { waited <- f.measureRevocation(otherSession) }()

		recalls := f.renew(0).Recalls
		require.Len(f, recalls, 1)
		require.Equal(f, testKey, EntryKey(ids.Inode(recalls[0].Directory), recalls[0].Name))
		time.Sleep(time.Millisecond)
		require.Empty(f, f.renew(recalls[0].Sequence).Recalls)
		require.Equal(f, time.Millisecond, <-waited)
	})
}

func TestN5RevokeWaitsForExpiryOfUnresponsiveHolder(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(f, f.grant(testKey))
		require.Equal(f, time.Second, f.measureRevocation(otherSession))
		require.Zero(f, f.measureRevocation(otherSession))
	})
}

func TestRenewalWithoutAcknowledgementRepeatsRecallAndKeepsDeadline(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(f, f.grant(testKey))
		waited := make(chan time.Duration)
		go func() { waited <- f.measureRevocation(otherSession) }()
		for range 3 {
			time.Sleep(time.Second / 4)
			require.Len(f, f.renew(0).Recalls, 1)
		}
		require.Equal(f, time.Second, <-waited)
	})
}

func TestRequesterLeaseIsAwaitedOnlyByOtherSessions(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(f, f.grant(testKey))
		require.Zero(f, f.measureRevocation(holderSession))
		require.False(f, f.grant(testKey), "the recall is unacknowledged")
		require.Equal(f, time.Second, f.measureRevocation(otherSession))
	})
}

func TestN5ReadThatOverlapsRevocationIsNotLeased(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		readStart := f.table.BeginRead(f.term, 0, f.holder)
		release, err := f.table.Revoke(f.Context(), f.term, otherSession, testKey)
		require.NoError(f, err)
		require.False(f, f.grant(testKey))
		release()
		require.False(f, f.table.Grant(readStart, testKey, testValue).IsLeased)
		require.True(f, f.grant(testKey))
	})
}

func TestN5NewLeaderWaitsForExpiryOfPredecessorLeases(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.term++
		require.Equal(f, time.Second, f.measureRevocation(otherSession))

		staleHolder := f.holder
		f.holder = f.renew(0).Holder
		require.NotEqual(f, staleHolder, f.holder)
		require.False(f, f.table.Grant(f.table.BeginRead(f.term-1, 0, f.holder),
			AttributesKey(ids.RootInode), testValue).IsLeased)
	})
}

func TestTermChangeFailsPendingRevocation(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(f, f.grant(testKey))
		time.AfterFunc(time.Millisecond, func() { f.table.ObserveTerm(2, Record{}) })
		_, err := f.table.Revoke(f.Context(), 1, otherSession, testKey)
		fserrtest.RequireKind(f, err, fserr.NotLeader)
	})
}

func TestN5DeposedLeaderDoesNotRenew(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		_, err := f.table.Renew(f.Context(), &leasepb.RenewRequest{Holder: f.holder},
			func(context.Context) (uint64, error) {
				return 0, fserr.New(fserr.NotLeader, "no quorum")
			})
		fserrtest.RequireKind(f, err, fserr.NotLeader)
	})
}

func TestReleasedHolderIsNotAwaited(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(f, f.grant(testKey))
		f.table.Release(&leasepb.ReleaseRequest{Holder: f.holder})
		require.Zero(f, f.measureRevocation(otherSession))
		require.False(f, f.grant(testKey))
	})
}

func TestFullHolderIsEvictedByRecall(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for index := range maxLeasesPerHolder {
			require.True(f, f.grant(EntryKey(ids.RootInode, fmt.Append(nil, index))))
		}
		require.False(f, f.grant(testKey))
		recalls := f.renew(0).Recalls
		require.Len(f, recalls, maxLeasesPerHolder/2)
		f.renew(recalls[len(recalls)-1].Sequence)
		require.True(f, f.grant(testKey))
	})
}

func TestZeroDurationDisablesLeases(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.table = NewTable(0)
		require.Zero(f, f.renew(0).DurationNanoseconds)
		require.False(f, f.grant(testKey))
		require.Zero(f, f.measureRevocation(otherSession))
	})
}
