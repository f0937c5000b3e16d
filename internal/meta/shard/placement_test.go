package shard_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// makeDeepDirectory returns a directory whose first subdirectories stay in its slot.
func (c *cluster) makeDeepDirectory() uint64 {
	return c.create(c.create(root, "projects", syscall.S_IFDIR), "project", syscall.S_IFDIR)
}

func TestLargeNarrowTreeSpreadsOverAllShards(t *testing.T) {
	c := startCluster(t, shard.PlacementAdaptive, -1)
	project, leafCounts, spreadLeafCount := c.makeDeepDirectory(), make(map[ids.GroupID]int), 0
	for run := range 12 {
		runDirectory := c.create(project, fmt.Sprint("run", run), syscall.S_IFDIR)
		for sample := range 12 {
			parent := c.create(runDirectory, fmt.Sprint("sample", sample), syscall.S_IFDIR)
			for lane := range 4 {
				leaf := c.create(parent, fmt.Sprint("lane", lane), syscall.S_IFDIR)
				if leafCounts[getGroup(leaf)]++; ids.Inode(leaf).Slot() != ids.Inode(parent).Slot() {
					spreadLeafCount++
				}
			}
		}
	}
	require.Len(t, leafCounts, shardCount)
	require.Less(t, spreadLeafCount, 576/10, "most leaves stay with their parents")
}

func TestRemovedDirectoriesDoNotCountForTheirSubtree(t *testing.T) {
	c := startCluster(t, shard.PlacementAdaptive, -1)
	parent := c.makeDeepDirectory()
	// Several sessions would make the parent hot.
	id := &namespacepb.MutationID{Session: c.lastSession.Add(1)}
	mutate := func(operation any) ids.Slot {
		request := namespacetest.WrapOperation(operation)
		request.Id = id
		id.Sequence++
		response, err := callShard(c, parent, namespacepb.Mutate, request)
		require.NoError(t, err)
		return ids.Inode(response.Entry.Inode).Slot()
	}
	for range 100 {
		slot := mutate(&namespacepb.Create{Directory: parent, Name: []byte("lock"), Mode: syscall.S_IFDIR | 0o755})
		require.Equal(t, ids.Inode(parent).Slot(), slot)
		mutate(&namespacepb.Remove{Directory: parent, Name: []byte("lock"), IsDirectory: true})
	}
}

func TestDirectoriesCountOnlyUntilTheyLeaveTheirSubtree(t *testing.T) {
	c := startCluster(t, shard.PlacementAdaptive, -1)
	work, destinations := c.makeDeepDirectory(), map[bool]uint64{}
	for index := 0; len(destinations) < 2; index++ {
		directory := c.create(root, fmt.Sprint("results", index), syscall.S_IFDIR)
		destinations[getGroup(directory) == getGroup(work)] = directory
	}
	// Several sessions would make a parent hot.
	id := &namespacepb.MutationID{Session: c.lastSession.Add(1)}
	mutate := func(operation any) uint64 {
		request := namespacetest.WrapOperation(operation)
		request.Id = id
		id.Sequence++
		response, err := callShard(c, uint64(request.GetRoutingInode()), namespacepb.Mutate, request)
		require.NoError(t, err)
		return response.Entry.Inode
	}
	// publish creates a directory in work and moves it. It reports whether the directory is in the slot of work.
	publish := func(destination uint64, index int) (directory uint64, isKept bool) {
		directory = mutate(&namespacepb.Create{Directory: work, Name: []byte("new"), Mode: syscall.S_IFDIR | 0o755})
		mutate(&namespacepb.Rename{
			SourceDirectory: work, SourceName: []byte("new"),
			DestinationDirectory: destination, DestinationName: fmt.Append(nil, "job", index),
		})
		return directory, ids.Inode(directory).Slot() == ids.Inode(work).Slot()
	}
	for index := range 80 {
		_, isKept := publish(destinations[index%2 == 0], index)
		require.True(t, isKept, "directory %d", index)
	}
	inner, _ := publish(work, 0)
	keptCount := 0
	for index := range 64 {
		if _, isKept := publish(inner, index); isKept {
			keptCount++
		}
	}
	require.Less(t, keptCount, 40, "moves within the subtree")
}

func TestOverloadedShardKeepsNoNewDirectory(t *testing.T) {
	c := startCluster(t, shard.PlacementAdaptive, -1)
	parent, keptCount := c.makeDeepDirectory(), 0
	for _, service := range c.services {
		service.SetOverloadedShards([]uint32{uint32(getGroup(parent))})
	}
	for index := range 64 {
		if getGroup(c.create(parent, fmt.Sprint("job", index), syscall.S_IFDIR)) == getGroup(parent) {
			keptCount++
		}
	}
	// All draws select the overloaded shard for one directory in 6,561.
	require.Less(t, keptCount, 4)
}
