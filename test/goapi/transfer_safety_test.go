package goapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/transfer"
)

// startPut returns when a PutStream has read its first input, which is text.
func (f *fixture) startPut(ctx context.Context, name, text string) (input *io.PipeWriter, result <-chan error) {
	reader, writer := io.Pipe()
	f.Cleanup(func() { writer.Close() })
	finished, cluster := make(chan error, 1), f.connectClient()
	go func() { finished <- getError(transfer.PutStream(ctx, cluster, reader, f.getPath(name), 0o644)) }()
	for _, character := range []byte(text) {
		require.NoError(f, getError(writer.Write([]byte{character})))
	}
	return writer, finished
}

func TestPutNeverUnlinksFileOfAnotherWriter(t *testing.T) {
	f := newFixture(t)
	for name, inputErr := range map[string]error{"failed": errors.New("the producer failed"), "finished": nil} {
		input, result := f.startPut(t.Context(), name, "first")
		other := f.openFile(f.Client, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		require.NoError(t, errors.Join(getError(other.Write([]byte("second"))), input.CloseWithError(inputErr)))
		if require.ErrorIs(t, <-result, inputErr); inputErr == nil {
			contents, err := f.connectClient().ReadFile(t.Context(), f.getPath(name))
			require.NoError(t, err)
			require.Equal(t, "first", string(contents))
		}
		require.NoError(t, other.Close())
		f.requireText(name, "second")
	}
	require.NotContains(t, f.requireCommand("ls", f.root), ".vulcan-copy-")
}

func TestCancelledPutDoesNotWaitForInput(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	_, result := f.startPut(ctx, "out", "first")
	cancel()
	select {
	case err := <-result:
		require.Error(t, err)
	case <-time.After(time.Minute):
		require.FailNow(t, "the cancelled put still waits for input")
	}
	require.Empty(t, f.requireCommand("ls", f.root))
}

func TestFailedRecursivePutLeavesOnlyCompleteFiles(t *testing.T) {
	f, source := newFixture(t), t.TempDir()
	for index := range 40 {
		require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%02d", source, index), []byte("contents"), 0o644))
	}
	require.NoError(t, syscall.Mkfifo(source+"/20-fifo", 0o644))
	for round := range 10 {
		name := fmt.Sprint(round)
		f.requireFailure("only files, directories", "put", "-r", source, f.getPath(name))
		for path, node := range f.readTree(name) {
			require.True(t, path == "." || len(path) == 2 && node.contents == "contents", "%s has %v", path, node)
		}
	}
}

func TestPutAndGetWriteThroughNoLinkInDestination(t *testing.T) {
	f, local := newFixture(t), t.TempDir()
	ctx := t.Context()
	f.writeText("tree/run1/result", "run 1")
	f.writeText("source/latest/result", "run 2")
	require.NoError(t, errors.Join(f.Symlink(ctx, "run1", f.getPath("tree/latest")),
		f.Symlink(ctx, "tree/run1", f.getPath("shortcut"))))
	f.requireCommand("get", "-r", f.getPath("tree"), f.getPath("source"), local)
	f.requireFailure("not a directory", "put", "-r", local+"/source/latest", f.getPath("tree"))
	f.requireFailure("not a directory", "get", "-r", f.getPath("source/latest"), local+"/tree")
	contents, err := os.ReadFile(local + "/tree/run1/result")
	require.NoError(t, err)
	require.Equal(t, "run 1", string(contents))

	for _, makeLink := range []func(context.Context, string, string) error{f.Symlink, f.Link} {
		require.NoError(t, makeLink(ctx, f.getPath("tree/run1/result"), f.getPath("tree/result")))
		f.requireCommand("put", local+"/source/latest/result", f.getPath("shortcut/.."))
		f.requireText("tree/result", "run 2")
		f.requireText("tree/run1/result", "run 1")
		f.removePath("tree/result")
	}
}

func TestPutOverFileAppliesModeOfSource(t *testing.T) {
	f, source := newFixture(t), t.TempDir()+"/settings"
	f.writeAs(alice, "settings", 0o666, "template")
	require.NoError(t, os.WriteFile(source, []byte("private"), 0o600))
	_, err := transfer.Put(t.Context(), f.WithUser(bob), []string{source}, f.root, transfer.Options{})
	require.ErrorIs(t, err, syscall.EPERM)
	f.requireText("settings", "template")
	f.requireCommand("put", source, f.root)
	f.requireText("settings", "private")
	require.EqualValues(t, 0o600, f.statPath("settings").Mode())
}

func TestPutAndGetKeepStickyAndInheritedSetgidBits(t *testing.T) {
	f, source := newFixture(t), t.TempDir()+"/shared"
	require.NoError(t, errors.Join(os.Mkdir(source, 0o700), os.Chmod(source, fs.ModeSticky|0o777),
		f.Chmod(t.Context(), f.root, fs.ModeSetgid|0o777)))
	f.requireCommand("put", "-r", source, f.root)
	require.Equal(t, fs.ModeDir|fs.ModeSetgid|fs.ModeSticky|0o777, f.statPath("shared").Mode())
	f.requireCommand("get", "-r", f.getPath("shared"), source+"/copy")
	info, err := os.Stat(source + "/copy")
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir|fs.ModeSticky|0o777, info.Mode())
}

func TestPutOfReadOnlyTreeCanBeRepeated(t *testing.T) {
	f, source := newFixture(t), t.TempDir()+"/run"
	require.NoError(t, errors.Join(os.Mkdir(source, 0o755), os.WriteFile(source+"/reads", []byte("ACGT"), 0o444),
		os.Chmod(source, 0o555)))
	t.Cleanup(func() { require.NoError(t, os.Chmod(source, 0o755)) })
	for range 2 {
		options := transfer.Options{Recursive: true}
		require.NoError(t, getError(transfer.Put(t.Context(), f.WithUser(alice), []string{source}, f.root, options)))
	}
	require.Equal(t, map[string]modelNode{".": {fs.ModeDir | 0o555, ""}, "reads": {0o444, "ACGT"}}, f.readTree("run"))
}

func TestJSONOutputHasNoText(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"tree/data", "tree/data-wal", "tree/\xff"} {
		f.writeText(name, "data")
	}
	f.requireCommand("rm", f.getPath("tree/\xff"))
	f.removePath("tree/data-wal")
	var output string
	for _, arguments := range [][]string{
		{"--json", "nosuch"}, {"ls", "--bad", "--json"}, {"restore", "--json", "--merge", f.getPath("tree")},
	} {
		var exitCode int
		output, exitCode = f.runCommand("", arguments...)
		require.NotZero(t, exitCode)
		for line := range strings.Lines(output) {
			require.True(t, json.Valid([]byte(line)), line)
		}
	}
	require.Contains(t, output, `"failures":[{"path":"`+f.getPath("tree/data-wal"))
	require.Contains(t, output, `"example_path_base64":"/w=="`)
}

func TestPutAndGetGiveGroupRightsToNoOtherGroup(t *testing.T) {
	const cohortGID = 5000
	f, source := newFixture(t), t.TempDir()+"/cohort"
	require.NoError(t, errors.Join(os.Mkdir(source, 0o750), os.WriteFile(source+"/calls", nil, 0o640),
		os.Chown(source, -1, cohortGID), os.Chown(source+"/calls", -1, cohortGID)))
	for name, groups := range map[string][]uint32{"member": {cohortGID}, "outsider": nil} {
		user := f.WithUser(client.User{UID: 1001, GID: 100, Groups: groups})
		options := transfer.Options{Recursive: true}
		for range 2 {
			_, err := transfer.Put(t.Context(), user, []string{source + "/."}, f.getPath(name), options)
			require.NoError(t, err)
		}
	}
	require.Regexp(t, `^drwxr-x--- .* 5000 .*\n-rw-r----- .* 5000 .*\ndrwx------ .*\n-rw------- `,
		f.requireCommand("ls", "-lr", f.root))
	f.requireCommand("get", f.getPath("member/calls"), source+"/copy")
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(source+"/copy", &status))
	require.Equal(t, []uint32{cohortGID, 0o640}, []uint32{status.Gid, status.Mode & 0o777})
}

func TestPutReplacesWritableFileOfAnotherUser(t *testing.T) {
	f, source := newFixture(t), t.TempDir()+"/sheet"
	f.writeAs(alice, "sheet", 0o666, "old")
	require.NoError(t, errors.Join(os.WriteFile(source, []byte("new"), 0o600), os.Chmod(source, 0o644)))
	_, err := transfer.Put(t.Context(), f.WithUser(bob), []string{source}, f.root, transfer.Options{})
	require.NoError(t, err)
	f.requireText("sheet", "new")
}

func TestFailedPutOfSymbolicLinkKeepsExistingName(t *testing.T) {
	f, source := newFixture(t), t.TempDir()
	f.writeText("project/current", "saved")
	require.NoError(t, errors.Join(os.Symlink("run2", source+"/current"),
		f.SetQuota(t.Context(), f.getPath("project"), client.QuotaAmount{Files: 1})))
	f.requireFailure("quota", "put", "-r", source+"/.", f.getPath("project"))
	f.requireText("project/current", "saved")
	require.NoError(t, f.RemoveQuota(t.Context(), f.getPath("project")))
	f.requireCommand("put", "-r", source+"/.", f.getPath("project"))
	require.Equal(t, modelNode{fs.ModeSymlink | 0o777, "run2"}, f.readTree("project")["current"])
}

func TestMergedSourcesMustNotShareAFileName(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"a/out/result", "b/out/result", "c/out/other"} {
		f.writeText(name, name)
	}
	f.requireCommand("get", "-r", f.getPath("a/out"), f.getPath("c/out"), t.TempDir())
	f.requireFailure("would both be copied", "get", "-r", f.getPath("a/out"), f.getPath("b/out"), t.TempDir())
}

func TestPutOfStdinAppliesUmask(t *testing.T) {
	f := newFixture(t)
	output, err := exec.CommandContext(t.Context(), "sh", "-c", `umask 077; echo private | "$0" put - "$1"`,
		testcluster.BuildExecutable(t), f.getPath("out")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.EqualValues(t, 0o600, f.statPath("out").Mode())
}
