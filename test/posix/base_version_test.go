package posix

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDescriptorsKeepTheirBaseVersion(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testTruncatingCreatorSavesOnlyItsOwnBytes,
		testFormerLockHolderKeepsItsBytesAndSize,
		testMappingOfReopenedPathDescriptorLeavesReadersUnchanged,
		testLinkAfterUnlinkOfAnotherName,
	)
}

func testTruncatingCreatorSavesOnlyItsOwnBytes(t *testing.T, f fixture) {
	for _, access := range []int{os.O_WRONLY, os.O_RDWR} {
		for mountIndex := range 2 {
			a, b := f.getPaths(fmt.Sprintf("access%d-mount%d", access, mountIndex))
			creator := openFile(t, a, access|os.O_CREATE|os.O_TRUNC)
			saveFile(t, []string{a, b}[mountIndex], "BBBBBBBB")
			require.EqualValues(t, 8, statPath(t, a).Size)
			writeString(t, creator, "AAAA")
			require.NoError(t, creator.Close())
			require.Equal(t, "AAAA", loadFile(t, b), a)
		}
	}
}

func testFormerLockHolderKeepsItsBytesAndSize(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "00000000")
	former := openFile(t, a, os.O_RDWR)
	require.NoError(t, unix.Flock(int(former.Fd()), unix.LOCK_SH))
	require.NoError(t, unix.Flock(int(former.Fd()), unix.LOCK_UN))
	require.Equal(t, "00000000", readWholeFile(t, former))
	holder := openFile(t, a, os.O_RDWR)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	writeString(t, holder, "BBBBBBBBBBBB")
	require.NoError(t, holder.Sync())
	require.Equal(t, "00000000", readWholeFile(t, former))
	require.EqualValues(t, 8, statFile(t, former).Size)
}

func testMappingOfReopenedPathDescriptorLeavesReadersUnchanged(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	expected := strings.Repeat("0", 8*kibibyte)
	saveFile(t, a, expected)
	reader := openFile(t, a, os.O_RDONLY)
	requireSameBytes(t, expected, readWholeFile(t, reader))
	writer := openFile(t, fmt.Sprintf("/proc/self/fd/%d", openFile(t, a, unix.O_PATH).Fd()), os.O_RDWR)
	copy(mapFile(t, writer, len(expected), unix.PROT_READ|unix.PROT_WRITE), strings.Repeat("A", len(expected)))
	requireSameBytes(t, expected, readWholeFile(t, reader))
}

// The kernel lowers its own link count at the unlink, and refuses to link a node whose count is 0.
func testLinkAfterUnlinkOfAnotherName(t *testing.T, f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.getPaths("file")
	saveFile(t, a, "0")
	openFile(t, a, os.O_RDONLY)
	statPath(t, a)
	require.NoError(t, os.Link(b, b+".2"))
	require.NoError(t, os.Remove(a))
	require.NoError(t, os.Link(a+".2", a+".3"))
}
