package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

func TestRequestSizeFallsBeforeRequestCount(t *testing.T) {
	require.Equal(t, requestLimits{256 << 10, 384 << 20, 1344}, chooseRequestLimits(3<<30))
	require.Equal(t, requestLimits{128 << 10, 128 << 20, 896}, chooseRequestLimits(1<<30))
	require.Equal(t, requestLimits{128 << 10, 32 << 20, 224}, chooseRequestLimits(1))
	unlimited := chooseRequestLimits(memorybudget.Unlimited)
	require.Equal(t, maxRequestBytes, unlimited.requestBytes)
	require.Equal(t, maxBackgroundRequests, unlimited.backgroundCount)
}
