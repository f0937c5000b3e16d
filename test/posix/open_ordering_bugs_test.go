package posix

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestOpenOrderingBugs shows open bugs between overlapping calls or opens.
func TestOpenOrderingBugs(t *testing.T) {
	runCases(t, startCluster(t),
		testCachedAppendRacesAppendUnderRangeLocks,
		testLinkCountDuringFailingLinks,
		testUpdateAfterUnsavedTruncationAndAppend,
	)
}

func testCachedAppendRacesAppendUnderRangeLocks(t *testing.T, f fixture) {
	const recordBytes, recordCount = 5000, 200
	a, b := f.getPaths("log")
	saveFile(t, a, ";")
	require.EqualValues(t, ';', mapFile(t, openFile(t, a, os.O_RDWR), 1, unix.PROT_READ)[0])
	cached := openFile(t, a, os.O_RDWR) // An open of a mapped file writes through the page cache.
	_, err := unix.FcntlInt(cached.Fd(), unix.F_SETFL, unix.O_APPEND)
	require.NoError(t, err)
	// Under this lock, the later opens share the working copy of cached, but not its inode lock in the kernel.
	require.NoError(t, unix.FcntlFlock(cached.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	var stopFunctions [4]func()
	for index := range stopFunctions {
		other := openFile(t, a, os.O_WRONLY|os.O_APPEND)
		require.NoError(t, unix.FcntlFlock(other.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
		stopFunctions[index] = repeatConcurrently(t, func() error {
			time.Sleep(rand.N(10 * time.Millisecond)) // Without jitter the appenders alternate between whole calls.
			_, err := other.WriteString(";")
			return err
		})
	}
	for range recordCount {
		writeString(t, cached, strings.Repeat("x", recordBytes))
	}
	for _, stopAppends := range stopFunctions {
		stopAppends()
	}
	require.NoError(t, cached.Close())
	content := loadFile(t, b)
	require.Equal(t, recordCount*recordBytes, strings.Count(content, "x"))
	hasPartialRecord := func(records string) bool { return len(records)%recordBytes != 0 }
	isSplit := slices.ContainsFunc(strings.Split(content, ";"), hasPartialRecord)
	knownbug.ExpectIntermittentFailure(t, "recovery-3", isSplit, "another append is inside one write")
}

func testLinkCountDuringFailingLinks(t *testing.T, f fixture) {
	source, existing := f.a+"/source", f.a+"/existing"
	saveFile(t, source, "x")
	saveFile(t, existing, "y")
	descriptor := int(openFile(t, source, os.O_RDONLY).Fd())
	stopLinks := repeatConcurrently(t, func() error {
		if err := os.Link(source, existing); !errors.Is(err, unix.EEXIST) {
			return errors.Join(fmt.Errorf("link to %q did not return EEXIST", existing), err)
		}
		return nil
	})
	hasExtraLink := false
	for deadline := time.Now().Add(raceDuration); !hasExtraLink && time.Now().Before(deadline); {
		const flags = unix.AT_STATX_DONT_SYNC
		var byPath, byDescriptor unix.Statx_t
		require.NoError(t, unix.Statx(unix.AT_FDCWD, source, flags, unix.STATX_NLINK, &byPath))
		require.NoError(t, unix.Statx(descriptor, "", flags|unix.AT_EMPTY_PATH, unix.STATX_NLINK, &byDescriptor))
		require.Subset(t, []uint32{1, 2}, []uint32{byPath.Nlink, byDescriptor.Nlink})
		hasExtraLink = max(byPath.Nlink, byDescriptor.Nlink) == 2
	}
	stopLinks()
	knownbug.ExpectIntermittentFailure(t, "final-1", hasExtraLink, "a file with one name has a link count of 2")
}

func testUpdateAfterUnsavedTruncationAndAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;old-old;")
	truncator := openFile(t, a, os.O_RDWR)
	require.NoError(t, truncator.Truncate(5))
	appendToFile(t, a, "row;")
	updater := openFile(t, a, os.O_RDWR)
	writeStringAt(t, updater, "H", 0)
	require.NoError(t, truncator.Close())
	require.NoError(t, updater.Close())
	content := loadFile(t, b)
	require.Contains(t, []string{"Head;row;", "Head;old-old;row;"}, content)
	knownbug.ExpectFailure(t, "final-2", content != "Head;row;", "the updater's save restores the truncated bytes")
}
