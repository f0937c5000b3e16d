package posix

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMutationsOfOpenFiles(t *testing.T) {
	runCases(t, startCluster(t), testOwnMutationNeedsNoCallForAReaderLease)
}

// The bound has a margin, because a count can include the mount's background calls.
func testOwnMutationNeedsNoCallForAReaderLease(t *testing.T, f fixture) {
	readCount := 0
	for index := range repetitionCount {
		a, b := f.getPaths(strconv.Itoa(index))
		saveFile(t, a, "old;")
		appender, reader := openFile(t, a, os.O_WRONLY|os.O_APPEND), openFile(t, a, os.O_RDONLY)
		readCount += f.countMetadataCalls(t, "read", func() { require.NoError(t, reader.Chmod(0o600)) })
		appendToFile(t, b, "remote;")
		require.Equal(t, "old;remote;", sendWholeFile(t, reader))
		requireAppendOffset(t, appender, len("old;remote;"))
		require.NoError(t, appender.Close())
		require.NoError(t, reader.Close())
	}
	require.Less(t, readCount, repetitionCount)
}
