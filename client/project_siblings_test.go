package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vulcan-fs/vulcan/internal/fsclient/project"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"golang.org/x/sync/errgroup"
)

const movedSubtreeCount = 12

func TestConcurrentSiblingQuotasAssignMovedFiles(t *testing.T) {
	checkProjectsAfterRenames(t, []string{"/a", "/b"}, func() (string, string) {
		name := fmt.Sprint("/d", rand.N(movedSubtreeCount))
		return "/a" + name, "/b" + name
	})
}

// A directory leaves the tree while its subdirectory enters it, or the reverse.
func TestQuotaAssignsFilesBelowNestedMoves(t *testing.T) {
	checkProjectsAfterRenames(t, []string{"/a"}, func() (string, string) {
		name := fmt.Sprint("/d", rand.N(movedSubtreeCount))
		suffixes := [][2]string{{"", ""}, {"/s", "-s"}, {"-s", "/s"}}[rand.N(3)]
		return "/a" + name + suffixes[0], "/b" + name + suffixes[1]
	})
}

// checkProjectsAfterRenames sets quotas on all projectPaths concurrently, while four goroutines
// rename between the paths from choosePaths. Each inode must then be in its directory's project.
func checkProjectsAfterRenames(t *testing.T, projectPaths []string, choosePaths func() (string, string)) {
	ctx, root := t.Context(), fmt.Sprint("/siblings-", time.Now().UnixNano())
	connected, err := Connect(ctx, Options{})
	require.NoError(t, err)
	admin := connected.WithUser(User{})
	defer func() { require.NoError(t, errors.Join(admin.RemoveAll(ctx, root), connected.Close())) }()
	createSubtrees(t, admin, root)
	for round := 0; round < 10 && !t.Failed(); round++ {
		var renamers, changes sync.WaitGroup
		var isFinished atomic.Bool
		for index := range 4 {
			renamers.Go(func() {
				for !isFinished.Load() {
					source, target := choosePaths()
					if index%2 == 1 {
						source, target = target, source
					}
					err := admin.Rename(ctx, root+source, root+target)
					if !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.EXDEV) {
						assert.NoError(t, err)
					}
				}
			})
		}
		for _, path := range projectPaths {
			changes.Go(func() { assert.NoError(t, admin.SetQuota(ctx, root+path, QuotaAmount{Files: 100000})) })
		}
		changes.Wait()
		isFinished.Store(true)
		renamers.Wait()
		for _, path := range []string{"/a", "/b"} {
			assert.Zero(t, countInodesOfOtherProjects(t, admin, root+path), "%s in round %d", path, round)
		}
		for _, path := range projectPaths {
			project, err := admin.tree.ResolveCurrentState(ctx, root+path, treeclient.FollowLink)
			require.NoError(t, err)
			assert.Equal(t, project.Attributes.Inode, project.Attributes.Project, "%s in round %d", path, round)
			require.NoError(t, admin.RemoveQuota(ctx, root+path))
		}
	}
}

func createSubtrees(t *testing.T, admin *Client, root string) {
	require.NoError(t, errors.Join(
		admin.MkdirAll(t.Context(), root+"/a", 0o755), admin.MkdirAll(t.Context(), root+"/b", 0o755)))
	var creators errgroup.Group
	for index := range movedSubtreeCount {
		creators.Go(func() error {
			path := fmt.Sprintf("%s/%c/d%d", root, "ab"[index%2], index)
			err := admin.MkdirAll(t.Context(), path+"/s", 0o755)
			for number := range 20 {
				err = errors.Join(err, admin.WriteFile(t.Context(), fmt.Sprint(path, "/", number), nil, 0o644),
					admin.WriteFile(t.Context(), fmt.Sprint(path, "/s/", number), nil, 0o644))
			}
			return err
		})
	}
	require.NoError(t, creators.Wait())
}

// countInodesOfOtherProjects counts the descendants of path whose project differs from that of path.
func countInodesOfOtherProjects(t *testing.T, admin *Client, path string) int64 {
	root, err := project.ResolveProjectRoot(t.Context(), admin.tree, path)
	require.NoError(t, err)
	walk := admin.tree.NewWalk()
	var inodeCount atomic.Int64
	var visitNode func(context.Context, treeclient.Node) error
	visitNode = func(ctx context.Context, node treeclient.Node) error {
		if node.State.Attributes.Project != root.State.Attributes.Project {
			inodeCount.Add(1)
		}
		return walk.VisitChildren(ctx, node, visitNode)
	}
	require.NoError(t, visitNode(t.Context(), root))
	return inodeCount.Load()
}

func TestConsecutiveChangesDoNotStarveAnother(t *testing.T) {
	admin, root, _ := createListedFile(t)
	ctx, limit := t.Context(), QuotaAmount{Files: 100000}
	createSubtrees(t, admin, root)
	var changeCount atomic.Int64
	var isFinished atomic.Bool
	var changes errgroup.Group
	changes.Go(func() (err error) {
		for ; err == nil && !isFinished.Load(); changeCount.Add(2) {
			err = errors.Join(admin.SetQuota(ctx, root+"/a", limit), admin.RemoveQuota(ctx, root+"/a"))
		}
		return err
	})
	defer func() {
		isFinished.Store(true)
		require.NoError(t, changes.Wait())
	}()
	for range 12 {
		time.Sleep(project.MaxChangePollInterval)
		startTime, startCount := time.Now(), changeCount.Load()
		require.NoError(t, admin.SetQuota(ctx, root+"/b", limit))
		// The duration alone is high on a loaded machine, and the count alone on a fast one.
		duration, count := time.Since(startTime), changeCount.Load()-startCount
		require.False(t, duration > 8*time.Second && count > 20, "waited %s, for %d changes", duration, count)
	}
}
