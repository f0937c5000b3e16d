package main

import (
	"cmp"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
	for _, number := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGXCPU, syscall.SIGALRM} {
		require.NoError(t, syscall.Kill(os.Getpid(), number))
		_, err := io.ReadAll(newPipelineReader(t.Context(), strings.NewReader("partial")))
		require.ErrorContains(t, err, number.String())
	}
}
