package posix

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWritersAcrossARestartOfTheirMount(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	openOldFile := func(name string, flags int) *os.File {
		saveFile(t, f.a+name, "........")
		return openFile(t, f.a+name, flags)
	}
	// The files are written after the restart, because the start of a process closes duplicates of them.
	first, sole := openOldFile("/parts", os.O_WRONLY), openOldFile("/sole", os.O_WRONLY)
	early, rewriter := openOldFile("/early", os.O_WRONLY), openOldFile("/whole", os.O_WRONLY)
	simultaneous := openOldFile("/simultaneous", os.O_WRONLY)
	input := openFile(t, f.a+"/input", os.O_RDWR|os.O_CREATE|os.O_EXCL)
	startSuccessor(t, f, unix.SIGTERM)
	for _, file := range []*os.File{first, sole, early, rewriter, rewriter} {
		writeString(t, file, "AAAA")
	}
	for _, name := range []string{"/parts", "/whole"} {
		second := openFile(t, f.a+name, os.O_WRONLY)
		writeStringAt(t, second, "BBBB", 4)
		require.NoError(t, second.Close())
	}
	require.ErrorIs(t, first.Close(), unix.EIO)
	require.NoError(t, sole.Close())
	require.NoError(t, rewriter.Close())
	for name, expected := range map[string]string{"/parts": "....BBBB", "/sole": "AAAA....", "/whole": "AAAAAAAA"} {
		require.Equal(t, expected, loadFile(t, f.b+name))
	}

	late := openFile(t, f.a+"/early", os.O_WRONLY)
	writeStringAt(t, late, "BBBB", 4)
	require.NoError(t, early.Close())
	require.ErrorIs(t, late.Close(), unix.EIO)
	require.Equal(t, "AAAA....", loadFile(t, f.b+"/early"))

	// The last save still wins in a file that the predecessor does not write.
	unrelated := openOldFile("/unrelated", os.O_WRONLY)
	writeString(t, unrelated, "AAAA")
	saveFile(t, f.b+"/unrelated", "remote")
	require.NoError(t, unrelated.Close())

	// This process is no recipient of a file that is not its temporary one.
	writeString(t, simultaneous, makeRandomContent(4))
	require.Equal(t, "........", loadFile(t, f.a+"/simultaneous"))
	other := openFile(t, f.a+"/simultaneous", os.O_WRONLY)
	writeStringAt(t, other, makeRandomContent(4), 4)
	time.AfterFunc(blockedCallDuration, f.pauseStorageNodes(t))
	results := make(chan error, 1)
	go func() { results <- simultaneous.Close() }()
	closeErrors := []error{other.Close(), <-results}
	assert.Contains(t, closeErrors, nil)
	assert.ErrorIs(t, errors.Join(closeErrors...), unix.EIO)

	writeString(t, input, "AAAA")
	tool := openFile(t, f.a+"/input", os.O_RDONLY)
	expectOutcome(t, "record-4", "AAAA", "", readWholeFile(t, tool))
	appendToFile(t, f.a+"/input", "BBBB")
	expectOutcome(t, "record-4", "AAAABBBB", "AAAA", readWholeFile(t, input))
}
