package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	pauseTimeout      = time.Minute
	pausePollInterval = time.Millisecond
)

// runningStatePattern matches the status of a thread that can still execute its program. One that waits for a page
// lock (D) stops only when it returns from the kernel.
var runningStatePattern = regexp.MustCompile(`(?m)^State:\s+[RS]`)

// SignalNode sends signal to a node if it is running. After SIGSTOP it waits until the node has stopped, because the
// other threads of a process still answer requests until the one that receives the signal gets a CPU.
func (c *Cluster) SignalNode(node localcluster.Node, signal syscall.Signal) error {
	if err := c.Cluster.SignalNode(node, signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	pid, err := c.GetPID(node)
	if pid == 0 {
		return err
	}
	for deadline := time.Now().Add(pauseTimeout); hasRunningThread(pid); time.Sleep(pausePollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s (pid %d) still has a running thread %s after SIGSTOP", node.Name, pid, pauseTimeout)
		}
	}
	return nil
}

func hasRunningThread(pid int) bool {
	statusPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	return slices.ContainsFunc(statusPaths, func(path string) bool {
		status, _ := os.ReadFile(path) // The thread may have exited.
		return runningStatePattern.Match(status)
	})
}
