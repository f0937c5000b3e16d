package posix

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// The first open with these flags uses the page cache, so that it can be mapped.
const readableAppendFlags = os.O_RDWR | os.O_APPEND

func testAppendAtOutdatedSizeLeavesNoStalePages(t *testing.T, f fixture) {
	a, _ := f.getPaths("log")
	for _, size := range []int{100, 40 * kibibyte} {
		saveFile(t, a, makeRandomContent(10*kibibyte))
		file := openFile(t, a, readableAppendFlags)
		saved, appended := makeRandomContent(size), makeRandomContent(30*kibibyte+1)
		saveFile(t, a, saved)
		writeString(t, file, appended)
		requireSameBytes(t, saved+appended, readWholeFile(t, file))
		require.NoError(t, file.Close())
	}
}

func testReadableAppendsAcrossPagesStayContiguous(t *testing.T, f fixture) {
	const recordCount = 20
	a, b := f.getPaths("log")
	saveFile(t, a, "")
	records := map[string]string{a: strings.Repeat("a", 3000) + "\n", b: strings.Repeat("b", 3000) + "\n"}
	var group errgroup.Group
	for path, record := range records {
		file := openFile(t, path, readableAppendFlags|os.O_SYNC)
		group.Go(func() (err error) {
			for count := 0; count < recordCount && err == nil; count++ {
				_, err = file.WriteString(record)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, record := range records {
		require.Equal(t, recordCount, strings.Count(loadFile(t, a), record))
	}
}

func testWriteBesideLaterMappingIsKept(t *testing.T, f fixture) {
	for _, firstIndex := range []int{0, 1} {
		a, b := f.getPaths(strconv.Itoa(firstIndex))
		saveFile(t, a, "..")
		files := []*os.File{openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)}
		mapFile(t, files[0], 2, unix.PROT_READ|unix.PROT_WRITE)[0] = 'm'
		writeStringAt(t, files[1], "w", 1)
		require.NoError(t, files[firstIndex].Close())
		require.NoError(t, files[1-firstIndex].Close())
		require.Equal(t, "mw", loadFile(t, b))
	}
}

func testSendfileReadsAdoptedLongerVersion(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	file := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	saveFile(t, a, "adopted")
	require.NoError(t, file.Sync())
	output := openFile(t, t.TempDir()+"/output", os.O_RDWR|os.O_CREATE)
	_, err := unix.Sendfile(int(output.Fd()), int(file.Fd()), nil, kibibyte)
	require.NoError(t, err)
	require.Equal(t, "adopted", readWholeFile(t, output))
}
