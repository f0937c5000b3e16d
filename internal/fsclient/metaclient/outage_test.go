package metaclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestCommitIsRepeatedAfterAnExpiryOnlyIfTheFileHasNoNewVersion(t *testing.T) {
	appendAcrossExpiry := func(newestVersion uint64) error {
		client, server := newScriptedClient(t)
		state := newFileState(2, 1)
		state.Version = &namespacepb.Version{Number: newestVersion}
		scriptReplies(server, namespacepb.GetInode, &namespacepb.GetInodeResponse{State: state})
		scriptReplies(server, namespacepb.Mutate, errTransport, errSessionExpired, &namespacepb.MutateResponse{})
		_, err := client.Mutate(t.Context(), &namespacepb.MutateRequest{Operation: &namespacepb.MutateRequest_Commit{
			Commit: &namespacepb.Commit{Inode: 2, Mode: namespacepb.CommitMode_COMMIT_MODE_APPEND, BaseVersion: 5},
		}})
		return err
	}
	require.NoError(t, appendAcrossExpiry(5))
	fserrtest.RequireKind(t, appendAcrossExpiry(6), fserr.Unavailable)
}

func TestCallsDoNotWaitForACancellationOnceThePoolIsClosed(t *testing.T) {
	client, _ := newScriptedClient(t)
	client.router.GetPool().Close()
	ctx, cancel := context.WithTimeout(t.Context(), client.router.Timeout()/2)
	defer cancel()
	client.cancelMutation(&AbandonedMutationError{Request: &namespacepb.MutateRequest{
		Operation: &namespacepb.MutateRequest_Commit{Commit: &namespacepb.Commit{Inode: 2}},
	}})
	_, err := client.SetAttributes(ctx, nil, 2, &namespacepb.AttributeChanges{MtimeNow: true})
	fserrtest.RequireKind(t, err, fserr.Unavailable)
	require.NoError(t, ctx.Err())
}
