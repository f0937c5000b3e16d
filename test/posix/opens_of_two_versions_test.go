package posix

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadWriteOpensOfTwoVersions(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testSeekToEndBesideALongerMapping,
		testFlockMovesADescriptorBesideASendfileSource,
		testAppendOffsetAfterSettingTheAppendFlag,
	)
}

func testSeekToEndBesideALongerMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "old")
	shorter := openFile(t, a, os.O_RDWR)
	require.Equal(t, "old", readWholeFile(t, shorter))
	longer := openFile(t, a, os.O_RDWR)
	saveFile(t, b, "rewritten")
	require.NoError(t, tryFlock(longer, unix.LOCK_EX))
	require.Equal(t, "rewritten", string(mapFile(t, longer, 9, unix.PROT_READ)))
	require.EqualValues(t, 3, seekFile(t, shorter, io.SeekEnd))
	require.Equal(t, "old", readWholeFile(t, shorter))
	require.EqualValues(t, 3, statFile(t, shorter).Size)
	require.EqualValues(t, 9, seekFile(t, longer, io.SeekEnd))
}

func testFlockMovesADescriptorBesideASendfileSource(t *testing.T, f fixture) {
	updateUnderLock := func(name string) string {
		a, b := f.getPaths(name)
		saveFile(t, b, "0000")
		locked := openFile(t, a, os.O_RDWR)
		startSteppedProgram(t, f.a, `
source = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[1] == "sendfile":
    assert os.sendfile(os.memfd_create("copy"), source, 0, 4) == 4
os.pwrite(source, b"S", 3)
send_line("written")
signal.pause()`, name).requireLine("written")
		saveFile(t, b, "1111")
		require.NoError(t, tryFlock(locked, unix.LOCK_EX))
		writeStringAt(t, locked, "L", 0)
		require.NoError(t, tryFlock(locked, unix.LOCK_UN))
		return loadFile(t, b)
	}
	require.Equal(t, "L111", updateUnderLock("control"))
	require.Equal(t, "L111", updateUnderLock("sendfile"))
}

func testAppendOffsetAfterSettingTheAppendFlag(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "old version")
	older, appender := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	require.Equal(t, "old version", readWholeFile(t, older))
	saveFile(t, b, "new")
	_, err := unix.FcntlInt(appender.Fd(), unix.F_SETFL, unix.O_APPEND)
	require.NoError(t, err)
	require.NoError(t, tryFlock(appender, unix.LOCK_EX))
	writeString(t, appender, "+")
	offset := seekFile(t, appender, io.SeekCurrent)
	require.NoError(t, tryFlock(appender, unix.LOCK_UN))
	require.Equal(t, "new+", loadFile(t, b))
	require.EqualValues(t, 4, offset)
}
