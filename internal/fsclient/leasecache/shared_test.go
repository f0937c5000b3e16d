package leasecache

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

var sharedKey = leasepb.Key{Directory: ids.RootInode, Name: "software"}

// shareKey has a thousand other clients read sharedKey, until the cache holds it.
func (f *fixture) shareKey() {
	go f.table.ShareKeys(f.Context(), f.term.Load(), func(context.Context, lease.Record) error { return nil })
	require.Eventually(f, func() bool {
		for session := range ids.SessionID(1000) {
			f.table.Grant(f.table.BeginRead(f.term.Load(), session+1, 0), sharedKey, testValue)
		}
		f.cache.AcquireSharedLeases(testGroup)
		return f.isShared()
	}, waitTimeout, time.Millisecond)
}

func (f *fixture) isShared() bool {
	view := f.cache.NewView()
	value, remaining := view.Get(testGroup, sharedKey)
	return remaining > 0 && value == testValue
}

func TestN5OwnMutationRecallsSharedLease(t *testing.T) {
	f := newFixture(t)
	f.shareKey()
	release, err := f.table.Revoke(t.Context(), f.term.Load(), clientSession, sharedKey)
	require.NoError(t, err)
	defer release()
	require.False(t, f.isShared())
}

func TestOnlyLapsedSharedKeyWaitsForRenewal(t *testing.T) {
	f := newFixture(t)
	f.shareKey()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f.isPartitioned.Store(true)
	f.suspendedTime.Store(int64(time.Hour))
	require.False(t, f.isShared())
	require.True(t, f.cache.WaitForSharedLease(ctx, testGroup, sharedKey))
	require.False(t, f.cache.WaitForSharedLease(ctx, testGroup, leasepb.Key{Directory: ids.RootInode, Name: "other"}))
}
