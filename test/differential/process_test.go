package differential

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// interpreterVariable makes the test binary run the process on its standard input.
	interpreterVariable = "VULCAN_DIFFERENTIAL_INTERPRETER"
	programTimeout      = time.Minute
	slotCount           = 4
	noDescriptor        = -1
	unspecifiedResult   = "skipped: unspecified"
)

// results maps the ID of each call that returned to its result.
type results map[int]string

// process is the state of an interpreter. Programs run in processes of their own, because a
// mount treats a process and its descendants differently from others.
type process struct {
	// Paths are the file's paths on two mounts. In the reference run they are one local path.
	Paths       [2]string
	IsReference bool
	Program     program
	// Descriptors lack O_CLOEXEC, so a child process inherits them under the same numbers.
	Descriptors [slotCount]int

	mappings [slotCount]mapping
}

func (p process) newCommand(ctx context.Context) (*exec.Cmd, error) {
	input, err := json.Marshal(p)
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Env = append(os.Environ(), interpreterVariable+"=1", "GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0")
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	return command, err
}

// runProgram returns the results of the calls that returned, even with an error.
func runProgram(ctx context.Context, steps program, paths [2]string, isReference bool) (results, error) {
	ctx, cancel := context.WithTimeout(ctx, programTimeout)
	defer cancel()
	initial := process{Paths: paths, IsReference: isReference, Program: steps}
	for slot := range initial.Descriptors {
		initial.Descriptors[slot] = noDescriptor
	}
	command, err := initial.newCommand(ctx)
	if err != nil {
		return nil, err
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return unix.Kill(-command.Process.Pid, unix.SIGKILL) }
	output, err := command.Output()
	returned := results{}
	for line := range strings.Lines(string(output)) {
		prefix, result, _ := strings.Cut(strings.TrimSpace(line), " ")
		id, parseErr := strconv.Atoi(prefix)
		returned[id], err = result, errors.Join(err, parseErr)
	}
	return returned, errors.Join(err, ctx.Err())
}

// runInterpreter prints one line for each call: its ID and its result.
func runInterpreter() error {
	var p process
	if err := json.NewDecoder(os.Stdin).Decode(&p); err != nil {
		return err
	}
	runtime.LockOSThread()
	debug.SetPanicOnFault(true)
	for _, current := range p.Program {
		for _, c := range current.Calls {
			result, err := p.runCall(c)
			if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
				result = unix.ErrnoName(errno)
			} else if err != nil {
				return fmt.Errorf("%v: %w", c, err)
			}
			fmt.Println(c.ID, result)
		}
	}
	return nil
}

func (p *process) runCall(c call) (result any, err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			result = "SIGBUS"
		default:
			panic(failure)
		}
	}()
	if c.IsSkipped {
		return unspecifiedResult, nil
	}
	return implementations[c.Name](p, c, p.Descriptors[c.Slot])
}

// runChild returns when the child has exited, which closes its descriptors and removes its mappings.
func (p *process) runChild(c call, _ int) (any, error) {
	child := *p
	child.Program = c.Child
	command, err := child.newCommand(context.Background())
	if err != nil {
		return nil, err
	}
	command.Stdout = os.Stdout
	return 0, command.Run()
}
