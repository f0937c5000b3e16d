package gateway

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hirochachacha/go-smb2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	markerName, statusName = "CopyComplete.txt", "RunStatus.xml"
	// requestBytes is not a multiple of the page size.
	requestBytes, dataFileBytes = 200_000, 2_500_000
	pipelineDepth               = 8
)

var instrumentTime = time.Date(2024, time.March, 1, 12, 0, 0, 0, time.UTC)

func generateContent(seed byte, length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content) // It never fails.
	return content
}

// writeOutOfOrder sends content in shuffled, pipelined requests that alternate between handles.
func writeOutOfOrder(content []byte, handles ...*smb2.File) error {
	var requests errgroup.Group
	requests.SetLimit(pipelineDepth)
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm((len(content) + requestBytes - 1) / requestBytes) {
		requests.Go(func() error {
			start, end := index*requestBytes, min((index+1)*requestBytes, len(content))
			_, err := handles[index%len(handles)].WriteAt(content[start:end], int64(start))
			return err
		})
	}
	return requests.Wait()
}

// sendRun writes a run directory as an instrument does, and verifies it below readerPath both
// directly after the marker, while the data files are still open, and after their close.
func sendRun(t *testing.T, server *sambaServer, runName, readerPath string) {
	share, secondShare := server.connectShare(t), server.connectShare(t)
	require.NoError(t, share.MkdirAll(runName, 0o755))
	expectedFiles := make(map[string][]byte)
	var openHandles []*smb2.File
	for cycle := range 3 {
		name, content := fmt.Sprintf("L001_%d.cbcl", cycle), generateContent(byte(cycle), dataFileBytes)
		handle, err := share.Create(runName + `\` + name)
		require.NoError(t, err)
		handles := []*smb2.File{handle}
		// Cycle 0 grows by its writes, cycle 1 has two connections, and cycle 2 preallocates too much.
		require.NoError(t, handle.Truncate(int64(cycle*dataFileBytes)))
		if cycle == 1 {
			secondHandle, err := secondShare.OpenFile(runName+`\`+name, os.O_WRONLY, 0o644)
			require.NoError(t, err)
			handles = append(handles, secondHandle)
		}
		require.NoError(t, writeOutOfOrder(content, handles...))
		require.NoError(t, handle.Truncate(dataFileBytes))
		openHandles, expectedFiles[name] = append(openHandles, handles...), content

		// Each rewrite of the status file is shorter, and the readers of the earlier ones stay open.
		expectedFiles[statusName] = generateContent(byte(cycle), 1000-cycle)
		require.NoError(t, share.WriteFile(runName+`\`+statusName, expectedFiles[statusName], 0o644))
		localReader, err := os.Open(filepath.Join(server.sharePath, runName, statusName))
		require.NoError(t, err)
		t.Cleanup(func() { localReader.Close() })
	}
	for name := range expectedFiles {
		require.NoError(t, share.Chtimes(runName+`\`+name, instrumentTime, instrumentTime))
	}
	runPath := filepath.Join(readerPath, runName)
	require.NoFileExists(t, filepath.Join(runPath, markerName))
	require.NoError(t, share.WriteFile(runName+`\`+markerName, nil, 0o644))
	require.FileExists(t, filepath.Join(runPath, markerName))
	requireContents(t, runPath, expectedFiles)
	for name := range expectedFiles {
		info, err := os.Stat(filepath.Join(runPath, name))
		require.NoError(t, err)
		require.Equal(t, instrumentTime, info.ModTime().UTC(), "mtime of %s", name)
		require.Equal(t, os.FileMode(0o764), info.Mode(), "mode of %s", name)
	}
	for _, handle := range openHandles {
		require.NoError(t, handle.Close())
	}
	requireContents(t, runPath, expectedFiles)
}

func requireContents(t testing.TB, directory string, expectedFiles map[string][]byte) {
	t.Helper()
	for name, expected := range expectedFiles {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual),
			"the content of %s differs: expected %d bytes, read %d", name, len(expected), len(actual))
	}
}

func TestRunDirectoryIsCompleteAtItsMarker(t *testing.T) {
	t.Parallel()
	cluster, gatewayPath, readerPath := startCluster(t)
	server := startSamba(t, gatewayPath, getPackagedSettings(t))
	t.Run("NoFault", func(t *testing.T) { sendRun(t, server, "NoFault", readerPath) })

	for runName, injectFault := range map[string]func(*testing.T){
		"MountKilled": func(t *testing.T) {
			require.NoError(t, cluster.KillNodes(cluster.ListNodes(localcluster.RoleMount)[:1]))
			cluster.StartStoppedNodes()
		},
		"SambaKilled": func(t *testing.T) {
			server.killProcesses(t)
			server.startProcess(t)
		},
	} {
		t.Run(runName, func(t *testing.T) {
			const name = "L001_1.cbcl"
			share, acknowledged := server.connectShare(t), generateContent(1, dataFileBytes/2)
			require.NoError(t, share.Mkdir(runName, 0o755))
			handle, err := share.Create(runName + `\` + name)
			require.NoError(t, err)
			require.NoError(t, writeOutOfOrder(acknowledged, handle))

			injectFault(t)
			requireContents(t, filepath.Join(readerPath, runName), map[string][]byte{name: acknowledged})
			_, err = handle.WriteAt([]byte("ACGT"), int64(len(acknowledged)))
			require.Error(t, err, "a write to a handle from before the fault must fail, so that the client sends again")
			sendRun(t, server, runName, readerPath)
		})
	}
}
