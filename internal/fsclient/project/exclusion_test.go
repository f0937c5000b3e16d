package project_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/project"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// startProjectChange returns the path of a tree with two links of one file in its directory
// inner, and a change that has walked the tree. The file is still in an enclosing project.
func startProjectChange(t *testing.T) (*client.Client, string, *project.TestChange) {
	ctx, enclosing := t.Context(), fmt.Sprint("/project-change-", time.Now().UnixNano())
	connected, err := client.Connect(ctx, client.Options{})
	require.NoError(t, err)
	admin, path := connected.WithUser(client.User{}), enclosing+"/tree"
	require.NoError(t, errors.Join(
		admin.MkdirAll(ctx, path+"/inner", 0o755),
		admin.SetQuota(
			ctx, enclosing, client.QuotaAmount{Bytes: 1 << 30},
		),
		admin.WriteFile(ctx, path+"/inner/a", nil, 0o644),
		admin.Link(ctx, path+"/inner/a", path+"/inner/b"),
	))
	core := clientcore.Get(connected)
	tree := (&treeclient.Client{Core: core, Meta: core.Meta, Parallelism: 4}).AsRoot()
	tree.Root.Inode = ids.RootInode
	root, err := project.ResolveProjectRoot(ctx, tree, path)
	require.NoError(t, err)
	change := project.NewTestChange(tree, root.State.GetInode())
	t.Cleanup(func() {
		ctx := context.WithoutCancel(ctx)
		require.NoError(t, errors.Join(
			change.Finish(ctx), admin.RemoveAll(ctx, enclosing), connected.Close()))
	})
	root.State, err = change.AcquireTree(ctx)
	require.NoError(t, errors.Join(
		err, change.WalkTree(ctx, root)))
	return admin, path, change
}

func TestSuspendedChangeTakesNoSharedFileOfALaterProject(t *testing.T) {
	admin, path, change := startProjectChange(t)
	ctx := t.Context()
	require.Equal(t, 1, change.CountSharedFiles())
	require.NoError(t, change.LookUpSharedFiles(ctx))
	// This admits the next change as abandonedChangeTimeout does, after the last checkExclusion.
	require.NoError(t, change.Finish(ctx))
	require.NoError(t, admin.SetQuota(ctx, path+"/inner", client.QuotaAmount{Bytes: 1 << 30}))
	require.NoError(t, change.AssignSharedFiles(ctx))

	inner, innerErr := change.GetClient().ResolveCurrentState(ctx, path+"/inner", treeclient.FollowLink)
	file, err := change.GetClient().ResolveCurrentState(ctx, path+"/inner/a", treeclient.FollowLink)
	require.NoError(t, errors.Join(innerErr, err))
	require.Equal(t, inner.Attributes.Inode, file.Attributes.Project)
}

// Only phaseWalking allows renames between the two parts of a tree that a walk has left.
func TestRepeatedChangeKeepsThePhaseOfAnInterruptedWalk(t *testing.T) {
	_, _, interrupted := startProjectChange(t)
	repeated := project.NewTestChange(interrupted.GetClient(), interrupted.GetRoot())
	_, err := repeated.AcquireTree(t.Context())
	require.NoError(t, err)
	changes, err := interrupted.ListChanges(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(changes, func(stored *namespacepb.ProjectChange) bool {
		return stored.Root == uint64(interrupted.GetRoot()) && stored.Phase == namespacepb.ProjectChange_PHASE_WALKING
	}), "%v", changes)
}

func TestChangeReportsItsWait(t *testing.T) {
	_, path, running := startProjectChange(t)
	var output strings.Builder
	waiter, err := client.Connect(t.Context(), client.Options{Logger: slog.New(slog.NewTextHandler(&output, nil))})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*project.ChangeWaitWarningDelay)
	defer cancel()
	require.Error(t, waiter.WithUser(client.User{}).SetQuota(ctx, path+"/inner", client.QuotaAmount{Files: 10}))
	require.NoError(t, waiter.Close())
	require.Equal(t, 1, strings.Count(output.String(), fmt.Sprint("directory_inode=", uint64(running.GetRoot()))))
}

// The end of a second change would delete the recorded moves that the first still needs.
func TestChangeWaitsForARunningChangeOfTheSameRoot(t *testing.T) {
	admin, path, running := startProjectChange(t)
	unlock, err := running.LockChanges(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, admin.SetQuota(ctx, path, client.QuotaAmount{Files: 10}))
	changes, err := running.ListChanges(t.Context())
	require.NoError(t, err)
	require.Len(t, changes, 1)

	unlock()
	require.NoError(t, admin.SetQuota(t.Context(), path, client.QuotaAmount{Files: 10}))
}
