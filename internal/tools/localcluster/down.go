package localcluster

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

// stopTimeout is how long a node has to exit after each signal. A metadata node's handover takes up to 18 s.
const stopTimeout = 20 * time.Second

// Down unmounts and stops nodes, and keeps their data. Mounts stop first, so
// that they can still save and close their sessions.
func (c *Cluster) Down(nodes []Node) error {
	var failures []error
	for _, role := range []Role{RoleS3, RoleMount, RoleStorage, RoleMeta} {
		tier := filterNodes(nodes, func(node Node) bool { return node.Role == role })
		if c.stopNodes(tier, syscall.SIGTERM) != nil {
			failures = append(failures, c.KillNodes(tier))
		}
	}
	for _, node := range nodes {
		if node.Role == RoleMount {
			failures = append(failures, c.detachMount(node))
		}
	}
	return errors.Join(failures...)
}

// KillNodes sends SIGKILL to nodes and waits until they have exited.
func (c *Cluster) KillNodes(nodes []Node) error {
	return c.stopNodes(nodes, syscall.SIGKILL)
}

func (c *Cluster) stopNodes(nodes []Node, signal syscall.Signal) error {
	for _, node := range nodes {
		// A paused process handles no other signal than SIGKILL.
		if err := errors.Join(c.SignalNode(node, signal), c.SignalNode(node, syscall.SIGCONT)); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(stopTimeout)
	for len(nodes) > 0 {
		pid, err := c.GetPID(nodes[0])
		switch {
		case err != nil:
			return err
		case pid == 0:
			nodes = nodes[1:]
		case time.Now().After(deadline):
			return fmt.Errorf("%s (pid %d) still runs %s after the signal %q", nodes[0].Name, pid, stopTimeout, signal)
		default:
			time.Sleep(pollInterval)
		}
	}
	return nil
}
