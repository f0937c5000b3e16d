package fuse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMountScanIsReusedOnlyForIdleDirectories(t *testing.T) {
	addChild := func(parent *kernelNode, name string) *kernelNode {
		child := &kernelNode{inode: new(inode)}
		child.dentryKey.Store(&dentryKey{parent, name})
		return child
	}
	parent := addChild(&kernelNode{inode: new(inode)}, "parent")
	idle, active := addChild(parent, "idle"), addChild(parent, "active")
	now := time.Now()
	scan := &mountScan{startTime: now}
	idle.recordWalk(now.Add(-maxMountDelay))
	addChild(active, "target").recordWalk(now.Add(-maxMountDelay / 2))

	require.True(t, scan.isCurrentFor(idle, now))
	require.False(t, scan.isCurrentFor(active, now))
	require.False(t, scan.isCurrentFor(idle, now.Add(2*maxMountScanAge)))
	parent.inode.use.lastMove.Store(&now)
	require.False(t, scan.isCurrentFor(idle, now))
}
