package shard_test

import (
	"math"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func (c *cluster) reportAccess(inode uint64, readTime time.Time) error {
	_, err := callShard(c, inode, namespacepb.ReportAccesses, &namespacepb.ReportAccessesRequest{
		Group:    uint32(getGroup(inode)),
		Accesses: []*namespacepb.InodeAccess{{Inode: inode, TimeNs: readTime.UnixNano()}},
	})
	return err
}

func (c *cluster) readAttributes(inode uint64) *namespacepb.Attributes {
	response, err := callShard(c, inode, namespacepb.GetInode, &namespacepb.GetInodeRequest{Inode: inode})
	require.NoError(c.t, err)
	return response.State.Attributes
}

func TestAccessReportsChangeOnlyAtime(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	file := c.create(root, "file", syscall.S_IFREG)
	expected := c.readAttributes(file)
	var readers errgroup.Group
	for range 2500 {
		readers.Go(func() error { return c.reportAccess(file, time.Now()) })
	}
	require.NoError(t, readers.Wait())

	actual := c.readAttributes(file)
	require.Greater(t, actual.AtimeNs, expected.AtimeNs)
	expected.AtimeNs = actual.AtimeNs
	require.True(t, expected.EqualVT(actual), "expected {%v}, got {%v}", expected, actual)
}

func TestLateReportKeepsAtimeThatProgramSet(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	file := c.create(root, "file", syscall.S_IFREG)
	readTime, changes := time.Now(), &namespacepb.AttributeChanges{AtimeNs: new(int64(7))}
	_, err := c.tryMutate(&namespacepb.SetAttributes{Inode: file, Changes: changes})
	require.NoError(t, err)
	require.NoError(t, c.reportAccess(file, readTime))
	require.EqualValues(t, 7, c.readAttributes(file).AtimeNs)
	require.NoError(t, c.reportAccess(file+1<<40, readTime), "a reclaimed inode")
}

func TestRelayedAccessesReachAllShards(t *testing.T) {
	c := startCluster(t, shard.PlacementSpread, -1)
	filesByGroup := make(map[ids.GroupID]uint64)
	for index := 0; len(filesByGroup) < shardCount; index++ {
		file := c.create(c.create(root, strconv.Itoa(index), syscall.S_IFDIR), "file", syscall.S_IFREG)
		filesByGroup[getGroup(file)] = file
	}
	request, createTimes := new(namespacepb.ReportAccessesRequest), make(map[uint64]int64)
	for _, file := range filesByGroup {
		createTimes[file] = c.readAttributes(file).AtimeNs
		request.Accesses = append(request.Accesses, &namespacepb.InodeAccess{Inode: file, TimeNs: math.MaxInt64})
	}
	_, err := callShard(c, root, namespacepb.RelayAccesses, request)
	require.NoError(t, err)
	for file, createTimeNs := range createTimes {
		require.Greater(t, c.readAttributes(file).AtimeNs, createTimeNs)
	}
}
