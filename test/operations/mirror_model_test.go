package operations

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
)

const modelRetainedCount = 2

type modelDirectory struct {
	// path is the present one, or that of the deletion.
	path, snapshotPath, newestSnapshot string
	isDeleted, isRenamed               bool
}

// mirrorModel checks the rules of docs/administrator/mirrors.md. Snapshot names sort by time.
type mirrorModel struct {
	mirrorFixture
	target      mirror.Target
	present     map[string]*modelDirectory
	directories map[string]*modelDirectory // The key is the name of a snapshot.
	// restored has the snapshot that a restore of each path must select, if the manual determines it.
	restored map[string]string
	mirrored []string
}

func (m *mirrorModel) addSnapshot(path string) {
	if m.present[path] == nil {
		require.NoError(m.t, m.files.MkdirAll(m.t.Context(), path, 0o755))
		m.present[path] = &modelDirectory{path: path}
	}
	directory, name := m.present[path], fmt.Sprintf("s%03d", len(m.directories))
	m.RequireCommand("snapshot", "create", path, name)
	directory.snapshotPath, directory.newestSnapshot, m.directories[name] = path, name, directory
}

func (m *mirrorModel) renameDirectory(path, newPath string) {
	if directory := m.present[path]; directory != nil && path != newPath {
		m.removeDirectory(newPath)
		require.NoError(m.t, m.files.Rename(m.t.Context(), path, newPath))
		delete(m.present, path)
		m.present[newPath], directory.path, directory.isRenamed = directory, newPath, true
	}
}

func (m *mirrorModel) removeDirectory(path string) {
	if directory := m.present[path]; directory != nil {
		require.NoError(m.t, m.files.RemoveAll(m.t.Context(), path))
		delete(m.present, path)
		directory.isDeleted = true
	}
}

// listPushedDirectories returns the directory at path, and the deleted ones whose last snapshot was there.
func (m *mirrorModel) listPushedDirectories(path string) []*modelDirectory {
	return slices.DeleteFunc(slices.Collect(maps.Values(m.directories)), func(directory *modelDirectory) bool {
		return directory != m.present[path] && (!directory.isDeleted || directory.snapshotPath != path)
	})
}

func (m *mirrorModel) pushPath(path string) {
	pushed, before := m.listPushedDirectories(path), m.mirrored
	if len(pushed) == 0 {
		return
	}
	m.requireMirror("push", path, "TARGET", "--keep", fmt.Sprint(modelRetainedCount))
	if m.target == nil {
		m.target = m.openTarget()
	}
	m.mirrored = m.listMirroredNames()
	m.checkRetention(path, before)

	maps.DeleteFunc(m.restored, func(otherPath, name string) bool {
		if directory := m.directories[name]; otherPath != path {
			return directory.path == path && slices.Contains(pushed, directory)
		}
		// Without a directory at path, the newest snapshot of any deleted one counts.
		return slices.ContainsFunc(pushed, func(other *modelDirectory) bool { return other.newestSnapshot > name })
	})
	if directory := m.present[path]; directory != nil {
		m.restored[path] = directory.newestSnapshot
	}
	for restoredPath, expected := range m.restored {
		root, err := mirror.FindNewestRoot(m.t.Context(), m.target, mirror.Selector{Path: restoredPath})
		require.NoError(m.t, err, restoredPath)
		require.Equal(m.t, expected, root.Snapshot.Name, restoredPath)
	}
}

func (m *mirrorModel) checkRetention(path string, before []string) {
	countNewer := func(name string) (count int) {
		for _, other := range m.mirrored {
			if other > name && m.directories[other].path == path {
				count++
			}
		}
		return count
	}
	for _, name := range before {
		if !slices.Contains(m.mirrored, name) {
			require.Equal(m.t, path, m.directories[name].path, "--keep has expired %s", name)
			require.GreaterOrEqual(m.t, countNewer(name), modelRetainedCount, "--keep has expired %s", name)
		}
	}
	expirable := slices.DeleteFunc(slices.Clone(m.mirrored), func(name string) bool {
		directory := m.directories[name]
		return directory.path != path || directory.isDeleted && directory.isRenamed ||
			!directory.isDeleted && name == directory.newestSnapshot
	})
	require.LessOrEqual(m.t, len(expirable), modelRetainedCount, "%v", expirable)
}

func TestMirrorKeepsItsPromisesUnderRandomRenames(t *testing.T) {
	f := startMirrorFixture(t)
	for seed := range uint64(4) {
		f.options.Location += "-next"
		m := mirrorModel{
			mirrorFixture: f, present: map[string]*modelDirectory{}, directories: map[string]*modelDirectory{},
			restored: map[string]string{},
		}
		random := rand.New(rand.NewPCG(seed, 0))
		selectPath := func() string { return fmt.Sprintf("/%d/%d", seed, random.IntN(3)) }
		for range 50 {
			path, otherPath, operation := selectPath(), selectPath(), random.IntN(8)
			t.Logf("operation %d on %s and %s", operation, path, otherPath)
			switch operation {
			case 0:
				m.addSnapshot(path)
			case 1, 2:
				m.addSnapshot(path)
				m.pushPath(path)
			case 3:
				m.renameDirectory(path, otherPath)
			case 4:
				m.renameDirectory(path, otherPath)
				m.removeDirectory(otherPath)
			case 5:
				m.removeDirectory(path)
			default:
				m.pushPath(path)
			}
		}
	}
}
