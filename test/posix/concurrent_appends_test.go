package posix

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// TestConcurrentAppends checks that each call of several appenders on one mount stays in one piece.
func TestConcurrentAppends(t *testing.T) {
	runCases(t, startCluster(t),
		testLargeAppendsStayWhole,
		testVectorsOfManyBuffersStayWhole,
		testLockingAppendersLoseNothingBesideHolePunches,
		testFollowerCausesNoSaveUntilItReads,
		testFollowerNeverSeesAnAppendThatMoves,
	)
}

// TestConcurrentAppendsWithoutInspection uses mounts that may not trace their callers, as under ptrace_scope 1.
func TestConcurrentAppendsWithoutInspection(t *testing.T) {
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 3}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 2},
	})
	prefixMountCommands(t, cluster, "setpriv", "--bounding-set", "-sys_ptrace", "--inh-caps", "-sys_ptrace")
	cluster.StartStoppedNodes()
	runCases(t, cluster, testLargeAppendsStayWhole, testVectorsOfManyBuffersStayWhole)
}

const (
	concurrentRecordBytes = 2*mebibyte + 1
	concurrentRecordCount = 5
)

// requireWholeRecords checks that content has recordCount records of recordBytes for each of letters.
func requireWholeRecords(t *testing.T, content, letters string, recordBytes, recordCount int) {
	require.Equal(t, len(letters)*recordBytes*recordCount, len(content)) //nolint:testifylint // Len prints the content.
	for _, letter := range strings.Split(letters, "") {
		require.Equal(t, recordCount, strings.Count(content, strings.Repeat(letter, recordBytes)), letter)
	}
}

// runAppenders lets six opens of "log" call appendRecord concurrently, beside a follower, and checks the result.
func runAppenders(t *testing.T, f fixture, recordBytes, recordCount int, appendRecord func(*os.File, []byte) error) {
	const letters = "abcdef"
	a, b := f.getPaths("log")
	saveFile(t, a, "\x00")
	follower, followed := openFile(t, a, os.O_RDONLY), new(bytes.Buffer)
	stopFollower := repeatConcurrently(t, func() error { _, err := followed.ReadFrom(follower); return err })
	var appenders errgroup.Group
	for index, letter := range []byte(letters) {
		log := openFile(t, a, []int{os.O_WRONLY, os.O_RDWR}[index%2]|os.O_APPEND)
		appenders.Go(func() error {
			for range recordCount {
				if err := appendRecord(log, bytes.Repeat([]byte{letter}, recordBytes)); err != nil {
					return err
				}
			}
			return log.Close()
		})
	}
	require.NoError(t, appenders.Wait())
	stopFollower()
	content := loadFile(t, b)
	requireWholeRecords(t, content[1:], letters, recordBytes, recordCount)
	require.True(t, strings.HasPrefix(content, followed.String()), "the follower has read bytes that have moved")
}

func testLargeAppendsStayWhole(t *testing.T, f fixture) {
	runAppenders(t, f, concurrentRecordBytes, concurrentRecordCount, func(log *os.File, record []byte) error {
		_, err := log.Write(record)
		return err
	})
}

// The kernel sends at most 256 buffers in one request, however small they are.
func testVectorsOfManyBuffersStayWhole(t *testing.T, f fixture) {
	runAppenders(t, f, 2000, 50, func(log *os.File, record []byte) error {
		_, err := unix.Writev(int(log.Fd()), slices.Collect(slices.Chunk(record, 2)))
		return err
	})
}

func testLockingAppendersLoseNothingBesideHolePunches(t *testing.T, f fixture) {
	runAppenders(t, f, concurrentRecordBytes, concurrentRecordCount, func(log *os.File, record []byte) error {
		if err := setRangeLock(log, unix.F_SETLK, unix.F_WRLCK, int64(record[0]), 1); err != nil {
			return err
		}
		if _, err := log.Write(record); err != nil {
			return err
		}
		return unix.Fallocate(int(log.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 1)
	})
}

func testFollowerCausesNoSaveUntilItReads(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	log := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	follower := openFile(t, a, os.O_RDONLY)
	for _, saved := range []string{"", "row;"} {
		writeString(t, log, "row;")
		require.EqualValues(t, len(saved+"row;"), statFile(t, follower).Size)
		require.Equal(t, saved, loadFile(t, b))
		require.Equal(t, saved+"row;", sendWholeFile(t, follower))
		require.Equal(t, saved+"row;", loadFile(t, b))
	}
}

func testFollowerNeverSeesAnAppendThatMoves(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	log := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	follower, followed := openFile(t, a, os.O_RDONLY), new(strings.Builder)
	stopLocalAppends := repeatConcurrently(t, func() error { _, err := log.WriteString("local;"); return err })
	stopFollower := repeatConcurrently(t, func() error {
		_, err := io.Copy(followed, io.LimitReader(follower, 100))
		return err
	})
	for range 100 {
		appendToFile(t, b, "remote;")
	}
	stopLocalAppends()
	stopFollower()
	content := followed.String() + readRemainingBytes(t, follower)
	require.NoError(t, log.Close())
	requireSameBytes(t, loadFile(t, b), content)
}

func TestLogIsSavedAfterABurst(t *testing.T) {
	a, b := newFixture(t, startCluster(t)).getPaths("log")
	burst := strings.Repeat("warning\n", mebibyte/4)
	writeString(t, openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND), burst+"50%")
	waitUntil(t, "the log is saved", func() bool { return loadFile(t, b) == burst })
}

func TestAppendsOf32BitProgram(t *testing.T) {
	program := filepath.Join(t.TempDir(), "append32")
	build := exec.CommandContext(t.Context(), "go", "build", "-o", program, "./testdata/append32")
	build.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("log")
	saveFile(t, a, "")
	var appenders errgroup.Group
	for letter, path := range map[string]string{"a": a, "b": a, "c": b} {
		appenders.Go(exec.CommandContext(t.Context(), program, path, letter).Run)
	}
	require.NoError(t, appenders.Wait())
	requireWholeRecords(t, loadFile(t, b), "abc", concurrentRecordBytes, concurrentRecordCount)
}
