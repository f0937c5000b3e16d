package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEarlyAbsenceDoesNotDropNewerDirectory(t *testing.T) {
	fs := new(fileSystem)
	at := dentryKey{fs.addNode(new(inode)), "job"}
	require.True(t, fs.keepsDirectory(at, nameRead{}))
	fs.selectDirectoryNode(&inode{number: 2}, at)
	require.False(t, fs.keepsDirectory(at, nameRead{}))
}

func TestGuessDentryKeys(t *testing.T) {
	fs := new(fileSystem)
	addDirectory := func(parent *kernelNode, name string) *kernelNode {
		return fs.selectDirectoryNode(new(inode), dentryKey{parent, name})
	}
	root := fs.addNode(new(inode))
	job, results := addDirectory(addDirectory(root, "work"), "job"), addDirectory(root, "results")
	for _, test := range []struct {
		paths    []string
		expected []dentryKey
	}{
		{[]string{"/mnt/work/job/a", "/mnt/results/b"}, []dentryKey{{job, "a"}, {results, "b"}}},
		{[]string{"/mnt/results/a", "/mnt/results/b"}, []dentryKey{{results, "a"}, {results, "b"}}},
		{[]string{"/mnt/results/a", "/mnt/b"}, []dentryKey{{results, "a"}, {root, "b"}}},
		{[]string{"/mnt/unknown/a", "/mnt/results/b"}, []dentryKey{{results, "b"}}},
		{[]string{"/outside/a", "/mnt/results/b"}, []dentryKey{{results, "b"}}},
		{[]string{"/mnt/results/deeper/a", "/mnt/work/b"}, nil},
		{nil, nil},
	} {
		require.Equal(t, test.expected, fs.guessDentryKeys(results, test.paths), "%q", test.paths)
	}
}
