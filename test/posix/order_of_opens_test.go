package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestOrderOfChangesAcrossOpens shows open bugs between overlapping calls or opens.
func TestOrderOfChangesAcrossOpens(t *testing.T) {
	runCases(t, startCluster(t),
		testLinkCountDuringFailingLinks,
	)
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
	for deadline := time.Now().Add(raceDuration); time.Now().Before(deadline); {
		const flags = unix.AT_STATX_DONT_SYNC
		var byPath, byDescriptor unix.Statx_t
		require.NoError(t, unix.Statx(unix.AT_FDCWD, source, flags, unix.STATX_NLINK, &byPath))
		require.NoError(t, unix.Statx(descriptor, "", flags|unix.AT_EMPTY_PATH, unix.STATX_NLINK, &byDescriptor))
		require.Equal(t, []uint32{1, 1}, []uint32{byPath.Nlink, byDescriptor.Nlink})
	}
	stopLinks()
}
