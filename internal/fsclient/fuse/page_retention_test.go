package fuse

import (
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestIdleReferenceIsPrunedAfterRecentSmallFiles(t *testing.T) {
	var reference, small pageRetention
	reference.readBytes.Store(1 << 30)
	small.readBytes.Store(4096)
	require.Less(t, reference.getPruningRank(time.Hour), small.getPruningRank(time.Second))
}

func TestAliasResolvesOnlyForTheUserOfTheMount(t *testing.T) {
	fs, n := new(fileSystem), &kernelNode{id: 7}
	fs.nodes.add(n.id, n)
	header := &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}
	header.Uid = uint32(os.Geteuid())
	require.Nil(t, fs.findAliasedNode(header, aliasPrefix+"7"), "no alias was requested")
	n.pages.aliasTime.Store(new(time.Now()))
	require.Same(t, n, fs.findAliasedNode(header, aliasPrefix+"7"))
	require.Nil(t, fs.findAliasedNode(header, aliasPrefix+"x"))
	header.Uid++
	require.Nil(t, fs.findAliasedNode(header, aliasPrefix+"7"))
}
