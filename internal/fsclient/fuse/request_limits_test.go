package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

func TestRequestSizeFallsBeforeRequestCount(t *testing.T) {
	require.Equal(t, requestLimits{256 << 10, 1152 << 20, 1536}, chooseRequestLimits(3<<30))
	require.Equal(t, requestLimits{128 << 10, 384 << 20, 1024}, chooseRequestLimits(1<<30))
	require.Equal(t, requestLimits{32 << 10, 96 << 20, 1024}, chooseRequestLimits(1))
	unlimited := chooseRequestLimits(memorybudget.Unlimited)
	require.Equal(t, maxRequestBytes, unlimited.requestBytes)
	require.Equal(t, maxBackgroundRequests, unlimited.backgroundCount)
}
