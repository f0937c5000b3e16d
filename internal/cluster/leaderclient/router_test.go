package leaderclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A metadata node looks up the group ids of ExtendBatch, which clients choose.
func TestUnknownGroupLeavesNoState(t *testing.T) {
	const group = ids.GroupID(1000)
	router := New(Options{GetReplicas: func(ids.GroupID) []string { return nil }})
	require.Empty(t, router.GetLeaderAddress(group))
	_, hasState := router.groups.Load(group)
	require.False(t, hasState)
}
