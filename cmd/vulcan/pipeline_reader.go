package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// signalDeliveryTimeout bounds the wait for a signal that a thread keeps blocked.
const signalDeliveryTimeout = time.Second

// ignoredSignals receives the signals that end most producers, but that the Go runtime ignores.
var ignoredSignals = make(chan os.Signal, 1)

// fatalSignalMask has the bits of those signals, and of SIGINT and SIGTERM.
var fatalSignalMask uint64 = 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGTERM-1)

func init() {
	// The producer inherits SIG_IGN from the shell. So does this process, but the runtime overwrites it.
	inheritedMask := readSignalMask(fmt.Sprintf("/proc/%d/status", os.Getppid()), "SigIgn")
	for _, number := range []syscall.Signal{
		syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGXCPU, syscall.SIGALRM,
		syscall.SIGXFSZ, syscall.SIGVTALRM, syscall.SIGIO, syscall.SIGPWR,
	} {
		if bit := uint64(1) << (number - 1); inheritedMask&bit == 0 {
			fatalSignalMask |= bit
			signal.Notify(ignoredSignals, number)
		}
	}
}

// pipelineReader reports no io.EOF if the signal that ended the producer has reached this process too.
// The runtime cancels ctx only later, when the incomplete input would already be saved.
type pipelineReader struct {
	ctx     context.Context
	source  io.Reader
	signals chan os.Signal
}

// newPipelineReader requires that SIGINT and SIGTERM cancel ctx.
func newPipelineReader(ctx context.Context, source io.Reader) pipelineReader {
	reader := pipelineReader{ctx, source, make(chan os.Signal, 1)}
	signal.Notify(reader.signals, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { signal.Stop(reader.signals) }) // A second signal must end the process.
	return reader
}

func (r pipelineReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	if !errors.Is(err, io.EOF) {
		return byteCount, err
	}
	// A signal is briefly neither pending nor blocked, so one check is not sufficient.
	for deadline, idleCount := time.Now().Add(signalDeliveryTimeout), 0; idleCount < 2 && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
		if idleCount++; isSignalInDelivery() {
			idleCount = 0
		}
	}
	signal.Stop(r.signals) // This waits for the signals whose handlers have run.
	if len(ignoredSignals) > 0 {
		return byteCount, fmt.Errorf("the input may be incomplete after the signal %q", <-ignoredSignals)
	}
	if len(r.signals) == 0 {
		return byteCount, err
	}
	<-r.ctx.Done()
	return byteCount, context.Cause(r.ctx)
}

// isSignalInDelivery reports whether a fatal signal is pending, or is blocked, as it is during any handler.
func isSignalInDelivery() bool {
	paths, _ := filepath.Glob("/proc/self/task/*/status")
	return slices.ContainsFunc(paths, func(path string) bool {
		return readSignalMask(path, "ShdPnd", "SigBlk")&fatalSignalMask != 0
	})
}

// readSignalMask returns the union of the masks fieldNames in statusPath, or 0 if that task has exited.
func readSignalMask(statusPath string, fieldNames ...string) (union uint64) {
	status, _ := os.ReadFile(statusPath)
	for line := range strings.Lines(string(status)) {
		if name, value, _ := strings.Cut(line, ":"); slices.Contains(fieldNames, name) {
			mask, _ := strconv.ParseUint(strings.TrimSpace(value), 16, 64)
			union |= mask
		}
	}
	return union
}
