package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Process describes a node on this machine.
type Process struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// PID is 0 if the node is not running.
	PID            int    `json:"pid"`
	Address        string `json:"address"`
	DataDirectory  string `json:"data_dir"`
	MountPath      string `json:"mount_path"`
	MetricsAddress string `json:"metrics_address"`
}

// ListProcesses describes nodes.
func (c *Cluster) ListProcesses(nodes []Node) ([]Process, error) {
	processes := make([]Process, len(nodes))
	for index, node := range nodes {
		pid, err := c.GetPID(node)
		if err != nil {
			return nil, err
		}
		processes[index] = Process{
			Name: node.Name, Role: node.Role, PID: pid, Address: node.Address,
			DataDirectory: c.GetDataDirectory(node), MountPath: c.GetMountPath(node),
			MetricsAddress: node.MetricsAddress,
		}
	}
	return processes, nil
}

// GetPID returns the process id of a node, or 0 if it is not running. The node
// holds a lock on its pid file, so a reused process id is never mistaken for it.
func (c *Cluster) GetPID(node Node) (int, error) {
	pidFile, err := os.Open(c.getPIDPath(node))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer pidFile.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(pidFile.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0, err
	}
	var pid int
	if _, err := fmt.Fscan(pidFile, &pid); err != nil {
		return 0, fmt.Errorf("%s is being started by another command: read %s: %w", node.Name, pidFile.Name(), err)
	}
	return pid, nil
}

// StartNode starts a node that is not running, and does not wait for it to
// serve. The process outlives the caller.
func (c *Cluster) StartNode(node Node) error {
	for _, directory := range []string{filepath.Dir(c.getPIDPath(node)), filepath.Dir(c.GetLogPath(node))} {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
	}
	if node.Role == RoleMount {
		if err := c.createMountPoint(node); err != nil {
			return err
		}
	}
	pidFile, err := os.OpenFile(c.getPIDPath(node), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer pidFile.Close()
	if err := unix.FcntlFlock(pidFile.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return fmt.Errorf("%s is already running: lock %s: %w", node.Name, pidFile.Name(), err)
	}
	if err := pidFile.Truncate(0); err != nil {
		return err
	}
	logFile, err := os.OpenFile(c.GetLogPath(node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	defer logFile.Close()

	arguments := []string{c.Executable, string(node.Role), "--config", c.GetConfigPath(node)}
	if node.Role == RoleMount && c.MountExecutable != "" {
		arguments[0] = c.MountExecutable
	}
	if node.Role == RoleS3 {
		if arguments, err = c.getS3Arguments(node); err != nil {
			return err
		}
	}
	if c.GetCommandPrefix != nil {
		arguments = append(c.GetCommandPrefix(node), arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = "/"
	// A later duplicate wins, so the caller's own GOMAXPROCS takes precedence.
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(c.getProcessorShare(node))}, os.Environ()...)
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = []*os.File{pidFile} // The child inherits the lock.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := startWithTimerSlack(command); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	go command.Wait() //nolint:errcheck // This only reaps the child; its log explains an exit.
	_, err = pidFile.WriteString(strconv.Itoa(command.Process.Pid) + "\n")
	return err
}

// getProcessorShare returns the GOMAXPROCS of a node that shares its machine.
// With the default, every node wakes a thread per core to look for work.
func (c *Cluster) getProcessorShare(node Node) int {
	const minShare, oversubscription = 4, 3
	coreCount := runtime.GOMAXPROCS(0)
	neighbours := filterNodes(c.Nodes, func(other Node) bool { return other.Host == node.Host && other != node })
	share := oversubscription * coreCount / (len(neighbours) + 1)
	if node.Role == RoleMeta {
		// Three metadata nodes must be able to use the whole machine.
		share = max(share, coreCount/3)
	}
	return min(max(share, minShare), coreCount)
}

// SignalNode sends signal to a node if it is running.
func (c *Cluster) SignalNode(node Node, signal syscall.Signal) error {
	pid, err := c.GetPID(node)
	if pid == 0 {
		return err
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %s to %s (pid %d): %w", unix.SignalName(signal), node.Name, pid, err)
	}
	return nil
}

// readLogTail returns the last lines of a node's log.
func (c *Cluster) readLogTail(node Node) string {
	const lineCount = 5
	contents, err := os.ReadFile(c.GetLogPath(node))
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(contents), []byte("\n"))
	return string(bytes.Join(lines[max(len(lines)-lineCount, 0):], []byte("\n")))
}
