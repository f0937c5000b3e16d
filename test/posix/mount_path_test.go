package posix

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The kernel needs a GETATTR to resolve this path, so the mount must not use it before it serves.
func TestMountStartsThroughALinkThatEndsInADot(t *testing.T) {
	f := startRestartFixture(t, func(_ localcluster.Node, file *config.File) { file.Mount.KernelPermissions = true })
	node, link := f.getMountNode(0), t.TempDir()+"/link"
	file, err := config.Load(f.GetConfigPath(node))
	require.NoError(t, errors.Join(err, f.Down([]localcluster.Node{node}), os.Symlink(f.Mounts[0]+"/.", link)))
	file.Mount.Path = link
	require.NoError(t, file.Save(f.GetConfigPath(node)))
	saveFile(t, f.b+"/file", "saved")
	require.NoError(t, errors.Join(os.Truncate(f.GetLogPath(node), 0), f.StartNode(node)))
	waitUntil(t, "the mount serves", func() bool {
		return strings.Contains(loadFile(t, f.GetLogPath(node)), `"mounted"`)
	})
	require.Equal(t, "saved", loadFile(t, f.a+"/file"))

	require.NoError(t, f.KillNodes([]localcluster.Node{node}))
	require.NoError(t, errors.Join(os.Truncate(f.GetLogPath(node), 0), f.StartNode(node)))
	isMounted := false
	waitUntil(t, "the successor serves or fails", func() bool {
		log := loadFile(t, f.GetLogPath(node))
		isMounted = strings.Contains(log, `"mounted"`)
		return isMounted || strings.Contains(log, "not connected")
	})
	require.True(t, isMounted)
	require.Equal(t, "saved", loadFile(t, f.a+"/file"))
}

func TestMoveOntoItselfFromARootSquashMountIsRefused(t *testing.T) {
	f := startRestartFixture(t, func(node localcluster.Node, file *config.File) {
		file.Mount.RootSquash = node.Name == "mount1"
	})
	require.Equal(t, "saved\n", runInMountNamespace(t, t.TempDir(), `
		mount -t tmpfs tmpfs .; cd "$PWD"; mkdir a b; mount --bind "$1" a; mount --bind "$2" b
		mkdir -m 750 a/home; echo saved > a/home/file; chown -R 1000:1000 a/home
		setpriv --reuid 1000 --regid 1000 --clear-groups mv b/home/file a/home 2>&1 | grep -q busy
		cat a/home/file`, f.a, f.b))
}

func testMoveOntoItselfFromANestedMountOrInAContainer(t *testing.T, f fixture) {
	require.Equal(t, "saved\n", runInMountNamespace(t, t.TempDir(), `
		mount -t tmpfs tmpfs .; cd "$PWD"; mkdir b "$1/nested"; echo saved > "$1/file"
		mount --bind "$2" b; ln -s "$PWD/b" link; mount --bind "$2" "$1/nested"
		mv "$PWD/link/file" "$1" 2>&1 | grep -q busy
		mv "$1/nested/file" "$1" 2>&1 | grep -q busy
		mv link/file "$1" 2>&1 | grep -q busy
		mkdir "$2/links"; ln -s "$PWD/b" "$2/links/absolute"; ln -s links/../links/absolute "$2/relative"
		mv "$1/relative/file" "$1" 2>&1 | grep -q busy
		(cd "$1"; mv links/absolute/file . 2>&1 | grep -q busy)
		cat "$1/file"`, f.a, f.b))
}

func TestMoveOntoItselfFromAPausedMountIsRefused(t *testing.T) {
	f := newFixture(t, startCluster(t))
	saveFile(t, f.a+"/file", "saved")
	runWhilePaused(t, f, 1, func() {
		output := runShell(t, f.a, `! python3 -c 'import os; os.stat("file"); os.unlink("file")' "$1/file" 2>&1`, f.b)
		require.Contains(t, output, "Device or resource busy")
	})
	require.Equal(t, "saved", loadFile(t, f.a+"/file"))
}
