package posix

import (
	"fmt"
	"os"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestOpenListingsShareTheirMemory(t *testing.T) {
	const nameCount, handleCount, pointerBytes = 8000, 700, 8
	f, ctx := startRestartFixture(t, nil), t.Context()
	files := f.Connect(t)
	clusterPath := path.Join("/", path.Base(f.a), "large")
	require.NoError(t, files.Mkdir(ctx, clusterPath, 0o755))
	var creations errgroup.Group
	creations.SetLimit(64)
	var names []string
	for index := range nameCount {
		name := fmt.Sprintf("%05d", index)
		names = append(names, name)
		creations.Go(func() error { return files.Symlink(ctx, "target", clusterPath+"/"+name) })
	}
	require.NoError(t, creations.Wait())
	startListing := func() *os.File {
		directory := openFile(t, f.a+"/large", os.O_RDONLY)
		first, err := directory.Readdirnames(1)
		require.NoError(t, err)
		require.Equal(t, names[:1], first)
		return directory
	}
	for _, kind := range []string{"unchanged", "changing", "sealed"} {
		if kind == "sealed" {
			_, err := files.Seal(ctx, clusterPath)
			require.NoError(t, err)
		}
		startListing()
		startListing() // The second listing makes the mount's copy.
		initialBytes := f.readLiveHeapBytes(t, 0)
		directories, expected := make([]*os.File, handleCount), make([][]string, handleCount)
		for index := range directories {
			if kind == "changing" {
				names = append(names, fmt.Sprintf("%05d", len(names)))
				require.NoError(t, files.Symlink(ctx, "target", clusterPath+"/"+names[len(names)-1]))
			}
			directories[index], expected[index] = startListing(), names[1:]
			if kind == "sealed" && index == handleCount/10 {
				break // Each of these reads the whole manifest.
			}
		}
		addedBytes := f.readLiveHeapBytes(t, 0) - initialBytes
		t.Logf("the listings of the %s directory take %d bytes", kind, addedBytes)
		assert.Less(t, addedBytes, nameCount*handleCount*pointerBytes*3/4, kind)
		for index, directory := range slices.DeleteFunc(directories, func(file *os.File) bool { return file == nil }) {
			if index%50 == 0 {
				remaining, err := directory.Readdirnames(0)
				require.NoError(t, err)
				require.Equal(t, expected[index], remaining)
			}
			require.NoError(t, directory.Close())
		}
	}
}
