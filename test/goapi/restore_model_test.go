package goapi

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

// modelNode is an inode of the model. contents is the target of a symbolic link.
type modelNode struct {
	mode     fs.FileMode
	contents string
}

// treeModel applies random operations to the directory "tree" and to a model of it.
type treeModel struct {
	*fixture
	random *rand.Rand
	// nodes is keyed by relative path. Hard links share a node.
	nodes map[string]*modelNode
}

// readTree describes a tree as treeModel.copyNodes does.
func (f *fixture) readTree(name string) map[string]modelNode {
	view, err := fs.Sub(f.FS(f.Context()), f.getPath(name)[1:])
	require.NoError(f, err)
	nodes := make(map[string]modelNode)
	require.NoError(f, fs.WalkDir(view, ".", func(relative string, _ fs.DirEntry, err error) error {
		require.NoError(f, err)
		node := modelNode{mode: f.statPath(path.Join(name, relative)).Mode()}
		if node.mode.IsRegular() {
			var contents []byte
			contents, err = fs.ReadFile(view, relative)
			node.contents = string(contents)
		} else if !node.mode.IsDir() {
			node.contents, err = fs.ReadLink(view, relative)
		}
		nodes[relative] = node
		return err
	}))
	return nodes
}

func (m *treeModel) copyNodes() map[string]modelNode {
	nodes := make(map[string]modelNode)
	for name, node := range m.nodes {
		nodes[name] = *node
	}
	return nodes
}

// moveNodes renames a subtree of the model, or removes it if destination is empty.
func (m *treeModel) moveNodes(source, destination string) {
	for name, node := range maps.Clone(m.nodes) {
		if name == source || strings.HasPrefix(name, source+"/") {
			if delete(m.nodes, name); destination != "" {
				m.nodes[destination+name[len(source):]] = node
			}
		}
	}
}

func (m *treeModel) applyRandomOperation() error {
	ctx, names := m.Context(), slices.Sorted(maps.Keys(m.nodes))
	sourceName := names[m.random.IntN(len(names))]
	directories := slices.DeleteFunc(names, func(name string) bool { return !m.nodes[name].mode.IsDir() })
	targetName := path.Join(directories[m.random.IntN(len(directories))], fmt.Sprint(m.random.IntN(4)))
	source, target := m.nodes[sourceName], m.nodes[targetName]
	sourcePath, targetPath := m.getPath("tree/"+sourceName), m.getPath("tree/"+targetName)
	text := fmt.Sprint(m.random.Uint32() >> m.random.IntN(32))
	canReplace := target == nil || target != source && !target.mode.IsDir() && !source.mode.IsDir()
	switch choice := m.random.IntN(14); {
	case choice < 2 && target == nil:
		m.nodes[targetName] = &modelNode{0o644, text[:choice*len(text)]}
		return m.WriteFile(ctx, targetPath, []byte(m.nodes[targetName].contents), 0o644)
	case choice == 2 && target == nil:
		m.nodes[targetName] = &modelNode{mode: fs.ModeDir | 0o755}
		return m.Mkdir(ctx, targetPath, 0o755)
	case choice == 3 && target == nil:
		m.nodes[targetName] = &modelNode{fs.ModeSymlink | 0o777, text}
		return m.Symlink(ctx, text, targetPath)
	case choice == 4 && target == nil && source.mode.IsRegular():
		m.nodes[targetName] = source
		return m.Link(ctx, sourcePath, targetPath)
	case choice == 5 && source.mode.IsRegular():
		source.contents = text
		return m.WriteFile(ctx, sourcePath, []byte(text), 0)
	case choice == 6 && source.mode.IsRegular():
		source.contents = (source.contents + "\x00\x00")[:m.random.IntN(len(source.contents)+3)]
		return m.Truncate(ctx, sourcePath, int64(len(source.contents)))
	case choice == 7 && source.mode.Type() != fs.ModeSymlink:
		source.mode = source.mode.Type() | fs.FileMode(m.random.IntN(0o1000))
		return m.Chmod(ctx, sourcePath, source.mode.Perm())
	case choice == 8 && sourceName != ".":
		m.moveNodes(sourceName, "")
		return m.RemoveAll(ctx, sourcePath)
	case (choice == 9 || choice == 10) && source.mode.IsRegular():
		source.contents += text
		file := m.openFile(m.Client, "tree/"+sourceName, os.O_WRONLY|os.O_APPEND)
		return errors.Join(getError(file.Write([]byte(text))), file.Close())
	case choice > 10 && sourceName != "." && canReplace && !strings.HasPrefix(targetName, sourceName+"/"):
		m.moveNodes(sourceName, targetName)
		return m.Rename(ctx, sourcePath, targetPath)
	default:
		return m.applyRandomOperation()
	}
}

// getClusterTime returns an instant between the previous operation and the next.
func (f *fixture) getClusterTime() time.Time {
	f.writeText("clock", "tick")
	return f.statPath("clock").ModTime()
}

func TestRestoreAtRandomInstantsMatchesModel(t *testing.T) {
	t.Parallel()
	const operationCount, meanCheckInterval = 200, 10
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &treeModel{newFixture(t), rand.New(rand.NewPCG(seed, 0)), map[string]*modelNode{}}
			m.nodes["."] = &modelNode{mode: fs.ModeDir | 0o755}
			require.NoError(t, m.Mkdir(t.Context(), m.getPath("tree"), 0o755))
			snapshots := make(map[int64]map[string]modelNode)
			for range operationCount {
				require.NoError(t, m.applyRandomOperation())
				if m.random.IntN(meanCheckInterval) == 0 {
					snapshots[m.getClusterTime().UnixNano()] = m.copyNodes()
				}
			}
			// The deletion of a tree without files would begin where it lost its last ones.
			isFile := func(node *modelNode) bool { return !node.mode.IsDir() }
			for !slices.ContainsFunc(slices.Collect(maps.Values(m.nodes)), isFile) {
				require.NoError(t, m.applyRandomOperation())
			}
			require.NoError(t, m.connectClient().RemoveAll(t.Context(), m.getPath("tree")))
			require.NoError(t, getError(m.Restore(t.Context(), m.getPath("tree"), client.RestoreOptions{})))
			require.Equal(t, m.copyNodes(), m.readTree("tree"))
			for timeNs, expected := range snapshots {
				name := fmt.Sprint(timeNs)
				options := client.RestoreOptions{At: time.Unix(0, timeNs), Destination: m.getPath(name)}
				require.NoError(t, getError(m.Restore(t.Context(), m.getPath("tree"), options)))
				require.Equal(t, expected, m.readTree(name))
			}
		})
	}
}
