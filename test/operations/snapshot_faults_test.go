package operations

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// relayWriter saves a file in each step, and then moves a counter to the directory of the next step.
// A consistent state has one counter N, the files N-2 and N-1, and no file outside N-3 to N.
type relayWriter struct {
	files     *client.Client
	name      string
	doneCount atomic.Int64
}

func (w *relayWriter) getPath(kind string, step int) string {
	return fmt.Sprintf("/d/%d/%s.%s.%d", (step+len(kind))%directoryCount, w.name, kind, step)
}

func (w *relayWriter) runStep(step int) error {
	ctx, path := context.Background(), w.getPath("file", step)
	err := w.files.WriteFile(ctx, path, generateContents(path), 0o644)
	if err == nil {
		err = w.files.Rename(ctx, w.getPath("counter", step), w.getPath("counter", step+1))
	}
	if w.doneCount.Add(1); err == nil && step >= 2 {
		err = w.files.RemoveAll(ctx, w.getPath("file", step-2))
	}
	return err
}

// requireInstant checks the copy of /d at root, which must have a counter of at least minCounter.
func (w *relayWriter) requireInstant(t *testing.T, files *client.Client, root string, minCounter int) {
	steps := make(map[string][]int)
	for index := range directoryCount {
		entries, err := files.ReadDir(t.Context(), fmt.Sprint(root, "/", index))
		require.NoError(t, err)
		for _, entry := range entries {
			if parts := strings.Split(entry.Name(), "."); parts[0] == w.name {
				step, err := strconv.Atoi(parts[2])
				require.NoError(t, err)
				steps[parts[1]] = append(steps[parts[1]], step)
			}
		}
	}
	require.Len(t, steps["counter"], 1)
	counter := steps["counter"][0]
	require.GreaterOrEqual(t, counter, minCounter)
	require.Subset(t, []int{counter - 3, counter - 2, counter - 1, counter}, steps["file"])
	for step := max(counter-2, 0); step < counter; step++ {
		path := w.getPath("file", step)
		contents, err := files.ReadFile(t.Context(), root+strings.TrimPrefix(path, "/d"))
		require.NoError(t, err)
		require.True(t, bytes.Equal(generateContents(path), contents), "contents of %s in %s", path, root)
	}
}

func TestSnapshotsAreInstantsDuringKillsAndGarbageCollection(t *testing.T) {
	f := startFixture(t, 4)
	files := f.Connect(t)
	writeFiles(t, files, "/d", 0)
	for index := range directoryCount {
		writeFiles(t, files, fmt.Sprint("/d/", index), 0)
	}
	var writers []*relayWriter
	var stops []func() int
	for index := range 4 {
		writer := &relayWriter{files: f.Connect(t), name: fmt.Sprint("w", index)}
		require.NoError(t, files.WriteFile(t.Context(), writer.getPath("counter", 0), nil, 0o644))
		writers, stops = append(writers, writer), append(stops, repeatInBackground(t, writer.runStep))
	}
	var collectionCount atomic.Int64
	stops = append(stops, repeatInBackground(t, func(int) error {
		if f.RunCommand("gc", "run", "--retention", "0s").ExitCode == 0 {
			collectionCount.Add(1)
		}
		return nil
	}))
	var minCounters [][]int
	stopSnapshots := repeatInBackground(t, func(index int) error {
		minCounters = append(minCounters, nil)
		for _, writer := range writers {
			minCounters[index] = append(minCounters[index], int(writer.doneCount.Load()))
		}
		_, err := files.CreateSnapshot(context.Background(), "/d", fmt.Sprint(index), client.SnapshotOptions{})
		if err == nil && index%2 == 1 {
			err = files.DeleteSnapshot(context.Background(), "/d", fmt.Sprint(index-1))
		}
		return err
	})
	for index, node := range f.ListNodes(localcluster.RoleMeta) {
		startCount := collectionCount.Load()
		f.waitUntil("a collection completes", func() bool { return collectionCount.Load() > startCount })
		require.NoError(t, f.KillNodes([]localcluster.Node{node, f.ListNodes(localcluster.RoleStorage)[index]}))
		f.StartStoppedNodes()
	}
	snapshotCount := stopSnapshots()
	for _, stop := range stops {
		stop()
	}
	require.Greater(t, snapshotCount, 2)
	require.NoError(t, files.RemoveAll(t.Context(), "/d"))
	f.collectGarbage("--retention", "0s")
	f.requireHealthy()
	files = f.Connect(t)
	for index := 1; index < snapshotCount; index += 2 {
		root := fmt.Sprint("/restored", index)
		f.RequireCommand("snapshot", "restore", "/d", fmt.Sprint(index), "--to", root)
		for writerIndex, writer := range writers {
			writer.requireInstant(t, files, root, minCounters[index][writerIndex])
		}
	}
}
