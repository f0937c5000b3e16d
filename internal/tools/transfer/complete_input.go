package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
)

// A pipe reports the end of its input in the same way whether its producer has finished or failed. The readers of
// this file return an error in place of io.EOF if the input is incomplete, so that PutStream does not save it.

// StartProducer runs script in bash, with the stdin and stderr of this process, and returns a reader of its output.
// The reader fails instead of ending if the script or a stage of its pipelines fails. The end of ctx kills bash.
func StartProducer(ctx context.Context, script string) (io.Reader, error) {
	producer := exec.CommandContext(ctx, "bash", "-o", "errexit", "-o", "pipefail", "-c", "--", script)
	return startProcess(producer, fmt.Sprintf("the command %q", script))
}

// RelayStdin returns a reader of stdin that fails instead of ending if a fatal signal has reached the pipeline.
// The Go runtime hides many such signals, so the input passes through a child with default dispositions. The kernel
// signals the newest member of a process group first, so that child cannot see the producer's exit before its signal.
func RelayStdin(ctx context.Context) (io.Reader, error) {
	return startProcess(exec.CommandContext(ctx, "cat"), "the relay of stdin")
}

func startProcess(producer *exec.Cmd, description string) (io.Reader, error) {
	producer.Stdin, producer.Stderr = os.Stdin, os.Stderr
	output, err := producer.StdoutPipe()
	if err == nil {
		err = producer.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", description, err)
	}
	return producerReader{description, output, sync.OnceValue(producer.Wait)}, nil
}

type producerReader struct {
	description string
	output      io.Reader
	waitForExit func() error
}

func (r producerReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.output.Read(buffer)
	if errors.Is(err, io.EOF) && r.waitForExit() != nil {
		err = fmt.Errorf("%s failed, so its output was not saved: %w", r.description, r.waitForExit())
	}
	return byteCount, err
}

// RequireSize returns a reader of source that fails unless source has exactly expectedSize bytes.
func RequireSize(source io.Reader, expectedSize uint64) io.Reader {
	return &sizedReader{source: source, expectedSize: expectedSize}
}

type sizedReader struct {
	source             io.Reader
	expectedSize, size uint64
}

func (r *sizedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.size += uint64(byteCount)
	if r.size > r.expectedSize {
		err = fmt.Errorf("the input exceeds the expected %d bytes, so it was not saved", r.expectedSize)
	} else if errors.Is(err, io.EOF) && r.size < r.expectedSize {
		err = fmt.Errorf("the input ended after %d of %d bytes, so it was not saved", r.size, r.expectedSize)
	}
	return byteCount, err
}
