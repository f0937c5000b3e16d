package posix

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// A save must not keep the time of its last write if the previous version was read after that write.
func TestEveryReaderOfThePreviousVersionAdvancesTheMtime(t *testing.T) {
	requireReadsAdvanceMtime(t, newFixture(t, startCluster(t)))
}

func TestReaderWithoutALeaseAdvancesTheMtime(t *testing.T) {
	requireReadsAdvanceMtime(t, newFixtureWithoutLeases(t))
}

func TestIndexIsNewerThanItsDataFileWithoutLeases(t *testing.T) {
	f := newFixtureWithoutLeases(t)
	data := openFile(t, f.a+"/data", os.O_WRONLY|os.O_CREATE)
	writeString(t, data, "records")
	saveFile(t, f.a+"/index", "offsets")
	require.NoError(t, data.Close())
	dataTime, indexTime := statPath(t, f.b+"/data").Mtim, statPath(t, f.b+"/index").Mtim
	require.Less(t, dataTime.Nano(), indexTime.Nano())
}

func newFixtureWithoutLeases(t *testing.T) fixture {
	return newFixture(t, testcluster.Start(t, testcluster.Options{
		MountCount: 2,
		Configure:  func(_ localcluster.Node, file *config.File) { file.Meta.LeaseDuration = new(config.Duration) },
	}))
}

func requireReadsAdvanceMtime(t *testing.T, f fixture) {
	connectClient := func() *client.Client {
		connected, err := client.Connect(t.Context(), client.Options{ConfigFile: f.GetAdminConfigPath()})
		require.NoError(t, err)
		return connected
	}
	isMtimeAdvanced := func(name string, readFile func(name string) string) bool {
		a, _ := f.getPaths(name)
		saveFile(t, a, "old")
		writer := openFile(t, a, os.O_WRONLY)
		writeString(t, writer, "new")
		writeTime := statFile(t, writer).Mtim
		require.Equal(t, "old", readFile(name))
		require.NoError(t, writer.Close())
		saveTime := statPath(t, a).Mtim
		return saveTime.Nano() > writeTime.Nano()
	}
	readWithClient := func(reader *client.Client, name string) string {
		content, err := reader.ReadFile(t.Context(), f.getNamespacePath(name))
		require.NoError(t, err)
		return string(content)
	}
	require.True(t, isMtimeAdvanced("same mount", func(name string) string {
		return readWholeFile(t, openFile(t, f.a+"/"+name, os.O_RDWR))
	}))

	running, fileCount := connectClient(), 0
	defer running.Close()
	for reader, readFile := range map[string]func(string) string{
		"another mount": func(name string) string { return readWholeFile(t, openFile(t, f.b+"/"+name, os.O_RDWR)) },
		"a Go client":   func(name string) string { return readWithClient(running, name) },
		"a clone": func(name string) string {
			f.RequireCommand("clone", f.getNamespacePath(name), f.getNamespacePath(name+".clone"))
			return loadFile(t, f.b+"/"+name+".clone")
		},
		"a closed client": func(name string) string {
			exiting := connectClient()
			defer exiting.Close()
			return readWithClient(exiting, name)
		},
	} {
		fileCount++
		require.True(t, isMtimeAdvanced(strconv.Itoa(fileCount), readFile), "a read by %s", reader)
	}
}
