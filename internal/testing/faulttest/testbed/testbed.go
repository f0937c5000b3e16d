// Package testbed runs a cluster of real processes on one machine and breaks it: it kills
// and pauses nodes, steps their clocks, cuts and degrades their links, and erases, rolls
// back, corrupts, fills, freezes and powers off their disks.
//
// A testbed exists only inside the sandbox of RunInSandbox, so its networks and mounts are
// private, and no process outlives it.
package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	// RecoveryTimeout bounds the wait for nodes to serve, and for repair to finish.
	RecoveryTimeout = 3 * time.Minute
	pollInterval    = 200 * time.Millisecond
)

// Node is one process of the cluster.
type Node = localcluster.Node

// Options configures a testbed.
type Options struct {
	// Directory must be absent or empty.
	Directory string
	// Executable is the vulcan binary.
	Executable                          string
	MetaCount, StorageCount, MountCount int
	// Configure, if set, edits each node's configuration.
	Configure func(Node, *config.File)
	// UseLoopDisks puts each server's data on its own loop device, which CutPower, FailDisks,
	// FreezeDisks and FillDisks need. It requires root.
	UseLoopDisks bool
	// ThrottledRole, if set, gives the first server of that role the disk that ThrottleDisk needs.
	// It requires root, and excludes UseLoopDisks.
	ThrottledRole localcluster.Role
	Logger        *slog.Logger
}

// Testbed is a running cluster in which every node has its own network namespace.
// Its methods are not safe for concurrent use, except NewCommand and RunCommand.
type Testbed struct {
	*localcluster.Cluster
	Meta, Storage, Mounts []Node
	MountPaths            []string

	logger         *slog.Logger
	paused, killed []Node
	// throttledImages has the disks that ThrottleDisk can slow down, by node name.
	throttledImages map[string]*throttledImage

	networkRepairs, diskRepairs, clockRepairs repairList
}

// Start creates a cluster and returns when it serves.
func Start(ctx context.Context, options Options) (*Testbed, error) {
	if !IsInSandbox() {
		return nil, errors.New("a testbed changes routes and mounts, so it runs only inside RunInSandbox")
	}
	hosts, err := createHosts(options.MetaCount + options.StorageCount + options.MountCount)
	if err != nil {
		return nil, err
	}
	takeTier := func(count int) localcluster.Tier {
		tier := localcluster.Tier{Count: count, Hosts: hosts[:count]}
		hosts = hosts[count:]
		return tier
	}
	cluster, err := localcluster.Create(options.Directory, localcluster.Spec{
		Meta: takeTier(options.MetaCount), Storage: takeTier(options.StorageCount), Mount: takeTier(options.MountCount),
		Configure: options.Configure,
	})
	if err != nil {
		return nil, err
	}
	cluster.Executable = options.Executable
	t := &Testbed{
		Cluster:    cluster,
		Meta:       cluster.ListNodes(localcluster.RoleMeta),
		Storage:    cluster.ListNodes(localcluster.RoleStorage),
		Mounts:     cluster.ListNodes(localcluster.RoleMount),
		MountPaths: cluster.ListMountPaths(cluster.Nodes),
		logger:     options.Logger,
	}
	cluster.GetCommandPrefix = func(node Node) []string {
		return append(clockoffset.GetCommandPrefix(t.getClockOffsetPath(node)),
			"nsenter", "--net=/run/netns/"+node.Host)
	}
	if options.UseLoopDisks {
		if err := forEach(t.ListServers(), t.createLoopDisk); err != nil {
			return nil, err
		}
	}
	if options.ThrottledRole != "" {
		if err := t.createThrottledDisk(cluster.ListNodes(options.ThrottledRole)[0]); err != nil {
			return nil, err
		}
	}
	return t, t.StartStoppedNodes(ctx)
}

// ListServers returns the metadata and storage nodes.
func (t *Testbed) ListServers() []Node {
	return t.Nodes[: len(t.Meta)+len(t.Storage) : len(t.Meta)+len(t.Storage)]
}

func forEach(nodes []Node, action func(Node) error) error {
	for _, node := range nodes {
		if err := action(node); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	return nil
}

func listNames(nodes []Node) string {
	return joinFields(nodes, func(node Node) string { return node.Name })
}

func joinFields(nodes []Node, getField func(Node) string) string {
	fields := make([]string, len(nodes))
	for index, node := range nodes {
		fields[index] = getField(node)
	}
	return strings.Join(fields, ",")
}

// StartStoppedNodes starts every node that is not running, and waits until all serve.
func (t *Testbed) StartStoppedNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	start := time.Now()
	err := t.Up(ctx, t.Nodes)
	if err == nil {
		t.killed = nil
		t.logger.Info("all nodes serve", "after", time.Since(start).Round(time.Millisecond))
	}
	return err
}

// Kill ends nodes with SIGKILL.
func (t *Testbed) Kill(nodes []Node) error {
	t.logger.Info("kill", "nodes", listNames(nodes))
	t.killed = append(t.killed, nodes...)
	return t.KillNodes(nodes)
}

// Pause stops nodes with SIGSTOP until Resume.
func (t *Testbed) Pause(nodes []Node) error {
	t.logger.Info("pause", "nodes", listNames(nodes))
	t.paused = append(t.paused, nodes...)
	return forEach(nodes, func(node Node) error { return t.SignalNode(node, syscall.SIGSTOP) })
}

// Resume continues the paused nodes.
func (t *Testbed) Resume() error {
	nodes := t.paused
	if t.paused = nil; len(nodes) > 0 {
		t.logger.Info("resume", "nodes", listNames(nodes))
	}
	return forEach(nodes, func(node Node) error { return t.SignalNode(node, syscall.SIGCONT) })
}

// SlowDown lets a node run for a tenth of delay after each pause of delay, until ctx ends.
func (t *Testbed) SlowDown(ctx context.Context, node Node, delay time.Duration) {
	t.logger.Info("slow down", "node", node.Name, "by", delay)
	go func() {
		for err := error(nil); err == nil; {
			err = errors.Join(t.SignalNode(node, syscall.SIGSTOP), Sleep(ctx, delay),
				t.SignalNode(node, syscall.SIGCONT), Sleep(ctx, delay/10))
		}
	}()
}

// NewCommand returns a vulcan command with the administrator's configuration.
func (t *Testbed) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, t.Executable, arguments...)
	command.Env = append(os.Environ(), config.EnvironmentVariable+"="+t.GetAdminConfigPath())
	return command
}

// RunCommand runs a vulcan command. The error holds its output.
func (t *Testbed) RunCommand(ctx context.Context, arguments ...string) error {
	return runCommand(t.NewCommand(ctx, arguments...))
}

func runCommand(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, bytes.TrimSpace(output[:min(len(output), 4000)]))
	}
	return nil
}

func runTool(arguments ...string) error {
	return runCommand(exec.Command(arguments[0], arguments[1:]...))
}

// WaitUntil calls check until it succeeds, and returns its last error after RecoveryTimeout.
func WaitUntil(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(RecoveryTimeout)
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", RecoveryTimeout, err)
		}
		if err := Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// Sleep is ctxtime.Sleep as a step of a fault: it returns the cause if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	ctxtime.Sleep(ctx, duration)
	return context.Cause(ctx)
}

// WaitUntilSucceeds repeats a vulcan command, such as status, until its exit code is 0.
func (t *Testbed) WaitUntilSucceeds(ctx context.Context, arguments ...string) error {
	start := time.Now()
	err := WaitUntil(ctx, func() error { return t.RunCommand(ctx, arguments...) })
	if err == nil {
		t.logger.Info("succeeded", "command", strings.Join(arguments, " "), "after",
			time.Since(start).Round(time.Millisecond))
	}
	return err
}

// CheckNodes returns an error if a node has logged a crash or a data race, or has exited
// without being killed.
func (t *Testbed) CheckNodes() error {
	return forEach(t.Nodes, func(node Node) error {
		log, err := os.ReadFile(t.GetLogPath(node))
		if report := localcluster.FindCrashReport(log); report != "" {
			return fmt.Errorf("logged %s", report)
		}
		if pid, _ := t.GetPID(node); pid == 0 && !slices.Contains(t.killed, node) {
			return fmt.Errorf("exited by itself; its log ends with:\n%s", log[max(0, len(log)-1000):])
		}
		return err
	})
}
