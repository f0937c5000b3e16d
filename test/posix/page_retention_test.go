package posix

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReferenceStaysInThePageCacheUntilItsBytesChange(t *testing.T) {
	const readBytesMetric = "vulcan_client_cache_read_bytes_total"
	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("reference")
	content := strings.Repeat(makeRandomContent(4*mebibyte), 17)
	saveFile(t, a, content)
	requireSameBytes(t, content, loadFile(t, b))
	waitUntil(t, "the reference has an alias", func() bool {
		return f.readMetric(t, 1, "vulcan_mount_aliases_total") > 0
	})
	readBytes := f.readMetric(t, 1, readBytesMetric)

	for _, script := range []string{"touch reference", ": <> reference", ": >> reference", "chmod 600 reference"} {
		runShell(t, f.b, script)
		requireSameBytes(t, content, loadFile(t, b))
		require.Less(t, f.readMetric(t, 1, readBytesMetric)-readBytes, len(content)/2, "after %q", script)
		require.Equal(t, statPath(t, a).Mtim, statPath(t, b).Mtim)
	}
	entries, err := os.ReadDir(f.Mounts[1])
	require.NoError(t, err)
	require.Len(t, entries, 1, "the listing of the root must not show the alias")

	for index, path := range []string{a, b} {
		file := openFile(t, path, os.O_RDWR)
		writeStringAt(t, file, "changed", int64(index))
		require.NoError(t, file.Close())
		content = content[:index] + "changed" + content[index+len("changed"):]
		requireSameBytes(t, content, loadFile(t, b))
	}
}
