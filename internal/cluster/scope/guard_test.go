package scope

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// newTestGuard returns a guard for which inode N is in project N/10, and the caller owns session 1.
func newTestGuard() *MetadataGuard {
	readProject := func(_ context.Context, inode uint64) (uint64, error) { return inode / 10, nil }
	readProjectID := func(_ context.Context, project uint64) (uint64, error) { return project, nil }
	return NewMetadataGuard(readProject, readProjectID, func(_ context.Context, session uint64, _ string) error {
		if session != 1 {
			return fserr.New(fserr.Denied, "session %d has another owner", session)
		}
		return nil
	})
}

func newCaller(t *testing.T, isReadOnly bool, projects ...uint64) pki.Principal {
	scope, err := pki.NewScope(isReadOnly, projects)
	require.NoError(t, err)
	return pki.Principal{Name: "sequencer", Role: pki.RoleClient, Scope: scope}
}

func checkRequest(t *testing.T, caller pki.Principal, request rpc.Message) syscall.Errno {
	return fserr.ToErrno(newTestGuard().CheckRequest(t.Context(), caller, request))
}

func TestMutationsAreLimitedToTheScope(t *testing.T) {
	for text, expected := range map[string]struct{ inProject, readOnly syscall.Errno }{
		"create {directory: 10}":                                  {0, syscall.EROFS},
		"create {directory: 20}":                                  {syscall.EACCES, syscall.EROFS},
		"remove {directory: 20}":                                  {syscall.EACCES, syscall.EROFS},
		"link {directory: 10 entry {inode: 11}}":                  {0, syscall.EROFS},
		"link {directory: 10 entry {inode: 21}}":                  {syscall.EACCES, syscall.EROFS},
		"link {directory: 20 entry {inode: 11}}":                  {syscall.EACCES, syscall.EROFS},
		"rename {source_directory: 10 destination_directory: 11}": {0, syscall.EROFS},
		"rename {source_directory: 20 destination_directory: 10}": {syscall.EACCES, syscall.EROFS},
		"rename {source_directory: 10 destination_directory: 20}": {syscall.EACCES, syscall.EROFS},
		"set_attributes {inode: 11 changes {mode: 0}}":            {0, syscall.EROFS},
		"set_attributes {inode: 21 changes {mode: 0}}":            {syscall.EACCES, syscall.EROFS},
		"set_attributes {inode: 11 changes {project: 0}}":         {syscall.EACCES, syscall.EROFS},
		"commit {inode: 21}":                                      {syscall.EACCES, syscall.EROFS},
		"set_xattr {inode: 21}":                                   {syscall.EACCES, syscall.EROFS},
		"update_hold {inode: 21 versions: 1}":                     {syscall.EACCES, 0},
		"update_hold {inode: 11 add_blocks {}}":                   {0, syscall.EROFS},
		"set_lock {inode: 21 lock {type: LOCK_TYPE_SHARED}}":      {syscall.EACCES, 0},
		"set_lock {inode: 11 lock {type: LOCK_TYPE_EXCLUSIVE}}":   {0, syscall.EROFS},
		"cancel {inode: 21}":                                      {0, 0},
		"":                                                        {syscall.EACCES, syscall.EROFS},
	} {
		request := new(namespacepb.MutateRequest)
		require.NoError(t, prototext.Unmarshal([]byte("id {session: 1} "+text), request))
		require.Equal(t, expected.inProject, checkRequest(t, newCaller(t, false, 1), request), text)
		require.Equal(t, expected.readOnly, checkRequest(t, newCaller(t, true), request), text)
	}
}

func TestReadsAreLimitedToTheScope(t *testing.T) {
	for _, request := range []rpc.Message{
		&namespacepb.ReadDirectoryRequest{Directory: 20},
		&namespacepb.ListNameSpansRequest{Directory: 20}, &namespacepb.ReadExtentsRequest{Inode: 21},
		&namespacepb.ReadChangesRequest{Directory: 20},
		&namespacepb.GetXattrRequest{Inode: 21}, &namespacepb.ListXattrsRequest{Inode: 21},
		&namespacepb.ListVersionsRequest{Inode: 21}, &namespacepb.GetPastInodeRequest{Inode: 21},
		&snapshotpb.ListSeriesRequest{OnlyDirectory: 20, OnlyExistence: true},
	} {
		require.Equal(t, syscall.EACCES, checkRequest(t, newCaller(t, true, 1), request), "%T", request)
		require.Zero(t, checkRequest(t, newCaller(t, true, 1, 2), request), "%T", request)
	}
}

func TestUnlistedRequestsAndOtherSessionsAreRefused(t *testing.T) {
	for _, request := range []rpc.Message{
		&namespacepb.ScanInodesRequest{}, &controlpb.CloseSessionRequest{SessionId: 2},
		&controlpb.RenewSessionRequest{SessionId: 2},
		&snapshotpb.ListSeriesRequest{OnlyDirectory: 20}, &snapshotpb.ListSeriesRequest{OnlyExistence: true},
		&namespacepb.MutateRequest{
			Id: &namespacepb.MutationID{Session: 2}, Operation: &namespacepb.MutateRequest_Cancel{},
		},
	} {
		require.Equal(t, syscall.EACCES, checkRequest(t, newCaller(t, true), request), "%T", request)
	}
}

func TestResponsesHaveNoHashesOfOtherProjects(t *testing.T) {
	newFile := func(project uint64) *namespacepb.InodeState {
		version := &namespacepb.Version{Extents: []*namespacepb.Extent{{Hash: []byte("hash")}}}
		return &namespacepb.InodeState{Attributes: &namespacepb.Attributes{Project: project}, Version: version}
	}
	guard, caller := newTestGuard(), newCaller(t, false, 1)
	response := &namespacepb.GetInodesResponse{States: []*namespacepb.InodeState{newFile(1), newFile(2)}}
	filtered, err := guard.FilterResponse(t.Context(), caller, response)
	require.NoError(t, err)
	require.Len(t, filtered.(*namespacepb.GetInodesResponse).States[0].Version.Extents, 1)
	require.Empty(t, filtered.(*namespacepb.GetInodesResponse).States[1].Version.Extents)
	require.Len(t, response.States[1].Version.Extents, 1, "the handler's response must not be modified")

	for _, response := range []rpc.Message{
		&namespacepb.LookupResponse{State: newFile(2)}, &namespacepb.GetInodeResponse{State: newFile(2)},
		&namespacepb.MutateResponse{State: newFile(2), Existed: true},
	} {
		_, err := guard.FilterResponse(t.Context(), caller, response)
		require.ErrorIs(t, err, syscall.EACCES)
	}
}

func TestProjectScopeGetsNoAttributesOfOtherFiles(t *testing.T) {
	file := &namespacepb.InodeState{
		Attributes: &namespacepb.Attributes{Inode: 20, Mode: syscall.S_IFREG | 0o640, Uid: 7, Size: 9, MtimeNs: 11},
		Version:    &namespacepb.Version{},
	}
	filtered, err := newTestGuard().FilterResponse(t.Context(), newCaller(t, false, 1), file)
	require.NoError(t, err)
	expected := &namespacepb.Attributes{Inode: 20, Mode: syscall.S_IFREG}
	require.True(t, expected.EqualVT(filtered.(*namespacepb.InodeState).Attributes), "%v", filtered)
}

func TestProjectScopeGetsNoLeaseOnDirectoryContents(t *testing.T) {
	caller := newCaller(t, false, 1)
	request := &namespacepb.LookupRequest{Directory: 20, Lease: &namespacepb.LeaseRequest{MaxContentsEntries: 100}}
	require.Zero(t, checkRequest(t, caller, request))
	require.Zero(t, request.Lease.MaxContentsEntries)

	grants := []*namespacepb.LeaseGrant{
		{Entry: &namespacepb.Entry{Inode: 10}},
		{Names: []*namespacepb.LeasedName{{Name: []byte("sample")}}},
		{State: &namespacepb.InodeState{Version: &namespacepb.Version{}}},
	}
	response := &namespacepb.LookupResponse{Lease: &namespacepb.LeaseUpdate{Grants: grants}}
	filtered, err := newTestGuard().FilterResponse(t.Context(), caller, response)
	require.NoError(t, err)
	require.Equal(t, grants[:1], filtered.(*namespacepb.LookupResponse).Lease.Grants)

	// The response of Extend is the update itself, and has grants if the request has a used_key.
	filtered, err = newTestGuard().FilterResponse(t.Context(), caller, &namespacepb.LeaseUpdate{Grants: grants})
	require.NoError(t, err)
	require.Len(t, filtered.(*namespacepb.LeaseUpdate).Grants, 1)
}

// These calls pass for directories outside the scope. A new field that lists a directory or carries
// file contents needs a rule in the guard before its count is updated here.
func TestCallsThatPassOutsideTheScopeHaveNoUnreviewedFields(t *testing.T) {
	for message, expectedCount := range map[proto.Message]int{
		&namespacepb.LookupResponse{}: 4, &namespacepb.GetInodeResponse{}: 3, &namespacepb.GetInodesResponse{}: 1,
	} {
		require.Equal(t, expectedCount, message.ProtoReflect().Descriptor().Fields().Len(), "%T", message)
	}
}

func TestServerRefusesScopedCallersUntilItHasAGuard(t *testing.T) {
	network, caller := rpctest.NewNetwork(t), newCaller(t, true, 7, 100)
	server, address := network.NewEndpoint(pki.RoleStorage)
	storagepb.HandleProbes(server.Server)
	client := network.NewIdleEndpoint(caller)
	require.Equal(t, caller, client.Identity.Principal)
	_, err := storagepb.Probe.Call(t.Context(), client.Pool, address, &storagepb.ProbeRequest{})
	fserrtest.RequireKind(t, err, fserr.Denied)

	server.Server.SetScopeGuard(BlockGuard{})
	_, err = storagepb.Probe.Call(t.Context(), client.Pool, address, &storagepb.ProbeRequest{})
	require.NoError(t, err)
	require.ErrorIs(t, BlockGuard{}.CheckRequest(t.Context(), caller, &storagepb.PutRequest{}), syscall.EROFS)
}

func TestProjectScopeGetsNoManifest(t *testing.T) {
	request := &namespacepb.GetSealManifestRequest{Inode: 10}
	require.Equal(t, syscall.EACCES, checkRequest(t, newCaller(t, false, 1), request))
	require.Zero(t, checkRequest(t, newCaller(t, true), request))
}
