package posix

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// blockedCallDuration is how long a test observes that a call does not return. It exceeds the time in which a
// mount notices a killed caller.
const blockedCallDuration = time.Second

// steppedProgram is a Python process, with its children, that exchanges lines with the test. Unlike the test, it
// can fork, and can be killed.
type steppedProgram struct {
	t       *testing.T
	command *exec.Cmd
	input   io.Writer
	lines   chan string
}

const steppedProgramPrelude = `
import ctypes, fcntl, mmap, os, signal, sqlite3, subprocess, sys, threading, time
def send_line(text):
    os.write(1, b"%s\n" % str(text).encode())
def wait_for_resume():
    assert os.read(0, 1)
`

// startSteppedProgram runs program in directory, in a process group that ends with the test.
func startSteppedProgram(t *testing.T, directory, program string, arguments ...string) *steppedProgram {
	requirePrograms(t, "python3")
	command := exec.Command("python3", append([]string{"-I", "-c", steppedProgramPrelude + program}, arguments...)...)
	inputReader, inputWriter, err := os.Pipe()
	require.NoError(t, err)
	defer inputReader.Close()
	outputReader, outputWriter, err := os.Pipe()
	require.NoError(t, err)
	defer outputWriter.Close()
	command.Dir, command.Stdin, command.Stdout, command.Stderr = directory, inputReader, outputWriter, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	p := &steppedProgram{t: t, command: command, input: inputWriter, lines: make(chan string, kibibyte)}
	go func() {
		defer close(p.lines)
		defer outputReader.Close()
		for scanner := bufio.NewScanner(outputReader); scanner.Scan(); {
			p.lines <- scanner.Text()
		}
	}()
	t.Cleanup(func() {
		inputWriter.Close()
		if command.ProcessState == nil { // Otherwise the id may have been reused.
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
			_ = command.Wait()
		}
	})
	return p
}

// resumeProgram ends one call of wait_for_resume.
func (p *steppedProgram) resumeProgram() {
	p.t.Helper()
	_, err := io.WriteString(p.input, "\n")
	require.NoError(p.t, err)
}

// readLine returns the argument of the next call of send_line.
func (p *steppedProgram) readLine() string {
	p.t.Helper()
	select {
	case line, isOpen := <-p.lines:
		require.True(p.t, isOpen, "the program has exited")
		return line
	case <-time.After(waitTimeout):
		require.FailNow(p.t, "timed out waiting for a line of the program")
		return ""
	}
}

func (p *steppedProgram) requireLine(expected string) {
	p.t.Helper()
	require.Equal(p.t, expected, p.readLine())
}

// mountWaitPattern matches the kernel functions that sleep for a FUSE reply or a page's writeback.
const mountWaitPattern = `request_wait_answer|fuse_|folio_wait`

// waitUntilBlockedInMount waits until a thread of the process sleeps in such a function.
func waitUntilBlockedInMount(t *testing.T, processID int) {
	t.Helper()
	waitUntilBlocked(t, processID, mountWaitPattern)
}

// waitUntilBlocked waits until a thread of the process sleeps in a kernel function that matches pattern.
func waitUntilBlocked(t *testing.T, processID int, pattern string) {
	t.Helper()
	blockingFunction := regexp.MustCompile(pattern)
	waitUntil(t, "the process sleeps in "+pattern, func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/wchan", processID))
		return slices.ContainsFunc(paths, func(path string) bool {
			function, _ := os.ReadFile(path) // The thread may have exited.
			return blockingFunction.Match(function)
		})
	})
}

// requireNoLine fails if the program sends a line within blockedCallDuration.
func (p *steppedProgram) requireNoLine() {
	p.t.Helper()
	select {
	case line := <-p.lines:
		require.FailNow(p.t, "the program is not blocked", "it has sent the line %q", line)
	case <-time.After(blockedCallDuration):
	}
}

// killProcess kills the program's first process, and waits for its exit.
func (p *steppedProgram) killProcess() {
	p.t.Helper()
	require.NoError(p.t, p.command.Process.Kill())
	require.ErrorContains(p.t, p.command.Wait(), "killed")
}

func (p *steppedProgram) waitForExit() {
	p.t.Helper()
	require.NoError(p.t, p.command.Wait())
}
