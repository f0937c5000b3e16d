package fuse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestForgetDoesNotWaitForTheInodeLock(t *testing.T) {
	fs := &fileSystem{files: openfile.NewTable(&fsclient.Client{Meta: new(metaclient.Client)}, nil, nil)}
	i := fs.lockInode(metaclient.State{InodeState: new(namespacepb.InodeState)})
	n := fs.addNode(i)
	n.lookupCount = 2
	forgotten := make(chan struct{})
	go func() {
		defer close(forgotten)
		fs.Forget(uint64(n.id), 2)
	}()
	select {
	case <-forgotten:
	case <-time.After(time.Minute):
		require.Fail(t, "Forget waits for inode.mu")
	}
	i.mu.Unlock()
	require.Eventually(t, func() bool { return fs.nodes.get(n.id) == nil }, time.Minute, time.Millisecond)
}
