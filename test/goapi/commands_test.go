package goapi

import (
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// runCommand runs vulcan on the shared cluster, and returns stdout and stderr together.
func (f *fixture) runCommand(stdin string, arguments ...string) (output string, exitCode int) {
	command := exec.CommandContext(f.Context(), testcluster.BuildExecutable(f.T), arguments...)
	command.Stdin = strings.NewReader(stdin)
	combined, err := command.CombinedOutput()
	require.NotNil(f, command.ProcessState, "start vulcan: %v", err)
	return string(combined), command.ProcessState.ExitCode()
}

func (f *fixture) requireCommand(arguments ...string) string {
	f.Helper()
	output, exitCode := f.runCommand("", arguments...)
	require.Zero(f, exitCode, "vulcan %q: %s", arguments, output)
	return output
}

func (f *fixture) requireFailure(expectedMessage string, arguments ...string) {
	f.Helper()
	output, exitCode := f.runCommand("", arguments...)
	require.Equal(f, 1, exitCode, "vulcan %q: %s", arguments, output)
	require.Contains(f, output, expectedMessage)
}

// describeLocalTree maps each path to its mode, and its mtime and contents or its target.
func describeLocalTree(t *testing.T, root string) map[string][]any {
	descriptions := make(map[string][]any)
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		description := []any{info.Mode(), info.ModTime()}
		if info.Mode().IsRegular() {
			var contents []byte
			contents, err = os.ReadFile(path)
			description = append(description, string(contents))
		} else if !info.IsDir() {
			description[1], err = os.Readlink(path)
		}
		descriptions[strings.TrimPrefix(path, root)] = description
		return err
	}))
	return descriptions
}

func TestPutAndGetRoundTripTree(t *testing.T) {
	f := newFixture(t)
	source, destination := t.TempDir()+"/run", t.TempDir()
	require.NoError(t, os.MkdirAll(source+"/lane/empty", 0o750))
	for name, size := range map[string]int{"lane/large": 5 << 20, "zero": 0, "not UTF-8 \xff\n": 10} {
		require.NoError(t, os.WriteFile(source+"/"+name, []byte(generateText(size)), 0o640))
	}
	require.NoError(t, os.Symlink("lane/large", source+"/link"))

	f.requireFailure("--recursive", "put", source, f.root)
	for range 2 {
		require.Equal(t, "copied 4 files and 3 directories (5.0 MiB)\n", f.requireCommand("put", "-r", source, f.root))
		f.requireCommand("get", "-r", f.getPath("run"), destination)
	}
	expected, actual := describeLocalTree(t, source), describeLocalTree(t, destination+"/run")
	// Replacing the files changed the mtimes of their directories.
	for _, directory := range []string{"", "/lane"} {
		actual[directory][1] = expected[directory][1]
	}
	require.Equal(t, expected, actual)

	run := f.getPath("run")
	require.Equal(t,
		[]string{
			run + "/lane", run + "/lane/empty", run + "/lane/large", run + "/link",
			`"` + run + `/not UTF-8 \xff\n"`, run + "/zero", "",
		},
		strings.Split(f.requireCommand("ls", "-r", run), "\n"))
	f.requireFailure("need a directory", "get", run+"/zero", run+"/link", destination+"/absent")
	f.writeText("other/zero", "not empty")
	f.requireFailure("would both be copied to", "get", run+"/zero", f.getPath("other/zero"), destination)
}

func TestRemoveAndRestoreCommands(t *testing.T) {
	f := newFixture(t)
	f.requireCommand("clone", f.root, f.getPath("run"))
	output, exitCode := f.runCommand("from stdin", "put", "-", f.getPath("run/file"))
	require.Zero(t, exitCode, output)
	require.Contains(t, f.requireCommand("info", f.getPath("run/file")), "storage")

	f.requireFailure("directory not empty", "rm", f.getPath("run"))
	require.Contains(t, f.requireCommand("rm", "-r", "--dry-run", f.getPath("run")), "1 file and 1 directory (10 B)")
	f.requireCommand("rm", "-r", f.getPath("run"))
	f.requireFailure("no such file or directory", "cat", f.getPath("run/file"))
	f.requireFailure("no such file or directory", "rm", "-r", f.getPath("run"))

	var revisions []client.Revision
	require.NoError(t, json.Unmarshal([]byte(f.requireCommand("history", "--json", f.getPath("run/file"))), &revisions))
	require.Len(t, revisions, 1)
	require.Equal(t, client.RevisionDeleted, revisions[0].Status)
	f.requireCommand("restore", f.getPath("run"), "--deleted-within", "1h")
	require.Equal(t, "from stdin", f.requireCommand("cat", f.getPath("run/file")))
	require.Regexp(t, `10 B +10 B +10 B +1 +1 `, f.requireCommand("du", f.getPath("run")))
}

func TestQuotaCommands(t *testing.T) {
	f := newFixture(t)
	f.requireCommand("quota", "set", f.root, "--bytes", "2GiB")
	require.Regexp(t, `0 B +2.0 GiB +1 +none +0 B +0 B +`+f.root, f.requireCommand("quota", "list"))
	f.requireCommand("quota", "remove", f.root)
	require.NotContains(t, f.requireCommand("quota", "list"), f.root)
}

func TestListingToFullDiskFails(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "")
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), testcluster.BuildExecutable(t), "ls", f.root)
	command.Stdout, command.Stderr = full, &stderr
	require.Error(t, command.Run())
	require.Contains(t, stderr.String(), "no space left on device")
}
