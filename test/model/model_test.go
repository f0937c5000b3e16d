// Package model compares a real cluster with an in-memory tree under seeded
// random operations. Several clients take turns, so a stale directory lease
// shows as a wrong result, and garbage collection runs throughout.
//
// To replay one seed, or to run longer:
//
//	go test ./test/model -first-seed 7 -seed-count 1 -operation-count 100000
package model

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "the seed of the first run")
	seedCount      = flag.Uint64("seed-count", 4, "the number of runs, which share one cluster")
	operationCount = flag.Int("operation-count", 1500, "the number of operations in each run")
)

const (
	clientCount = 3
	// fullCheckInterval is the number of operations between comparisons of the whole tree.
	fullCheckInterval = 250
	reportedStepCount = 30
)

func startClusterWithoutRetention(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Configure: func(_ localcluster.Node, file *config.File) {
		file.Meta.GCInterval.Duration = 500 * time.Millisecond
		file.Meta.Retention = &config.Duration{}
	}})
}

func TestRandomOperationsMatchModel(t *testing.T) {
	cluster := startClusterWithoutRetention(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := newRun(t, cluster, seed)
			for index := range *operationCount {
				run.runRandomOperation()
				if index%fullCheckInterval == fullCheckInterval-1 {
					run.checkTree(run.rootPath, run.root)
				}
			}
			for len(run.handles) > 0 {
				run.closeHandle()
			}
			run.checkTree(run.rootPath, run.root)
			t.Logf("%d renames crossed shards", run.crossShardRenameCount)
			require.Positive(t, run.crossShardRenameCount)
		})
	}
}

// modelRun is the state of one seed.
type modelRun struct {
	*testing.T
	ctx    context.Context
	random *rand.Rand
	bytes  *rand.ChaCha8

	clients []*client.Client
	// client performs the current operation.
	client *client.Client

	tree     *tree
	root     *node
	rootPath string
	handles  []*handle
	// nodesByInode proves that inode numbers are unique and never reused.
	nodesByInode map[uint64]*node

	steps                 []string
	crossShardRenameCount int
	mergeCount            int
	// fillMergeCount counts the saves that the shard has merged, comparedMergeCount those that a client has merged
	// with another client's, and conflictCount those that have failed.
	fillMergeCount, comparedMergeCount, conflictCount int
}

func newRun(t *testing.T, cluster *testcluster.Cluster, seed uint64) *modelRun {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	r := &modelRun{
		T:            t,
		ctx:          t.Context(),
		random:       rand.New(rand.NewPCG(seed, 0)),
		bytes:        rand.NewChaCha8(key),
		tree:         &tree{root: newDirectory(0o755)},
		root:         newDirectory(0o755),
		rootPath:     fmt.Sprint("/seed", seed),
		nodesByInode: make(map[uint64]*node),
	}
	for range clientCount {
		r.client = cluster.Connect(t)
		r.clients = append(r.clients, r.client)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("last steps:\n%s", strings.Join(r.steps[max(len(r.steps)-reportedStepCount, 0):], "\n"))
		}
	})
	r.checkResult(r.client.Mkdir(r.ctx, r.rootPath, 0o755), r.tree.addNode(r.rootPath, r.root))
	return r
}

func (r *modelRun) recordStep(format string, arguments ...any) {
	r.steps = append(r.steps, fmt.Sprintf("%5d ", len(r.steps))+fmt.Sprintf(format, arguments...))
}

// checkResult compares an error with the model's, and reports whether both succeeded.
func (r *modelRun) checkResult(err error, expected errnos) bool {
	r.Helper()
	if len(expected) == 0 {
		require.NoError(r, err)
		return true
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	require.Contains(r, expected, errno, "error: %v, expected one of %q", err, expected)
	return false
}

func (r *modelRun) checkInfo(path string, info fs.FileInfo, expected *node) {
	r.Helper()
	attributes := info.Sys().(*client.Attributes)
	require.Equal(r, expected.mode, info.Mode(), "mode of %s", path)
	require.EqualValues(r, len(expected.contents)+len(expected.target), info.Size(), "size of %s", path)
	require.EqualValues(r, expected.getLinkCount(), attributes.LinkCount, "link count of %s", path)
	if expected.inode == 0 {
		require.Nil(r, r.nodesByInode[attributes.Inode], "%s reuses the inode number %d", path, attributes.Inode)
		expected.inode, r.nodesByInode[attributes.Inode] = attributes.Inode, expected
	}
	require.Equal(r, expected.inode, attributes.Inode, "inode number of %s", path)
}

func (r *modelRun) checkEntries(path string, entries []fs.DirEntry, expected *node) {
	r.Helper()
	var names []string
	for _, listed := range entries {
		names = append(names, listed.Name())
	}
	require.Equal(r, expected.listNames(), names, "entries of %s", path)
	for _, listed := range entries {
		info, err := listed.Info()
		require.NoError(r, err)
		r.checkInfo(path+"/"+listed.Name(), info, expected.children[listed.Name()])
	}
}

func (r *modelRun) checkBytes(path string, expected, actual []byte) {
	r.Helper()
	require.Equal(r, len(expected), len(actual), "length read from %s", path)
	if string(expected) == string(actual) {
		return
	}
	for offset := range expected {
		require.Equal(r, expected[offset], actual[offset], "byte %d of the %d read from %s",
			offset, len(expected), path)
	}
}

func (r *modelRun) checkTree(path string, expected *node) {
	switch {
	case expected.isDirectory():
		entries, err := r.client.ReadDir(r.ctx, path)
		require.NoError(r, err)
		r.checkEntries(path, entries, expected)
		for _, name := range expected.listNames() {
			r.checkTree(path+"/"+name, expected.children[name])
		}
	case expected.isSymlink():
		target, err := r.client.Readlink(r.ctx, path)
		require.NoError(r, err)
		require.Equal(r, expected.target, target)
	default:
		contents, err := r.client.ReadFile(r.ctx, path)
		require.NoError(r, err)
		r.checkBytes(path, expected.contents, contents)
	}
}
