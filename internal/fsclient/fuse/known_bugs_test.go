package fuse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestRequestBuffersStayBoundedBesideAStalledNotification(t *testing.T) {
	const requestBytes, maxBufferCount = 1 << 20, 384
	gate := &requestGate{limits: requestLimits{requestBytes: requestBytes, totalBytes: maxBufferCount * requestBytes}}
	gate.bufferCount.Store(100 * maxBufferCount)
	require.False(t, gate.isOpen())
	stalled := &notification{node: new(kernelNode), startTime: time.Now().Add(-notificationStallTime)}
	gate.notifications.add(stalled, struct{}{})
	knownbug.ExpectFailure(t, "late-memory-limit", gate.isOpen(), "a request is admitted at 100 times the bound")
}
