package localcluster

import (
	"fmt"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may fire the timers of a node. It equals TimerSlackNSec of the systemd units.
// The Go runtime's monitor thread sleeps for 20 µs at a time while any goroutine is in a system call, and the slack
// reduces its wake-ups (journal/scheduler-overhead.md).
const timerSlack = 500 * time.Microsecond

// startWithTimerSlack starts command with timerSlack, which a process inherits from the thread that forks it.
func startWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack to %s: %w", timerSlack, err)
	}
	// The value 0 restores the thread's default slack.
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}
