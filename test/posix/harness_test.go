package posix

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20

	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// fixture is an empty directory, seen as a through the first mount and as b
// through the second.
type fixture struct {
	*testcluster.Cluster
	a, b string
}

type testCase func(*testing.T, fixture)

func startCluster(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{MountCount: 2, DetectsMountRaces: true})
}

// prefixMountCommands makes the program in prefix execute each mount of cluster that starts later.
func prefixMountCommands(t *testing.T, cluster *testcluster.Cluster, prefix ...string) {
	requirePrograms(t, prefix[0])
	getPreviousPrefix := cluster.GetCommandPrefix
	cluster.GetCommandPrefix = func(node localcluster.Node) []string {
		if node.Role != localcluster.RoleMount {
			return getPreviousPrefix(node)
		}
		return append(getPreviousPrefix(node), prefix...)
	}
}

// runCases runs each case as a subtest that is named after its function.
func runCases(t *testing.T, cluster *testcluster.Cluster, cases ...testCase) {
	for _, run := range cases {
		_, name, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(run).Pointer()).Name(), "posix.test")
		t.Run(name, func(t *testing.T) { run(t, newFixture(t, cluster)) })
	}
}

func newFixture(t *testing.T, cluster *testcluster.Cluster) fixture {
	a, err := os.MkdirTemp(cluster.Mounts[0], "case")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(a, 0o755))
	return fixture{Cluster: cluster, a: a, b: filepath.Join(cluster.Mounts[1], filepath.Base(a))}
}

// getPaths returns the paths of name on both mounts.
func (f fixture) getPaths(name string) (a, b string) {
	return filepath.Join(f.a, name), filepath.Join(f.b, name)
}

func (f fixture) getMountNode(index int) localcluster.Node {
	return f.ListNodes(localcluster.RoleMount)[index]
}

// readMetric returns the sum of a mount's samples whose lines start with prefix.
func (f fixture) readMetric(t *testing.T, mountIndex int, prefix string) int {
	sum, isFound := 0.0, false
	for line := range strings.Lines(testcluster.ScrapeMetrics(t, f.getMountNode(mountIndex))) {
		if strings.HasPrefix(line, prefix) {
			fields := strings.Fields(line)
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			require.NoError(t, err)
			sum, isFound = sum+value, true
		}
	}
	require.True(t, isFound, "no metric starts with %q", prefix)
	return int(sum)
}

func (f fixture) countRequests(t *testing.T, mountIndex int, operation string) int {
	return f.readMetric(t, mountIndex, fmt.Sprintf("vulcan_mount_requests_total{operation=%q}", operation))
}

func requireRoot(t *testing.T) {
	require.Zero(t, os.Geteuid(), "this test needs root")
}

func requirePrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		_, err := exec.LookPath(program)
		require.NoError(t, err, "run scripts/install-test-dependencies")
	}
}

// runShell runs a bash script in directory and returns its standard output.
func runShell(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	script = `cd "$0"; ` + script
	command := exec.CommandContext(t.Context(), "bash",
		append([]string{"-euo", "pipefail", "-c", script, directory}, arguments...)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s%s", script, output, &stderr)
	return string(output)
}

func openFile(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func saveFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

func appendToFile(t *testing.T, path, content string) {
	t.Helper()
	file := openFile(t, path, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeString(t, file, content)
	require.NoError(t, file.Close())
}

func writeString(t *testing.T, file *os.File, content string) {
	t.Helper()
	_, err := file.WriteString(content)
	require.NoError(t, err)
}

func writeStringAt(t *testing.T, file *os.File, content string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(content), offset)
	require.NoError(t, err)
}

func loadFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// readWholeFile reads from offset 0 without moving the file's position.
func readWholeFile(t *testing.T, file *os.File) string {
	t.Helper()
	content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
	require.NoError(t, err)
	return string(content)
}

// requireSameBytes compares large contents without printing them.
func requireSameBytes(t *testing.T, expected, actual string) {
	t.Helper()
	require.Equal(t, len(expected), len(actual), "length")
	require.True(t, expected == actual, "the contents differ")
}

func mapFile(t *testing.T, file *os.File, length, protection int) []byte {
	t.Helper()
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, protection, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	return mapping
}

func statPath(t *testing.T, path string) (status unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Lstat(path, &status))
	return status
}

func statFile(t *testing.T, file *os.File) (status unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Fstat(int(file.Fd()), &status))
	return status
}

func makeRandomContent(size int) string {
	var seed [32]byte
	copy(seed[:], strconv.FormatUint(rand.Uint64(), 16))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content)
	return string(content)
}

// waitUntil polls isDone on the test's goroutine, so that it may use require.
func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}
