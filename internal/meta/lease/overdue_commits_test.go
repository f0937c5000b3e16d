package lease_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestReadDoesNotOvertakeACommitAfterItsDeadline(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.client.CreateFile(root, "other")
	lookUpName := func(name string) error {
		request := &namespacepb.LookupRequest{Directory: root, Name: []byte(name)}
		_, err := f.Lookup(f.cluster.Shards[0].NewReader(), request)
		return err
	}
	f.cluster.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error {
		require.NoError(t, lookUpName("file"))
		require.NoError(t, f.cluster.WaitForSignal(t.Context(), nil, 2*time.Minute))
		require.True(t, fserr.Is(lookUpName("file"), fserr.Unavailable))
		_, err := f.GetInode(f.cluster.Shards[0].NewReader(), &namespacepb.GetInodeRequest{Inode: file})
		require.True(t, fserr.Is(err, fserr.Unavailable))
		listing := &namespacepb.ReadDirectoryRequest{Directory: root}
		_, err = f.ReadDirectory(f.cluster.Shards[0].NewReader(), listing)
		require.NoError(t, err)
		listing.WithStates = true
		_, err = f.ReadDirectory(f.cluster.Shards[0].NewReader(), listing)
		require.True(t, fserr.Is(err, fserr.Unavailable))
		require.NoError(t, lookUpName("other"))
		return nil
	}
	commit := &namespacepb.Commit{Inode: file, DeadlineNs: f.cluster.Now() + int64(time.Minute)}
	mutation := &shardpb.Mutation{Request: f.client.NewRequest(commit)}
	result, err := f.Propose(t.Context(), &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}})
	require.NoError(t, err)
	require.ErrorIs(t, result.Err, syscall.ETIMEDOUT)
	require.NoError(t, lookUpName("file"))
}
