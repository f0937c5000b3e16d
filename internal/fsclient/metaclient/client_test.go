package metaclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// fakeSession starts at id 1, and is replaced as soon as a caller waits for that.
type fakeSession struct {
	replacementCount atomic.Uint64
}

func (s *fakeSession) ID() ids.SessionID   { return ids.SessionID(s.replacementCount.Load() + 1) }
func (s *fakeSession) GetEpoch() ids.Epoch { return 1 }

func (s *fakeSession) WaitForReplacement(context.Context, ids.SessionID) (ids.SessionID, error) {
	s.replacementCount.Add(1)
	return s.ID(), nil
}

// newScriptedClient returns a client whose shards are all served by server.
func newScriptedClient(t *testing.T) (*Client, *rpc.Server) {
	network := rpctest.NewNetwork(t)
	shard, address := network.NewEndpoint(pki.RoleMeta)
	client := New(Options{
		Router: leaderclient.New(leaderclient.Options{
			Pool:        network.NewIdleEndpoint(pki.Principal{Name: "client", Role: pki.RoleClient}).Pool,
			GetReplicas: func(ids.GroupID) []string { return []string{address} },
			Timeout:     10 * time.Second,
		}),
		GetShard: func(slot ids.Slot) ids.GroupID { return ids.GroupID(slot) },
		Session:  new(fakeSession),
	})
	t.Cleanup(client.Close)
	return client, shard.Server
}

// scriptReplies answers successive calls with replies, each an error or a
// response, and repeats the last. The result returns the requests so far.
func scriptReplies[Request, Response any](
	server *rpc.Server, method *rpc.Method[Request, Response], replies ...any,
) func() []*Request {
	var mu sync.Mutex
	var requests []*Request
	method.Handle(server, func(_ context.Context, request *Request) (*Response, error) {
		mu.Lock()
		defer mu.Unlock()
		reply := replies[min(len(requests), len(replies)-1)]
		requests = append(requests, request)
		if err, isError := reply.(error); isError {
			return nil, err
		}
		return reply.(*Response), nil
	})
	return func() []*Request {
		mu.Lock()
		defer mu.Unlock()
		return requests
	}
}

func newFileEntry(inode uint64) *namespacepb.Entry {
	return &namespacepb.Entry{Inode: inode, Type: syscall.S_IFREG}
}

func newFileState(inode uint64, linkCount uint32) *namespacepb.InodeState {
	return &namespacepb.InodeState{
		Attributes: &namespacepb.Attributes{Inode: inode, Mode: syscall.S_IFREG, LinkCount: linkCount},
	}
}

var (
	errTransport      = fserr.New(fserr.Unavailable, "connection lost")
	errSessionExpired = fserr.New(fserr.SessionExpired, "session has ended")
	testRemove        = &namespacepb.Remove{Directory: 1, Name: []byte("name")}
)

func TestN1RetriesKeepTheirIdentity(t *testing.T) {
	client, server := newScriptedClient(t)
	getRequests := scriptReplies(server, namespacepb.Mutate, errTransport,
		fserr.New(fserr.NotLeader, "election"), &namespacepb.MutateResponse{})
	for range 2 {
		_, err := client.Remove(t.Context(), nil, testRemove)
		require.NoError(t, err)
	}
	requests := getRequests()
	require.Len(t, requests, 4)
	first, next := requests[0].Id, requests[3].Id
	require.True(t, first.EqualVT(requests[1].Id) && first.EqualVT(requests[2].Id))
	require.Equal(t, first.Channel, next.Channel)
	require.Greater(t, next.Sequence, first.Sequence)
}

func TestN1RefusedMutationMovesToReplacementSession(t *testing.T) {
	client, server := newScriptedClient(t)
	getRequests := scriptReplies(server, namespacepb.Mutate, errSessionExpired, &namespacepb.MutateResponse{})
	result, err := client.Remove(t.Context(), nil, testRemove)
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Session)
	require.EqualValues(t, 2, getRequests()[1].Id.Session)
}

func TestN1UnknownOutcomeIsNotRetriedInReplacementSession(t *testing.T) {
	client, server := newScriptedClient(t)
	getRequests := scriptReplies(server, namespacepb.Mutate, errTransport,
		errSessionExpired, &namespacepb.MutateResponse{})
	_, err := client.Remove(t.Context(), nil, testRemove)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
	// A Cancel follows in the background.
	isCancel := func(request *namespacepb.MutateRequest) bool { return request.GetCancel() != nil }
	require.Len(t, slices.DeleteFunc(slices.Clone(getRequests()), isCancel), 2)
	requests := getRequests()
	for _, request := range requests {
		require.True(t, request.Id.EqualVT(requests[0].Id), "request %v has a new identity", request)
	}
}

func TestMutationOfNamedSessionFailsWithIt(t *testing.T) {
	client, server := newScriptedClient(t)
	scriptReplies(server, namespacepb.Mutate, errSessionExpired, &namespacepb.MutateResponse{})
	_, err := client.Mutate(t.Context(), &namespacepb.MutateRequest{
		Id:        &namespacepb.MutationID{Session: 1},
		Operation: &namespacepb.MutateRequest_Remove{Remove: testRemove},
	})
	fserrtest.RequireKind(t, err, fserr.SessionExpired)
}

func TestChannelsAreExclusiveAndBounded(t *testing.T) {
	pool := newMutationChannelPool(2)
	first, err := pool.acquireID(t.Context())
	require.NoError(t, err)
	second, err := pool.acquireID(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, first.Channel, second.Channel)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = pool.acquireID(ctx)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}

func TestN2LookupThatRacesReplacingRenameRereadsEntry(t *testing.T) {
	client, server := newScriptedClient(t)
	scriptReplies(server, namespacepb.Lookup,
		&namespacepb.LookupResponse{Entry: newFileEntry(2)},
		&namespacepb.LookupResponse{Entry: newFileEntry(3)},
		&namespacepb.LookupResponse{Entry: newFileEntry(4)})
	scriptReplies(server, namespacepb.GetInode,
		&namespacepb.GetInodeResponse{State: newFileState(2, 0)},
		syscall.ESTALE,
		&namespacepb.GetInodeResponse{State: newFileState(4, 1)})
	state, err := client.Lookup(t.Context(), nil, ids.RootInode, "name")
	require.NoError(t, err)
	require.EqualValues(t, 4, state.GetInode())
}

func TestDanglingEntryIsCorruption(t *testing.T) {
	client, server := newScriptedClient(t)
	scriptReplies(server, namespacepb.Lookup, &namespacepb.LookupResponse{Entry: newFileEntry(2)})
	scriptReplies(server, namespacepb.GetInode, syscall.ESTALE)
	_, err := client.Lookup(t.Context(), nil, ids.RootInode, "name")
	fserrtest.RequireKind(t, err, fserr.Corrupt)
}

func TestN2CreateRaceLoserCreatesAgainIfWinnerIsDeleted(t *testing.T) {
	client, server := newScriptedClient(t)
	scriptReplies(server, namespacepb.Mutate,
		&namespacepb.MutateResponse{Existed: true, Entry: newFileEntry(2)},
		&namespacepb.MutateResponse{Entry: newFileEntry(3), State: newFileState(3, 1)})
	scriptReplies(server, namespacepb.GetInode, &namespacepb.GetInodeResponse{State: newFileState(2, 0)})
	result, err := client.Create(t.Context(), nil, &namespacepb.Create{
		Directory: 1, Name: []byte("name"), OpenExisting: true,
	})
	require.NoError(t, err)
	require.False(t, result.Existed)
	require.EqualValues(t, 3, result.ToState().GetInode())
}

func TestListingFetchesStatesFromOtherShards(t *testing.T) {
	client, server := newScriptedClient(t)
	scriptReplies(server, namespacepb.ReadDirectory, &namespacepb.ReadDirectoryResponse{
		Entries: []*namespacepb.DirectoryEntry{
			{Entry: newFileEntry(2)}, {Entry: newFileEntry(3)}, {Entry: newFileEntry(4)},
		},
	})
	scriptReplies(server, namespacepb.GetInodes, &namespacepb.GetInodesResponse{
		States: []*namespacepb.InodeState{newFileState(2, 1), newFileState(3, 0)},
	})
	scriptReplies(server, namespacepb.GetInode, &namespacepb.GetInodeResponse{State: newFileState(4, 1)})
	page, err := client.ReadDirectory(t.Context(), &namespacepb.ReadDirectoryRequest{Directory: 1, WithStates: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, page.Entries[0].State.Attributes.Inode)
	require.True(t, newFileState(3, 1).EqualVT(page.Entries[1].State), "the page precedes the unlink")
	require.EqualValues(t, 4, page.Entries[2].State.Attributes.Inode)
}

func TestWaitLockRetriesAfterConflictEnds(t *testing.T) {
	client, server := newScriptedClient(t)
	getRequests := scriptReplies(server, namespacepb.Mutate, syscall.EAGAIN, &namespacepb.MutateResponse{})
	scriptReplies(server, namespacepb.TestLock, &namespacepb.TestLockResponse{Conflict: &namespacepb.Lock{}},
		&namespacepb.TestLockResponse{})
	_, err := client.WaitLock(t.Context(), 2, &namespacepb.Lock{})
	require.NoError(t, err)
	require.Len(t, getRequests(), 2)
}

func TestWaitLockIsInterruptible(t *testing.T) {
	client, server := newScriptedClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	scriptReplies(server, namespacepb.Mutate, syscall.EAGAIN)
	namespacepb.TestLock.Handle(server,
		func(ctx context.Context, _ *namespacepb.TestLockRequest) (*namespacepb.TestLockResponse, error) {
			cancel()
			<-ctx.Done()
			return nil, ctx.Err()
		})
	_, err := client.WaitLock(ctx, 2, &namespacepb.Lock{})
	require.ErrorIs(t, err, syscall.EINTR)
}

// unreliableShard loses every rename, and answers a Cancel once isReachable is set.
type unreliableShard struct {
	isReachable     atomic.Bool
	lost, cancelled atomic.Pointer[namespacepb.MutationID]
}

func (s *unreliableShard) mutate(
	_ context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	switch {
	case request.GetRename() != nil:
		s.lost.Store(request.Id)
		return nil, errTransport
	case request.GetCancel() == nil:
		return &namespacepb.MutateResponse{}, nil
	case !s.isReachable.Load():
		return nil, errTransport
	}
	s.cancelled.Store(request.Id)
	return nil, fserr.FromErrno(syscall.ECANCELED)
}

func TestN1LaterCallsFollowTheCancellationOfAFailedMutation(t *testing.T) {
	const source, destination, unrelated = 2, 3, 4
	client, server := newScriptedClient(t)
	shard := new(unreliableShard)
	namespacepb.Mutate.Handle(server, shard.mutate)
	scriptReplies(server, namespacepb.GetInode, &namespacepb.GetInodeResponse{State: newFileState(2, 1)})
	scriptReplies(server, namespacepb.ListXattrs, &namespacepb.ListXattrsResponse{})
	calls := []func(context.Context, ids.Inode) error{
		func(ctx context.Context, inode ids.Inode) error { _, err := client.GetState(ctx, inode); return err },
		func(ctx context.Context, inode ids.Inode) error { _, err := client.ListXattrs(ctx, inode); return err },
		func(ctx context.Context, inode ids.Inode) error {
			_, err := client.Truncate(ctx, nil, inode, 0)
			return err
		},
	}
	newShortContext := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for shard.lost.Load() == nil && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	_, err := client.Rename(ctx, nil, &namespacepb.Rename{SourceDirectory: source, DestinationDirectory: destination})
	fserrtest.RequireKind(t, err, fserr.Unavailable)

	for _, call := range calls {
		require.NoError(t, call(t.Context(), unrelated))
		fserrtest.RequireKind(t, call(newShortContext(), source), fserr.Unavailable)
		fserrtest.RequireKind(t, call(newShortContext(), destination+ids.SlotCount), fserr.Unavailable)
	}
	shard.isReachable.Store(true)
	for _, call := range calls {
		require.NoError(t, call(t.Context(), source))
		require.True(t, shard.lost.Load().EqualVT(shard.cancelled.Load()))
	}
}

// A later sequence on the channel would end the Cancel before a staged rename is decided.
func TestN1WaitingMutationDoesNotSupersedeACancel(t *testing.T) {
	const source, destination = 2, 3
	client, server := newScriptedClient(t)
	client.channels = newMutationChannelPool(1)
	shard := new(unreliableShard)
	namespacepb.Mutate.Handle(server, shard.mutate)
	renameCtx, cancelRename := context.WithCancel(t.Context())
	go func() {
		_, _ = client.Rename(renameCtx, nil, &namespacepb.Rename{
			SourceDirectory: source, DestinationDirectory: destination,
		})
	}()
	require.Eventually(t, func() bool { return shard.lost.Load() != nil }, time.Minute, time.Millisecond)
	time.AfterFunc(200*time.Millisecond, cancelRename)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := client.Truncate(ctx, nil, destination, 0)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}
