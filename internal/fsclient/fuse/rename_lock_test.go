package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEarlyAbsenceDoesNotDropNewerDirectory(t *testing.T) {
	fs := new(fileSystem)
	at := position{fs.addNode(new(inode)), "job"}
	require.True(t, fs.keepsDirectory(at, nameRead{}))
	fs.selectDirectoryNode(&inode{number: 2}, at)
	require.False(t, fs.keepsDirectory(at, nameRead{}))
}

func TestGuessPositions(t *testing.T) {
	fs := new(fileSystem)
	addDirectory := func(parent *node, name string) *node {
		return fs.selectDirectoryNode(new(inode), position{parent, name})
	}
	root := fs.addNode(new(inode))
	job, results := addDirectory(addDirectory(root, "work"), "job"), addDirectory(root, "results")
	for _, test := range []struct {
		paths    []string
		expected []position
	}{
		{[]string{"/mnt/work/job/a", "/mnt/results/b"}, []position{{job, "a"}, {results, "b"}}},
		{[]string{"/mnt/results/a", "/mnt/results/b"}, []position{{results, "a"}, {results, "b"}}},
		{[]string{"/mnt/results/a", "/mnt/b"}, []position{{results, "a"}, {root, "b"}}},
		{[]string{"/mnt/unknown/a", "/mnt/results/b"}, []position{{results, "b"}}},
		{[]string{"/outside/a", "/mnt/results/b"}, []position{{results, "b"}}},
		{[]string{"/mnt/results/deeper/a", "/mnt/work/b"}, nil},
		{nil, nil},
	} {
		require.Equal(t, test.expected, fs.guessPositions(results, test.paths), "%q", test.paths)
	}
}
