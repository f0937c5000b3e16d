package posix

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each case repeats its calls on new files until they prefetch, which a pause of a second prevents.
func TestPrefetchedValuesAreNeverStale(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testWalkSeesChangeOfPrefetchedDirectory,
		testReaderSeesChangeOfPrefetchedSibling,
		testStatSeesChangeOfPrefetchedHardLink,
		testStatOfADirectoryAfterAnOwnChangeNeedsNoRead,
		testStatSeesChangeOfPrefetchedNameInALargeDirectory,
	)
}

func testWalkSeesChangeOfPrefetchedDirectory(t *testing.T, f fixture) {
	const metric = `vulcan_client_metadata_call_seconds_count{kind="read"}`
	var a, b string
	attempt := 0
	waitUntil(t, "the walk reaches a directory without a read", func() bool {
		attempt++
		a, b = f.getPaths(fmt.Sprint(attempt))
		runShell(t, f.a, `mkdir -p "$1"/{first,second/inner} && touch "$1"/second/{1..20}`, a)
		readEntries(t, b)
		readEntries(t, b+"/first")
		saveFile(t, b+"/first/file", "content") // This takes longer than the prefetch.
		initialCount := f.readMetric(t, 1, metric)
		require.Zero(t, statPath(t, b+"/second/1").Size)
		statPath(t, b+"/second")
		return f.readMetric(t, 1, metric) == initialCount
	})
	saveFile(t, a+"/second/1", "changed")
	saveFile(t, a+"/second/new", "")
	require.EqualValues(t, len("changed"), statPath(t, b+"/second/1").Size)
	require.Contains(t, readEntries(t, b+"/second"), "new")
}

func testReaderSeesChangeOfPrefetchedSibling(t *testing.T, f fixture) {
	const metric, fileBytes = "vulcan_client_block_fetched_bytes_total", 10_000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var a, b string
	contents, attempt := make([]string, 4), 0
	waitUntil(t, "two reads fetch four files", func() bool {
		attempt++
		a, b = f.getPaths(fmt.Sprint(attempt))
		require.NoError(t, os.Mkdir(a, 0o755))
		for index := range contents {
			contents[index] = makeRandomContent(fileBytes)
			saveFile(t, fmt.Sprint(a, "/", index), contents[index])
		}
		initialBytes := f.readMetric(t, 1, metric)
		readEntries(t, b)
		require.Equal(t, contents[0]+contents[1], loadFile(t, b+"/0")+loadFile(t, b+"/1"))
		saveFile(t, f.b+"/file", "content") // This takes longer than the prefetch.
		return f.readMetric(t, 1, metric)-initialBytes >= len(contents)*fileBytes
	})
	saveFile(t, a+"/2", "changed")
	require.Equal(t, "changed"+contents[3], loadFile(t, b+"/2")+loadFile(t, b+"/3"))
}

func testStatSeesChangeOfPrefetchedHardLink(t *testing.T, f fixture) {
	const metric = `vulcan_client_metadata_call_seconds_count{kind="read"}`
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var a, b string
	attempt := 0
	waitUntil(t, "the third stat needs no read", func() bool {
		attempt++
		a, b = f.getPaths(fmt.Sprint(attempt))
		runShell(t, f.a, `mkdir "$1" "$1.links" && touch "$1"/{1..4} && ln "$1"/* "$1.links"`, a)
		readEntries(t, b)
		runShell(t, a+".links", "touch *") // This recalls the states that came with the listing.
		statPath(t, b+"/1")
		statPath(t, b+"/2")
		saveFile(t, f.b+"/file", "content") // This takes longer than the prefetch.
		initialCount := f.readMetric(t, 1, metric)
		require.Zero(t, statPath(t, b+"/3").Size)
		return f.readMetric(t, 1, metric) == initialCount
	})
	saveFile(t, a+".links/4", "changed")
	require.EqualValues(t, len("changed"), statPath(t, b+"/4").Size)
}

func testStatSeesChangeOfPrefetchedNameInALargeDirectory(t *testing.T, f fixture) {
	const metric, statCount = `vulcan_client_metadata_call_seconds_count{kind="read"}`, 1000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.getPaths("large")
	runShell(t, f.a, `mkdir "$1" && cd "$1" && seq 1000 2099 | xargs -P 4 -n 100 touch`, a)
	readEntries(t, b)
	initialCount := f.readMetric(t, 1, metric)
	for index := range statCount {
		statPath(t, fmt.Sprint(b, "/", 1000+index))
	}
	require.Less(t, f.readMetric(t, 1, metric)-initialCount, statCount/2)
	saveFile(t, a+"/2001", "changed")
	require.NoError(t, os.Remove(a+"/2002"))
	require.EqualValues(t, len("changed"), statPath(t, b+"/2001").Size)
	require.NoFileExists(t, b+"/2002")
}

func testStatOfADirectoryAfterAnOwnChangeNeedsNoRead(t *testing.T, f fixture) {
	a, b := f.getPaths("directory")
	require.NoError(t, os.Mkdir(a, 0o755))
	attempt := 0
	waitUntil(t, "a stat after a create needs no read", func() bool {
		attempt++
		before := statPath(t, a)
		saveFile(t, fmt.Sprint(a, "/", attempt), "")
		return f.countMetadataCalls(t, "read", func() {
			after := statPath(t, a)
			require.Greater(t, after.Mtim.Nano(), before.Mtim.Nano())
		}) == 0
	})
	saveFile(t, b+"/remote", "")
	require.Equal(t, statPath(t, b).Mtim, statPath(t, a).Mtim)
}
