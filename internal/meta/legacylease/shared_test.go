package legacylease

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const sharedDuration = sharedDurationFactor * time.Second

// sharingFixture adds a running ShareKeys and one shared holder.
type sharingFixture struct {
	*fixture
	request leasepb.RenewRequest
	// logGate, if not nil, delays the log until it is closed.
	logGate      chan struct{}
	loggedRecord atomic.Pointer[Record]
}

func runWithSharing(t *testing.T, test func(f *sharingFixture)) {
	runWithFixture(t, func(inner *fixture) {
		f := &sharingFixture{
			fixture: inner, request: leasepb.RenewRequest{IsShared: true, Session: uint64(holderSession)},
		}
		f.loggedRecord.Store(new(Record))
		f.startSharing()
		f.renewShared()
		test(f)
	})
}

func (f *sharingFixture) startSharing() {
	go f.table.ShareKeys(f.Context(), f.term, func(_ context.Context, record Record) error {
		if f.logGate != nil {
			<-f.logGate
		}
		f.loggedRecord.Store(&record)
		return nil
	})
}

// electLeader replaces the table with that of a leader on another node.
func (f *sharingFixture) electLeader(duration time.Duration) {
	f.table.ObserveTerm(f.term+1, Record{})
	f.table, f.term = NewTable(duration), f.term+1
	f.table.ObserveTerm(f.term, *f.loggedRecord.Load())
	f.startSharing()
}

// renewShared renews the shared holder, whose next renewal acknowledges the response.
func (f *sharingFixture) renewShared() *leasepb.RenewResponse {
	response, err := f.table.Renew(f.Context(), &f.request,
		func(context.Context) (uint64, error) { return f.term, nil })
	require.NoError(f, err)
	f.request.Holder = response.Holder
	for _, recall := range response.Recalls {
		f.request.AcknowledgedSequence = recall.Sequence
	}
	for _, grant := range response.Grants {
		f.request.GrantSequence = grant.Sequence
	}
	return response
}

// readKey reads key as clientCount clients, and returns whether it was shared for the last.
func (f *sharingFixture) readKey(key Key, value leasepb.LegacyValue, clientCount int) (isShared bool) {
	for index := range clientCount {
		isShared = f.table.Grant(f.table.BeginRead(f.term, ids.SessionID(index+1), 0), key, value).IsShared
	}
	return isShared
}

func (f *sharingFixture) shareTestKey() {
	require.True(f, f.readKey(testKey, testValue, 2*minSharingClients))
	grants := f.renewShared().Grants
	require.Len(f, grants, 1)
	require.Equal(f, testKey, grants[0].GetKey())
	require.Equal(f, testValue, grants[0].GetValue())
}

func TestOnlyPopularKeysOfShardsWithManyClientsAreShared(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		for range 4 {
			require.False(f, f.readKey(testKey, testValue, minSharingClients-1))
		}
		f.shareTestKey()
		for range 100 {
			require.False(f, f.readKey(AttributesKey(42), testValue, minKeyReaders-1))
		}
		require.True(f, f.renew(0).HasSharedKeys)
		require.Empty(f, f.renew(0).Grants, "a holder of short leases got shared ones")
	})
}

func TestN5SharedKeyIsLoggedBeforeItIsGranted(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.logGate = make(chan struct{})
		require.True(f, f.readKey(testKey, testValue, 2*minSharingClients))
		require.Empty(f, f.renewShared().Grants)
		close(f.logGate)
		require.Len(f, f.renewShared().Grants, 1)
		require.Equal(f, []uint64{hashKey(testKey)}, f.loggedRecord.Load().SharedKeyHashes)
	})
}

func TestN5KeyThatChangesWhileItIsLoggedIsNotGranted(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.logGate = make(chan struct{})
		require.True(f, f.readKey(testKey, testValue, 2*minSharingClients))
		synctest.Wait()
		require.Zero(f, f.measureRevocation(otherSession))
		close(f.logGate)
		require.Empty(f, f.renewShared().Grants)
	})
}

func TestN5RevokeWaitsForExpiryOfUnresponsiveSharedHolderOfItsOwnSession(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.shareTestKey()
		require.Equal(f, sharedDuration, f.measureRevocation(holderSession))
	})
}

func TestRevokeOfSharedKeyReturnsAtAcknowledgement(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.shareTestKey()
		waited := make(chan time.Duration)
		go func() { waited <- f.measureRevocation(otherSession) }()
		require.Len(f, f.renewShared().Recalls, 1)
		require.Empty(f, f.renewShared().Grants)
		require.Zero(f, <-waited)
	})
}

func TestLostGrantIsRepeated(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.shareTestKey()
		f.request.GrantSequence = 0
		require.Len(f, f.renewShared().Grants, 1)
	})
}

// The acknowledgement of a key's first recall must not pass for that of its second.
func TestN5KeyIsNotGrantedAgainBeforeItsRecallIsAcknowledged(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.shareTestKey()
		ctx, cancel := context.WithTimeout(f.Context(), time.Millisecond)
		defer cancel()
		_, err := f.table.Revoke(ctx, f.term, otherSession, testKey)
		require.ErrorIs(f, err, context.DeadlineExceeded)
		require.True(f, f.readKey(testKey, testValue, 1))
		time.Sleep(2 * minRoundInterval)

		response := f.renewShared()
		require.Len(f, response.Recalls, 1)
		require.Empty(f, response.Grants)
		require.Len(f, f.renewShared().Grants, 1)
		require.Equal(f, sharedDuration, f.measureRevocation(otherSession))
	})
}

func TestN5NewLeaderWaitsForExpiryOfSharedLeasesOfLoggedKeysOnly(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.shareTestKey()
		f.electLeader(time.Second)
		// The second leader logs another key, and must keep the first one's.
		require.True(f, f.readKey(AttributesKey(42), testValue, 2*minSharingClients))
		time.Sleep(2 * minRoundInterval)
		require.Len(f, f.loggedRecord.Load().SharedKeyHashes, 2)
		f.electLeader(time.Second)

		start := time.Now()
		release, err := f.table.Revoke(f.Context(), f.term, otherSession, AttributesKey(43))
		require.NoError(f, err)
		release()
		require.Equal(f, time.Second, time.Since(start))
		f.measureRevocation(otherSession)
		require.Equal(f, sharedDuration-2*minRoundInterval, time.Since(start))
	})
}

func TestN5SuccessiveLeadersShareOneWait(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.shareTestKey()
		for range 3 {
			f.electLeader(time.Second)
			time.Sleep(sharedDuration / 4)
		}
		require.Equal(f, sharedDuration/4, f.measureRevocation(otherSession))
	})
}

func TestN5KeyThatIsGrantedAgainRestartsTheWaitUnlessItsRecallIsAcknowledged(t *testing.T) {
	const termLength = 2 * time.Second
	for name, test := range map[string]struct {
		isRecalled, isAcknowledged bool
		expected                   time.Duration
	}{
		"granted":      {false, false, sharedDuration},
		"recalled":     {true, false, sharedDuration - termLength/2},
		"acknowledged": {true, true, sharedDuration - termLength},
	} {
		runWithSharing(t, func(f *sharingFixture) {
			f.shareTestKey()
			f.electLeader(time.Second)
			time.Sleep(termLength / 2)
			f.request.GrantSequence = 0
			f.renewShared()
			f.shareTestKey()
			if test.isRecalled {
				_, _, err := f.table.beginRevocation(f.term, otherSession, []Key{testKey})
				require.NoError(f, err)
				require.Len(f, f.renewShared().Recalls, 1)
			}
			if test.isAcknowledged {
				f.table.acknowledgeRecalls(f.request.Holder, f.request.AcknowledgedSequence)
			}
			time.Sleep(termLength / 2)
			f.electLeader(time.Second)
			require.Equal(f, test.expected, f.measureRevocation(otherSession), name)
		})
	}
}

func TestN5LongerDurationStaysLoggedUntilItsLeasesRunOut(t *testing.T) {
	for _, duration := range []time.Duration{0, time.Second / 100} {
		runWithSharing(t, func(f *sharingFixture) {
			f.shareTestKey()
			f.electLeader(duration)
			time.Sleep(sharedDuration / 2)
			f.electLeader(duration)
			require.Equal(f, sharedDuration/2, f.measureRevocation(otherSession))
			time.Sleep(sharedDuration/2 + 2*minRoundInterval)
			require.Equal(f, Record{Duration: duration, Expiries: map[uint64]time.Time{}}, *f.loggedRecord.Load())
		})
	}
}

func TestN5WithdrawnKeyStaysLoggedUntilItsLeasesRunOut(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		f.shareTestKey()
		// The clients have left, except for the holder, which ignores its recall.
		for len(f.renewShared().Recalls) == 0 {
			require.Len(f, f.loggedRecord.Load().SharedKeyHashes, 1)
		}
		time.Sleep(sharedDuration / 2)
		require.Len(f, f.loggedRecord.Load().SharedKeyHashes, 1)
		time.Sleep(2 * sharedDuration)
		require.Empty(f, f.loggedRecord.Load().SharedKeyHashes)
	})
}

func TestFullShardReplacesSharedKeys(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		for index := range maxSharedKeys {
			require.True(f, f.readKey(EntryKey(ids.RootInode, fmt.Append(nil, index)), testValue, 2*minSharingClients))
		}
		time.Sleep(2 * minRoundInterval)
		require.Len(f, f.renewShared().Grants, maxSharedKeys)
		require.True(f, f.readKey(testKey, testValue, minSharingClients))
		time.Sleep(2 * minRoundInterval)
		require.Len(f, f.renewShared().Recalls, 1)
		require.Equal(f, testKey, f.renewShared().Grants[0].GetKey())
	})
}

func TestFullShardGrantsEveryNominatedKeyWithoutFurtherReads(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		const roundCount = 4
		for index := range maxSharedKeys + roundCount*maxEvictionsPerRound {
			if index == maxSharedKeys {
				time.Sleep(2 * minRoundInterval)
			}
			require.True(f, f.readKey(EntryKey(ids.RootInode, fmt.Append(nil, index)), testValue, 2*minSharingClients))
		}
		time.Sleep((roundCount + 1) * minRoundInterval)
		grants := f.renewShared().Grants
		require.EqualValues(f, maxSharedKeys+roundCount*maxEvictionsPerRound, grants[len(grants)-1].Sequence)
	})
}

func TestGrantBetweenRenewalsCostsOneRenewal(t *testing.T) {
	runWithSharing(t, func(f *sharingFixture) {
		require.True(f, f.readKey(testKey, testValue, 2*minSharingClients))
		synctest.Wait()
		require.Len(f, f.renewShared().Grants, 1)
		start := time.Now()
		f.renewShared()
		require.Equal(f, sharedDuration*3/8, time.Since(start))
	})
}
