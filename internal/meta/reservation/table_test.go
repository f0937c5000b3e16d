package reservation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func TestBaseIsCreditedWhileItIsCounted(t *testing.T) {
	var table Table
	table.Set(Reservation{ID: 1, Project: 7, GrantedBytes: 100, BaseBytes: 60}, 60)
	require.EqualValues(t, 40, table.GetReservedBytes(7))
	table.Recount(7, func(ids.Inode) int64 { return 90 })
	require.EqualValues(t, 40, table.GetReservedBytes(7), "another writer's append is no credit")
	table.Recount(7, func(ids.Inode) int64 { return 0 })
	require.EqualValues(t, 100, table.GetReservedBytes(7), "an unlinked file is reserved as a whole")
}

func TestReservationsAreReplacedReleasedAndExpired(t *testing.T) {
	var table Table
	now := time.Now()
	table.Set(Reservation{ID: 1, Project: 7, GrantedBytes: 1, Expiry: now}, 0)
	table.Set(Reservation{ID: 2, Project: 7, GrantedBytes: 10, Expiry: now}, 0)
	table.Set(Reservation{ID: 3, Project: 7, GrantedBytes: 100, Expiry: now}, 0)
	table.Set(Reservation{ID: 2, Project: 8, GrantedBytes: 20, Expiry: now.Add(time.Minute)}, 0)
	table.Release(3)
	table.Release(4)
	require.EqualValues(t, 1, table.GetReservedBytes(7))
	table.RemoveExpired(now.Add(time.Second))
	require.Zero(t, table.GetReservedBytes(7))
	require.EqualValues(t, 20, table.GetReservedBytes(8))
}
