package posix

import (
	"context"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOpensBesideAppenders(t *testing.T) {
	runCases(t, startCluster(t), testLaterTruncationOfAnotherOpenStands, testReadWriteOpenReachesTheEndOfABusyLog)
}

func testLaterTruncationOfAnotherOpenStands(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "0123456789")
	earlier := openFile(t, a, os.O_WRONLY)
	require.NoError(t, earlier.Truncate(4))
	later := openFile(t, a, os.O_WRONLY|os.O_TRUNC|os.O_APPEND)
	writeString(t, later, "later")
	require.NoError(t, later.Close())
	require.NoError(t, earlier.Close())
	require.Equal(t, "later", loadFile(t, b))
}

func testReadWriteOpenReachesTheEndOfABusyLog(t *testing.T, f fixture) {
	path := f.a + "/log"
	saveFile(t, path, "line\n")
	ctx, cancel := context.WithCancel(t.Context())
	var loggers sync.WaitGroup
	defer loggers.Wait()
	defer cancel()
	for range 4 {
		log := openFile(t, path, os.O_WRONLY|os.O_APPEND)
		loggers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_, err := log.WriteString("line\n")
				assert.NoError(t, err)
			}
		})
	}
	// One pass can reach the end by chance, between two appends.
	const passCount, maxReadCount = 30, 300
	buffer, readCount := make([]byte, 256*kibibyte), 0
	for range passCount {
		reader := openFile(t, path, os.O_RDWR)
		var err error
		for ; err == nil; readCount++ {
			require.Less(t, readCount, maxReadCount, "the reads keep finding new appends")
			_, err = reader.Read(buffer)
			time.Sleep(time.Millisecond) // Like logrotate, which writes its copy here.
		}
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, reader.Close())
	}
	t.Logf("%d passes needed %d reads", passCount, readCount)
}

// testReaderOpenOfALogEndsWithinTheTimeout needs the client.timeout of TestOutages.
func testReaderOpenOfALogEndsWithinTheTimeout(t *testing.T, f fixture) {
	const outageDuration = 8 * time.Second
	appender := openFile(t, f.a+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeString(t, appender, t.Name())
	resumeStorage, startTime := f.pauseStorageNodes(t), time.Now()
	time.AfterFunc(outageDuration, resumeStorage)
	_, err := os.ReadFile(f.a + "/log")
	require.ErrorIs(t, err, unix.EIO)
	require.Less(t, time.Since(startTime), outageDuration)
	require.NoError(t, appender.Close())
	require.Equal(t, t.Name(), loadFile(t, f.b+"/log"))
}
