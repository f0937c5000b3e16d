// Package operations tests what an administrator does to a cluster of real
// processes: garbage collection, changes of membership, fsck and backups.
package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const exitUnhealthy = 10

type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

// startFixture starts a cluster with 3 metadata nodes and short failure timeouts.
func startFixture(t *testing.T, storageCount int) fixture {
	t.Parallel()
	return fixture{testcluster.Start(t, testcluster.Options{StorageCount: storageCount, Configure: configureNode}), t}
}

func configureNode(_ localcluster.Node, file *config.File) {
	file.Meta.StorageDownTimeout.Duration = 3 * time.Second
	file.Meta.StorageOutTimeout.Duration = 5 * time.Second
	file.Meta.SessionTimeout.Duration = 5 * time.Second
}

func (f fixture) growCluster(metaCount, storageCount int) {
	added, err := f.Grow(localcluster.Spec{
		Meta: localcluster.Tier{Count: metaCount}, Storage: localcluster.Tier{Count: storageCount},
		Configure: configureNode,
	})
	require.NoError(f.t, err)
	for _, node := range added {
		require.NoError(f.t, f.StartNode(node))
		f.waitUntil(node.Name+" is up", func() bool { return f.listNodes()[node.Name].Up })
	}
}

func (f fixture) getNode(name string) []localcluster.Node {
	for _, node := range f.Nodes {
		if node.Name == name {
			return []localcluster.Node{node}
		}
	}
	require.FailNow(f.t, "unknown node "+name)
	return nil
}

// destroyNodes kills nodes and empties their data directories.
func (f fixture) destroyNodes(nodes []localcluster.Node) {
	require.NoError(f.t, f.KillNodes(nodes))
	for _, node := range nodes {
		require.NoError(f.t, os.RemoveAll(f.GetDataDirectory(node)))
		require.NoError(f.t, os.Mkdir(f.GetDataDirectory(node), 0o700))
	}
}

func (f fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (f fixture) requireHealthy() {
	f.t.Helper()
	f.RequireCommand("status", "--wait", "1m")
	f.RequireCommand("fsck")
}

func decodeOutput[T any](t *testing.T, output string) (result T) {
	require.NoError(t, json.Unmarshal([]byte(output), &result), output)
	return result
}

type nodeRow struct {
	Name, State      string
	Up               bool
	Blocks, Replicas int
}

func (f fixture) listNodes() map[string]nodeRow {
	nodes := make(map[string]nodeRow)
	for _, row := range decodeOutput[[]nodeRow](f.t, f.RequireCommand("node", "list", "--json")) {
		nodes[row.Name] = row
	}
	return nodes
}

// collectGarbage returns the number of block copies that a collection deleted.
func (f fixture) collectGarbage(arguments ...string) int {
	return decodeOutput[map[string]int](f.t,
		f.RequireCommand(append([]string{"gc", "run", "--json"}, arguments...)...))["deleted_copies"]
}

// generateContents returns one block's worth of bytes that depend on path.
func generateContents(path string) []byte {
	var seed [32]byte
	copy(seed[:], path)
	contents := make([]byte, 10_000)
	_, _ = rand.NewChaCha8(seed).Read(contents)
	return contents
}

// writeFiles saves count files in a new directory.
func writeFiles(t *testing.T, files *client.Client, directory string, count int) {
	require.NoError(t, files.Mkdir(t.Context(), directory, 0o755))
	for index := range count {
		path := fmt.Sprintf("%s/%d", directory, index)
		require.NoError(t, files.WriteFile(t.Context(), path, generateContents(path), 0o644))
	}
}

// requireFiles reads the files of writeFiles through a client with a cold cache.
func (f fixture) requireFiles(directory string, count int) {
	f.t.Helper()
	files := f.Connect(f.t)
	for index := range count {
		path := fmt.Sprintf("%s/%d", directory, index)
		contents, err := files.ReadFile(f.t.Context(), path)
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(generateContents(path), contents), "contents of %s", path)
	}
}

// repeatInBackground calls step with 0, 1, 2 and so on. The returned function
// stops that and returns the number of calls.
func repeatInBackground(t *testing.T, step func(index int) error) (stop func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	count := 0
	worker.Go(func() {
		for ; ctx.Err() == nil && assert.NoError(t, step(count)); count++ {
			time.Sleep(2 * time.Millisecond)
		}
	})
	stop = func() int {
		cancel()
		worker.Wait()
		return count
	}
	t.Cleanup(func() { stop() })
	return stop
}

// startWriter is writeFiles until the returned function is called.
func (f fixture) startWriter(directory string) (stop func() int) {
	files := f.Connect(f.t)
	writeFiles(f.t, files, directory, 0)
	return repeatInBackground(f.t, func(index int) error {
		path := fmt.Sprintf("%s/%d", directory, index)
		return files.WriteFile(context.Background(), path, generateContents(path), 0o644)
	})
}
