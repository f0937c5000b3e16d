package controlclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func newPinTable(epoch ids.Epoch) *pinTable {
	table := &pinTable{counts: make(map[ids.Epoch]int)}
	table.reset(epoch)
	return table
}

func TestReportedEpochIsOldestPin(t *testing.T) {
	table := newPinTable(1)
	first, second := table.pinCurrent(), table.pinCurrent()
	table.advanceEpoch(3)
	first.Release()
	first.Release()
	require.EqualValues(t, 1, table.raiseFloor())
	second.Release()
	require.EqualValues(t, 3, table.raiseFloor())
}

func TestEpochCannotBePinnedAfterLaterReport(t *testing.T) {
	table := newPinTable(1)
	table.advanceEpoch(2)
	pin, ok := table.pinEpoch(1)
	require.True(t, ok)
	pin.Release()
	table.raiseFloor()
	for _, epoch := range []ids.Epoch{1, 3} {
		_, ok = table.pinEpoch(epoch)
		require.False(t, ok, "epoch %d", epoch)
	}
}

func TestReplacementInvalidatesOlderPins(t *testing.T) {
	table := newPinTable(1)
	older := table.pinCurrent()
	table.advanceEpoch(2)
	current := table.pinCurrent()
	table.reset(2)
	require.False(t, older.IsValid())
	require.True(t, current.IsValid())
	older.Release()
	table.advanceEpoch(5)
	require.EqualValues(t, 2, table.raiseFloor())
}
