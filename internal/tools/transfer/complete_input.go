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
// this file return io.EOF only with evidence that the input is complete, so PutStream saves no partial input.

// StartProducer runs script in bash, with the stdin and stderr of this process, and returns a reader of its output.
// The reader fails instead of ending if the script or a stage of its pipelines fails. The end of ctx kills bash.
func StartProducer(ctx context.Context, script string) (io.Reader, error) {
	producer := exec.CommandContext(ctx, "bash", "-o", "errexit", "-o", "pipefail", "-c", "--", script)
	producer.Stdin, producer.Stderr = os.Stdin, os.Stderr
	output, err := producer.StdoutPipe()
	if err == nil {
		err = producer.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the command %q: %w", script, err)
	}
	return producerReader{script, output, sync.OnceValue(producer.Wait)}, nil
}

type producerReader struct {
	script      string
	output      io.Reader
	waitForExit func() error
}

func (r producerReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.output.Read(buffer)
	if errors.Is(err, io.EOF) && r.waitForExit() != nil {
		err = fmt.Errorf("the command %q failed, so its output was not saved: %w", r.script, r.waitForExit())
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
