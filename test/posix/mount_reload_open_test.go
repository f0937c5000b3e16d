package posix

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// A reader's LOOKUP moves a log to the successor while the predecessor refuses an appender's first attempt.
func TestAppendersOpenLogsThroughReloads(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	const logCount, jobCount = 4, 12
	getLogPath := func(index int) string { return fmt.Sprint(f.a, "/", index%logCount, "/log") }
	for index := range logCount {
		require.NoError(t, os.Mkdir(fmt.Sprint(f.a, "/", index), 0o755))
		saveFile(t, getLogPath(index), "")
	}
	saveFile(t, f.a+"/held", "")
	predecessor := getFirstMountPID(t, f)
	for range 8 {
		held := openFile(t, f.a+"/held", os.O_RDONLY) // It keeps the predecessor running.
		ctx, cancel := context.WithCancel(t.Context())
		var jobs errgroup.Group
		for jobIndex := range jobCount {
			jobs.Go(func() (err error) {
				for index := jobIndex; err == nil && ctx.Err() == nil; index++ {
					err = appendAndRead(getLogPath(index))
					time.Sleep(time.Duration(index%3) * 5 * time.Millisecond)
				}
				return err
			})
		}
		successor := reloadMount(t, f)
		time.Sleep(300 * time.Millisecond)
		cancel()
		require.NoError(t, jobs.Wait())
		require.NoError(t, held.Close())
		waitUntil(t, "the predecessor has exited", func() bool { return hasMountExited(predecessor) })
		predecessor = successor
	}
}

func appendAndRead(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, writeErr := file.WriteString("x\n")
	closeErr := file.Close()
	_, readErr := os.ReadFile(path)
	return errors.Join(writeErr, closeErr, readErr)
}
