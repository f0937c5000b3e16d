package lifecycle

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// A notification waits uninterruptibly for locks that unanswered requests hold. If the mount is killed meanwhile,
// that thread keeps /dev/fuse open, so the kernel never fails those requests, and neither the mount nor its
// callers can exit. The watchdog is a child process that aborts the connection when the mount dies.

// watchdogScript has the connection's abort file as its output. It ends at SIGUSR1, or with its input.
const watchdogScript = `trap '' HUP INT QUIT TERM; trap 'echo 1; exit' USR1; read -r line; exit 0`

func (m *Mount) startWatchdog(openFile func() (*os.File, error), stopped <-chan struct{}) {
	abortFile, err := openFile()
	m.abortFile = abortFile
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan struct{})
	m.StopWatchdog = func() {
		cancel()
		<-exited
		// To AbortKilledMounts, the threads of a normal exit look killed, and the connection may outlive this process.
		abortFile.Close()
	}
	go func() {
		<-stopped
		cancel()
	}()
	go func() {
		if err == nil {
			defer func() {
				<-stopped // AbortKilledMounts needs the descriptor after the child has died.
				abortFile.Close()
			}()
			err = runWatchdog(abortFile, ctx.Done())
		}
		close(exited)
		if err != nil {
			m.logger.Warn("the mount has no watchdog, so a kill may leave its callers blocked", "error", err)
		}
	}()
}

// runWatchdog runs the child until stopped is closed.
func runWatchdog(abortFile *os.File, stopped <-chan struct{}) error {
	// The kernel sends Pdeathsig when this thread exits, even if another thread of the process cannot.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	child := exec.Command("/bin/sh", "-c", watchdogScript, "vulcan-watchdog")
	child.Env, child.Dir, child.Stdout = []string{}, "/", abortFile
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGUSR1, Setpgid: true}
	input, err := child.StdinPipe()
	if err != nil {
		return err
	}
	go func() {
		<-stopped
		input.Close()
	}()
	return child.Run()
}

// openAbortFile opens the file of fusectl that aborts the connection of a mount. It sends no request.
func openAbortFile(getDevice func() (uint64, error)) (*os.File, error) {
	device, err := getDevice()
	if err != nil {
		return nil, err
	}
	const controlDirectory = "/sys/fs/fuse/connections"
	abortPath := fmt.Sprintf("%s/%d/abort", controlDirectory, unix.Minor(device))
	file, err := os.OpenFile(abortPath, os.O_WRONLY, 0)
	if err != nil && os.Geteuid() == 0 { // A container usually has no mount of fusectl.
		err = runInPrivateMountNamespace(func() (err error) {
			if err := unix.Mount("fusectl", controlDirectory, "fusectl", 0, ""); err != nil {
				return fmt.Errorf("mount fusectl at %s: %w", controlDirectory, err)
			}
			file, err = os.OpenFile(abortPath, os.O_WRONLY, 0)
			return err
		})
	}
	return file, err
}
