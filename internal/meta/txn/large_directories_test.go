package txn_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// splitFixture is the directory /run on the second of three shards.
type splitFixture struct {
	*namespacetest.Client
	routed    *namespacetest.PartitionClient
	directory uint64
}

func newSplitFixture(t *testing.T) splitFixture {
	client := namespacetest.NewCluster(t, 3, 1).NewClient()
	return splitFixture{
		client, namespacetest.NewPartitionClient(client), client.MakeDirectory(namespacetest.Root, "run", 1),
	}
}

func (f splitFixture) splitDirectory() {
	require.NoError(f.T, f.routed.SplitDirectory(f.directory, 0, 1, 2))
}

func (f splitFixture) sendRouted(operation any) error {
	_, err := f.routed.Send(f.NewRequest(operation), nil)
	return err
}

func (f splitFixture) newCreate(name any) *namespacepb.Create {
	return &namespacepb.Create{Directory: f.directory, Name: fmt.Append(nil, name), Mode: syscall.S_IFREG}
}

func (f splitFixture) createFiles(start, end int) {
	for index := start; index < end; index++ {
		require.NoError(f.T, f.sendRouted(f.newCreate(index)))
	}
}

func TestN1RetryAfterSplitReturnsStoredResult(t *testing.T) {
	f := newSplitFixture(t)
	f.CreateFile(f.directory, "file")
	removal := f.NewRequest(&namespacepb.Remove{Directory: f.directory, Name: []byte("file")})
	_, err := f.Send(removal, nil)
	require.NoError(t, err)
	f.splitDirectory()
	_, err = f.Send(removal, nil)
	require.NoError(t, err)
}

func TestSplitNeedsFormat2(t *testing.T) {
	client := namespacetest.NewClusterWithFormat(t, 2, 1, version.Format1).NewClient()
	err := namespacetest.NewPartitionClient(client).SplitDirectory(namespacetest.Root, 0, 1)
	require.True(t, fserr.Is(err, fserr.Conflict), err)
}

func TestSplitDirectoryRefusesClientWithoutLayout(t *testing.T) {
	f := newSplitFixture(t)
	f.splitDirectory()
	f.createFiles(0, 1)
	_, lookupErr := f.Lookup(f.directory, "0")
	_, listingErr := f.ReadDirectory(&namespacepb.ReadDirectoryRequest{Directory: f.directory})
	_, historyErr := namespacetest.Read(f.Cluster, f.directory, namespace.Reader.ListNameSpans,
		&namespacepb.ListNameSpansRequest{Directory: f.directory})
	renameErr := f.TryMutate(namespacetest.NewRename(f.directory, "0", namespacetest.Root, "moved"))
	for index, err := range []error{lookupErr, listingErr, historyErr, renameErr, f.TryMutate(f.newCreate(0))} {
		require.True(t, fserr.Is(err, fserr.Partitioned), "call %d: %v", index, err)
	}
}

func TestChmodAppliesToPartitionsThatLackItsDecision(t *testing.T) {
	f := newSplitFixture(t)
	f.splitDirectory()
	f.DropsDecisions = true
	f.Mutate(&namespacepb.SetAttributes{
		Inode: f.directory, Changes: &namespacepb.AttributeChanges{Mode: new(uint32(0o700))},
	})
	f.Caller = &namespacepb.Caller{Uid: 5, Gid: 5, CheckPermissions: true}
	for index := range 16 {
		_, err := f.routed.Lookup(f.directory, fmt.Sprint("absent", index))
		require.ErrorIs(t, err, syscall.EACCES)
		require.ErrorIs(t, f.sendRouted(f.newCreate(index)), syscall.EACCES)
	}
}

func TestMtimeOfSplitDirectory(t *testing.T) {
	f := newSplitFixture(t)
	getAttributes := func() *namespacepb.Attributes {
		directory := f.GetAttributes(f.directory)
		var partitions []*namespacepb.Attributes
		for _, inode := range directory.Partitions {
			partitions = append(partitions, f.GetAttributes(inode))
		}
		return namespace.CombinePartitions(directory, partitions)
	}
	before := getAttributes()
	f.splitDirectory()
	require.Equal(t, before.MtimeNs, getAttributes().MtimeNs)
	require.Equal(t, before.CtimeNs, getAttributes().CtimeNs)
	for index, mtimeNs := range []int64{-5, 1, 1 << 60} {
		f.Mutate(&namespacepb.SetAttributes{
			Inode: f.directory, Changes: &namespacepb.AttributeChanges{MtimeNs: &mtimeNs},
		})
		require.Equal(t, mtimeNs, getAttributes().MtimeNs)
		startNs := f.Now()
		f.createFiles(index, index+1)
		f.AdvanceClock(time.Duration(index + 1)) // Each change of an entry adds a nanosecond.
		require.IsIncreasing(t, []int64{startNs, getAttributes().MtimeNs, f.Now()})
	}
}

func TestHistoryOfNameSpansSplit(t *testing.T) {
	f := newSplitFixture(t)
	for round := range 2 {
		f.createFiles(0, 1)
		require.NoError(t, f.sendRouted(&namespacepb.Remove{Directory: f.directory, Name: []byte("0")}))
		if round == 0 {
			f.splitDirectory()
		}
	}
	for _, name := range []string{"", "0"} {
		request := &namespacepb.ListNameSpansRequest{Directory: f.directory, Name: []byte(name)}
		history, err := f.routed.Router.ListNameSpans(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, history.Spans, 2)
		require.Less(t, history.Spans[0].EndNs, history.Spans[1].StartNs)
	}
}

func TestListingRecoversFromLostChanges(t *testing.T) {
	f := newSplitFixture(t)
	entryCount := 0
	for _, loseChanges := range []func(){
		func() {},
		func() {
			f.createFiles(entryCount, entryCount+namespace.MaxLoggedChanges)
			entryCount += namespace.MaxLoggedChanges
		},
		f.splitDirectory, f.Shards[1].ChangeLeader, f.Shards[2].ChangeLeader,
	} {
		f.createFiles(entryCount, entryCount+10)
		entryCount += 10
		loseChanges()
		entries, err := f.routed.UpdateListing(f.directory)
		require.NoError(t, err)
		require.Equal(t, entryCount, len(entries))
	}
	_, err := f.routed.Router.UpdateListing(t.Context(), f.directory, partition.Listing{}, entryCount-1)
	require.ErrorIs(t, err, partition.ErrListingTooLarge)
}

func TestListingHasStagedRenameBeforeItsCommitIsLogged(t *testing.T) {
	f := newSplitFixture(t)
	f.CreateFile(namespacetest.Root, "file")
	_, err := f.routed.UpdateListing(f.directory)
	require.NoError(t, err)
	f.BeforePropose = func(_ *namespacetest.Shard, command *shardpb.Command) error {
		if command.GetDecide() != nil {
			return fserr.New(fserr.Unavailable, "injected fault")
		}
		return nil
	}
	f.Mutate(namespacetest.NewRename(namespacetest.Root, "file", f.directory, "file"))
	f.BeforePropose = nil
	entries, err := f.routed.UpdateListing(f.directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
