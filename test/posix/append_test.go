package posix

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func testAppendsInTurnLoseNothing(t *testing.T, f fixture) {
	runShell(t, f.a, `for i in 1 2 3; do echo a$i >> log; echo b$i >> "$1/log"; done`, f.b)
	require.Equal(t, "a1\nb1\na2\nb2\na3\nb3\n", loadFile(t, f.a+"/log"))
}

func testConcurrentAppendsLoseNothing(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	var expected []string
	var group errgroup.Group
	for writerIndex, path := range []string{a, a, a, b, b, b} {
		var lines []string
		for lineIndex := range 40 {
			lines = append(lines, fmt.Sprintf("writer %d line %d\n", writerIndex, lineIndex))
		}
		expected = append(expected, lines...)
		group.Go(func() error {
			for _, line := range lines {
				file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
				if err != nil {
					return err
				}
				if _, err := file.WriteString(line); err != nil {
					return err
				}
				if err := file.Close(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.ElementsMatch(t, expected, slices.Collect(strings.Lines(loadFile(t, b))))
}

// Slurm opens a job's output with these flags.
func testAppendsAfterTruncatingOpensLoseNothing(t *testing.T, f fixture) {
	const flags = os.O_WRONLY | os.O_APPEND | os.O_TRUNC
	a, b := f.getPaths("log")
	saveFile(t, a, "earlier run")
	first, second := openFile(t, a, flags), openFile(t, b, flags)
	writeString(t, first, "first,")
	writeString(t, second, "second")
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	require.Equal(t, "first,second", loadFile(t, a))
}

func testAppenderReadsItsBytesWhereTheyWereSaved(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	file := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_APPEND)
	writeString(t, file, "own")
	mapping := mapFile(t, file, 9, unix.PROT_READ)
	require.Equal(t, "own", string(mapping[:3]))
	appendToFile(t, b, "other,")
	require.NoError(t, file.Sync())
	require.Equal(t, "other,own", readWholeFile(t, file))
	require.EqualValues(t, 9, statFile(t, file).Size)
	require.Equal(t, "other,own", string(mapping))
}

func testAppendFlagsOfOneWrite(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	writeWithFlag := func(file *os.File, content string, flag int) {
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(content)}, 0, flag)
		require.NoError(t, err)
	}
	for range 30 {
		saveFile(t, a, "0")
		file := openFile(t, a, os.O_WRONLY)
		appendToFile(t, b, "1")
		writeWithFlag(file, "3", unix.RWF_APPEND)
		appendToFile(t, b, "2")
		writeWithFlag(file, "4", unix.RWF_APPEND)
		require.NoError(t, file.Close())
		require.Equal(t, "01234", loadFile(t, b))
	}

	file := openFile(t, a, os.O_WRONLY|os.O_APPEND)
	expected := "x1234"
	if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("x")}, 0, unix.RWF_NOAPPEND); err != nil {
		require.ErrorIs(t, err, unix.EOPNOTSUPP) // Before Linux 6.9.
		expected = "01234"
	}
	require.NoError(t, file.Close())
	require.Equal(t, expected, loadFile(t, b))
}
