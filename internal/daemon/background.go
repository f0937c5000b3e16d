package daemon

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

const (
	// backgroundVariable marks the child of StartInBackground.
	backgroundVariable = "VULCAN_BACKGROUND_CHILD"
	// readyDescriptor is the child's end of the pipe on which its parent waits.
	readyDescriptor = 3
)

// IsBackgroundChild reports whether StartInBackground started this process.
func IsBackgroundChild() bool {
	return os.Getenv(backgroundVariable) != ""
}

// StartInBackground runs the command line of this process again in a new
// session, and returns when that process calls ReportReady.
func StartInBackground(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	child := exec.Command(executable, os.Args[1:]...)
	child.Env = append(os.Environ(), backgroundVariable+"=1")
	child.Stderr, child.ExtraFiles = os.Stderr, []*os.File{writer}
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	err = child.Start()
	writer.Close()
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { _ = child.Process.Signal(syscall.SIGTERM) })
	defer stop()
	if _, err := reader.Read(make([]byte, 1)); err != nil {
		_ = child.Wait() // The child has printed its own error.
		return fmt.Errorf("the background process ended before it was ready: %s", child.ProcessState)
	}
	return nil
}

// ReportReady lets the parent's StartInBackground return, if there is one.
func ReportReady() {
	if IsBackgroundChild() {
		_ = os.Chdir("/") // A long-lived process must not keep its parent's directory busy.
		pipe := os.NewFile(readyDescriptor, "ready")
		_, _ = pipe.Write([]byte{0}) // The parent may have been killed.
		pipe.Close()
	}
}
