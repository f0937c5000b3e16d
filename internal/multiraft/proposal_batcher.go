package multiraft

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

// maxBatchDelay bounds the wait for a batch with a slow disk, link or group. The executor checks it at each of its
// rounds, which are frequent during a CPU shortage and at most a tick apart. A timer would cost a wake-up per batch.
const maxBatchDelay = time.Millisecond

// proposalBatcher makes the proposals of all groups share envelopes, log records and wake-ups while the node is short
// of CPU. As in Nagle's algorithm, those that arrive during the commit of one batch form the next, so a lone caller
// never waits. It is accessed in the executor only.
type proposalBatcher struct {
	isEnabled bool
	queue     []*queuedProposal
	// batchNumber identifies the latest batch, of which runningCount proposals are incomplete.
	batchNumber  uint64
	runningCount int
	startTime    time.Time
}

// queuedProposal is the core.Waiter of a proposal.
type queuedProposal struct {
	batcher     *proposalBatcher
	group       ids.GroupID
	term        uint64
	command     []byte
	waiter      core.Waiter
	batchNumber uint64
}

func (p *queuedProposal) Complete(value any, term uint64, err error) {
	if p.batchNumber == p.batcher.batchNumber {
		p.batcher.runningCount--
	}
	p.waiter.Complete(value, term, err)
}

// proposeFunction is core.Node.Propose.
type proposeFunction func(group ids.GroupID, term uint64, command []byte, waiter core.Waiter)

func (b *proposalBatcher) addProposal(group ids.GroupID, term uint64, command []byte, waiter core.Waiter) {
	b.queue = append(b.queue, &queuedProposal{batcher: b, group: group, term: term, command: command, waiter: waiter})
}

// releaseIfDue runs at the end of each round's inputs.
func (b *proposalBatcher) releaseIfDue(propose proposeFunction) {
	if len(b.queue) > 0 && (!b.isEnabled || b.runningCount == 0 || time.Since(b.startTime) >= maxBatchDelay) {
		b.releaseBatch(propose)
	}
}

func (b *proposalBatcher) releaseBatch(propose proposeFunction) {
	b.batchNumber, b.runningCount, b.startTime = b.batchNumber+1, len(b.queue), time.Now()
	for _, p := range b.queue {
		p.batchNumber = b.batchNumber
		propose(p.group, p.term, p.command, p)
	}
	clear(b.queue)
	b.queue = b.queue[:0]
}
