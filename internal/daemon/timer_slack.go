package daemon

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may fire the timers of a node. The Go
// runtime's monitor thread sleeps for 20 µs at a time while any goroutine is in
// a system call, which cost a tenth of a node's CPU (journal/scheduler-overhead.md).
const timerSlack = 500 * time.Microsecond

// raiseTimerSlack executes this program again with timerSlack, unless it has it.
// The slack is per thread, and the monitor thread starts before main, so it can
// only inherit the setting.
func raiseTimerSlack() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil {
		return fmt.Errorf("get the timer slack: %w", err)
	}
	// A process with a real-time scheduling policy has a slack of 0 and keeps it.
	if slack == 0 || time.Duration(slack) >= timerSlack {
		return nil
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack: %w", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", executable, unix.Exec(executable, os.Args, os.Environ()))
}
