package posix

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func testAppendOffsetFollowsShorterVersion(t *testing.T, f fixture) {
	for name, moveToNewestVersion := range map[string]func(*os.File) error{
		"fsync": (*os.File).Sync,
		"flock": func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) },
		"pread": func(file *os.File) error { _, err := file.ReadAt(make([]byte, 1), 0); return err },
	} {
		appender := openFile(t, f.a+"/"+name, os.O_RDWR|os.O_CREATE|os.O_APPEND)
		writeString(t, appender, "the longer version")
		require.NoError(t, appender.Sync())
		runShell(t, f.a, `printf short > "$1"`, name)
		require.NoError(t, moveToNewestVersion(appender), name)
		writeString(t, appender, "er")
		offset, err := appender.Seek(0, io.SeekCurrent)
		require.NoError(t, err)
		require.EqualValues(t, len("shorter"), offset, name)
		require.Equal(t, "shorter", readWholeFile(t, appender), name)
	}
}
