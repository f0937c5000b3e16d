package posix

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestDisplacedReaderWithoutUnreadBytesReachesItsEnd(t *testing.T) {
	requireRoot(t)
	a, b := newFixture(t, startCluster(t)).getPaths("log")
	appender := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	reader := openFile(t, a, os.O_RDONLY)
	writeString(t, appender, "local;")
	_, err := io.ReadFull(reader, make([]byte, len("local;")))
	require.NoError(t, err)
	appendToFile(t, b, "remote;")
	require.NoError(t, appender.Close())
	time.Sleep(1100 * time.Millisecond) // A follower gets ESTALE after 1 s.
	rest, err := io.ReadAll(reader)
	require.Empty(t, rest)
	isStale := errors.Is(err, unix.ESTALE)
	if !isStale {
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, "displaced-reader", isStale, "the first read at the end gives ESTALE")
}
