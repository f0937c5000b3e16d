package fuse

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

func TestCallerHasTheGroupsOfItsProcessOrTheFallback(t *testing.T) {
	expected, err := os.Getgroups()
	require.NoError(t, err)
	caller, actual := readCaller(threadID(os.Getpid()), 1, 1, posix.GroupsUnknown), []int{}
	for _, group := range caller.Groups {
		actual = append(actual, int(group))
	}
	require.ElementsMatch(t, expected, actual)
	require.EqualValues(t, posix.GroupsListed, caller.GroupSource)
	require.Nil(t, caller.UserNamespace, "capabilities in the mount's own user namespace")
	require.EqualValues(t, posix.GroupsUnknown, readCaller(0, 1, 1, posix.GroupsUnknown).GroupSource)
}
