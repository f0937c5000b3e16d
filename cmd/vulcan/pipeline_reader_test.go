package main

import (
	"cmp"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// terminatedProducer ends as the producer of a pipeline does at a signal to the process group.
type terminatedProducer struct{}

func (terminatedProducer) Read([]byte) (int, error) {
	return 0, cmp.Or(syscall.Kill(os.Getpid(), syscall.SIGTERM), io.EOF)
}

func TestPipelineReaderReportsNoEndOfInputAfterASignal(t *testing.T) {
	for range 20 {
		ctx, stop := signal.NotifyContext(t.Context(), syscall.SIGTERM)
		contents, err := io.ReadAll(newPipelineReader(ctx, strings.NewReader("complete")))
		require.NoError(t, err)
		require.Equal(t, "complete", string(contents))

		_, err = io.ReadAll(newPipelineReader(ctx, terminatedProducer{}))
		require.Error(t, cmp.Or(err, ctx.Err()), "PutStream would save the input")
		stop()
	}
}

func TestPipelineReaderFailsAfterASignalThatTheRuntimeIgnores(t *testing.T) {
	for _, number := range []syscall.Signal{
		syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGXCPU, syscall.SIGALRM,
		syscall.SIGXFSZ, syscall.SIGVTALRM, syscall.SIGIO, syscall.SIGPWR,
	} {
		require.NoError(t, syscall.Kill(os.Getpid(), number))
		_, err := io.ReadAll(newPipelineReader(t.Context(), strings.NewReader("partial")))
		require.ErrorContains(t, err, number.String())
	}
}

func TestPipelineReaderAcceptsASignalThatTheJobIgnores(t *testing.T) {
	if os.Getenv("VULCAN_TEST_IS_CHILD") == "" {
		output, err := exec.CommandContext(t.Context(), "sh", "-c",
			`trap '' USR1; true | VULCAN_TEST_IS_CHILD=1 "$0" -test.run "$1"`, os.Args[0], t.Name()).CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGUSR1))
	_, err := io.ReadAll(newPipelineReader(t.Context(), strings.NewReader("complete")))
	require.NoError(t, err)
}

func TestPipelineReaderFailsAfterSIGPIPE(t *testing.T) {
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGPIPE))
	_, err := io.ReadAll(newPipelineReader(t.Context(), strings.NewReader("partial")))
	knownbug.ExpectFailure(t, "commands-1", err == nil, "put saves the partial input")
}

func TestPipelineReaderFailsAfterARealTimeSignal(t *testing.T) {
	const realTimeSignal = syscall.Signal(40)
	require.NoError(t, syscall.Kill(os.Getpid(), realTimeSignal))
	_, err := io.ReadAll(newPipelineReader(t.Context(), strings.NewReader("partial")))
	knownbug.ExpectFailure(t, "members-2", err == nil, "put saves the partial input")
}

func TestPipelineReaderUsesItsInheritedSignalDisposition(t *testing.T) {
	if os.Getenv("VULCAN_TEST_IS_CHILD") != "" {
		t.Logf("isFatal=%t", fatalSignalMask&(1<<(syscall.SIGUSR1-1)) != 0)
		return
	}
	for script, symptom := range map[string]string{
		`(trap '' USR1; exec "$@"); exit $?`:              "isFatal=true",
		`trap '' USR1; (trap - USR1; exec "$@"); exit $?`: "isFatal=false",
	} {
		output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh",
			"env", "VULCAN_TEST_IS_CHILD=1", os.Args[0], "-test.v", "-test.run", t.Name()).CombinedOutput()
		require.NoError(t, err, string(output))
		knownbug.ExpectFailure(t, "members-2", strings.Contains(string(output), symptom),
			"put uses its parent's disposition of SIGUSR1 in "+script)
	}
}
