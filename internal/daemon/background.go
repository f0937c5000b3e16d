package daemon

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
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
// session, and returns when that process calls reportReady.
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
	markDescriptorsCloseOnExec()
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

// markDescriptorsCloseOnExec keeps a child from inheriting the descriptors that this process
// inherited. A daemon that held its caller's pipe or lock file would block that caller forever.
func markDescriptorsCloseOnExec() {
	entries, _ := os.ReadDir("/proc/self/fd") // A mount also starts without /proc.
	for _, entry := range entries {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil && descriptor > unix.Stderr {
			syscall.CloseOnExec(descriptor)
		}
	}
}

// reportReady lets the parent's StartInBackground return, or systemd's start of a unit with Type=notify.
// A successor also reports that it is the unit's main process now.
func reportReady(isSuccessor bool) {
	if socketPath := os.Getenv("NOTIFY_SOCKET"); socketPath != "" {
		if err := notifyServiceManager(socketPath, isSuccessor); err != nil {
			slog.Error("cannot report the start to systemd", "socket", socketPath, "error", err)
		}
	}
	if IsBackgroundChild() {
		_ = os.Chdir("/") // A long-lived process must not keep its parent's directory busy.
		syscall.CloseOnExec(readyDescriptor)
		if err := releaseCapturedStderr(); err != nil {
			slog.Warn("the log stays on the standard error of the parent", "error", err)
		}
		pipe := os.NewFile(readyDescriptor, "ready")
		_, _ = pipe.Write([]byte{0}) // The parent may have been killed.
		pipe.Close()
	}
}

func notifyServiceManager(socketPath string, isSuccessor bool) error {
	connection, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Name: socketPath})
	if err != nil {
		return err
	}
	defer connection.Close()
	message := []byte("READY=1")
	if isSuccessor {
		message = fmt.Appendf(message, "\nMAINPID=%d", os.Getpid())
	}
	_, err = connection.Write(message)
	return err
}

// releaseCapturedStderr moves the log to syslog if the standard error is a pipe or
// socket, whose reader would otherwise wait until this process exits. It goes through
// logger(1), which outlives a crash of this process and so records its report.
func releaseCapturedStderr() error {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return err
	}
	status := info.Sys().(*syscall.Stat_t)
	if os.Getenv("JOURNAL_STREAM") == fmt.Sprintf("%d:%d", status.Dev, status.Ino) {
		return nil
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	logger := exec.Command("logger", "-t", "vulcan")
	logger.Stdin = reader
	if err := logger.Start(); err != nil {
		slog.Warn("the log is discarded, because the standard error is captured and logger failed", "error", err)
		if writer, err = os.OpenFile(os.DevNull, os.O_WRONLY, 0); err != nil {
			return err
		}
		defer writer.Close()
	}
	return unix.Dup3(int(writer.Fd()), unix.Stderr, 0)
}
