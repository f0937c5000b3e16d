package raftcluster

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const handoverTimeout = 10 * time.Second

// TransferPreparer is a state machine that can delay a transfer, as core.Options.PrepareTransfer does.
type TransferPreparer interface {
	PrepareTransfer() (isReady bool)
}

func (h *host) prepareTransfer(group ids.GroupID) (isReady bool) {
	preparer, isPreparer := h.replicas[group].Machine.(TransferPreparer)
	return !isPreparer || preparer.PrepareTransfer()
}

// RestartNodeAfterHandover is a fault for InjectFaults: the planned restart of a node.
func (c *Cluster) RestartNodeAfterHandover() {
	node := c.drawTarget()
	if h := node.host; h != nil {
		h.process.After(0, func() { h.submitInput(h.core.BeginHandover) })
		if c.world.WaitUntil(handoverTimeout, h.core.IsHandoverComplete) {
			c.world.Counters["complete handover"]++
		}
		c.restartNode(node)
	}
}
