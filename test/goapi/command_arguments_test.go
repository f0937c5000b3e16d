package goapi

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// runScript runs script with the vulcan executable as $0.
func (f *fixture) runScript(script string, arguments ...string) (string, error) {
	arguments = append([]string{"-c", script, testcluster.BuildExecutable(f.T)}, arguments...)
	output, err := exec.CommandContext(f.Context(), "sh", arguments...).CombinedOutput()
	return string(output), err
}

func TestRestoreRefusesEmptyAndZeroArguments(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "previous")
	f.writeText("file", "current")
	for _, flag := range []string{"--to=", "--revision=", "--deleted-within=0s"} {
		output, err := f.runScript(`"$0" restore "$@"`, f.getPath("file"), flag)
		require.EqualError(t, err, "exit status 2", "%s: %s", flag, output)
		f.requireText("file", "current")
	}
	options := client.RestoreOptions{At: time.Now(), Destination: f.root}
	require.ErrorIs(t, getError(f.Restore(t.Context(), "", options)), fs.ErrNotExist)
}

func TestRestoreBeforeTheFirstSaveGivesNoLaterModificationTime(t *testing.T) {
	f := newFixture(t)
	file := f.openFile(f.Client, "file", os.O_WRONLY|os.O_CREATE)
	time.Sleep(100 * time.Millisecond)
	instant := time.Now()
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, errors.Join(getError(file.Write([]byte("saved"))), file.Close(),
		getError(f.Restore(t.Context(), f.getPath("file"),
			client.RestoreOptions{At: instant, Destination: f.getPath("copy")}))))
	require.Zero(t, f.statPath("copy").Size())
	require.False(t, f.statPath("copy").ModTime().After(instant))
}

func TestGetKeepsALinkToItsStandardOutput(t *testing.T) {
	f, local := newFixture(t), t.TempDir()
	f.writeText("file", "contents")
	require.NoError(t, os.Symlink("/proc/self/fd/1", local+"/stdout"))
	output, err := f.runScript(`"$0" get "$1" "$2/stdout" > "$2/out"`, f.getPath("file"), local)
	require.Error(t, err)
	require.Contains(t, output, "vulcan cat")
	require.NoError(t, getError(os.Readlink(local+"/stdout")))
}

func TestPutAndGetCopyMoreLevelsThanTheDescriptorLimit(t *testing.T) {
	f, local, levels := newFixture(t), t.TempDir(), strings.Repeat("/d", 600)
	require.NoError(t, errors.Join(os.MkdirAll(local+"/source"+levels, 0o755),
		os.WriteFile(local+"/source"+levels+"/file", []byte("deep"), 0o644),
		os.Symlink("file", local+"/source"+levels+"/link")))
	output, err := f.runScript(`ulimit -n 256; "$0" put -r "$1/source" "$2" && "$0" get -r "$2" "$1/copy"`,
		local, f.getPath("tree"))
	require.NoError(t, err, output)
	contents, err := os.ReadFile(local + "/copy" + levels + "/link")
	require.NoError(t, err)
	require.Equal(t, "deep", string(contents))
}
