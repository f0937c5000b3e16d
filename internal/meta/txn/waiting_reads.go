package txn

import (
	"container/list"
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A stat or a page of a listing needs an instant without intents, which a stream of transactions never leaves. A
// read that is blocked repeatedly therefore registers itself, and later prepares on its inode wait for it. They do
// not wait for later reads, so neither side starves. Only progress depends on this order.

// maxPrepareBackoffs bounds that wait to about 2 s. The read may be waiting for the prepare's own transaction.
const maxPrepareBackoffs = 90

// waitingRead is the registration of one read.
type waitingRead struct {
	driver *Driver
	inode  ids.Inode
	// element is nil until inode has blocked the read twice.
	element *list.Element
}

// recordBlock notes that an intent on inode, or on one of its entries, has blocked the read.
func (w *waitingRead) recordBlock(inode ids.Inode) {
	if inode != w.inode {
		w.unregister()
		w.inode = inode
		return
	}
	if inode == 0 || w.element != nil {
		return
	}
	d := w.driver
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.mu.waitingReads[inode] == nil {
		d.mu.waitingReads[inode] = list.New()
	}
	w.element = d.mu.waitingReads[inode].PushBack(d.readSequence.Add(1))
}

func (w *waitingRead) unregister() {
	if w.element == nil {
		return
	}
	d := w.driver
	d.mu.Lock()
	defer d.mu.Unlock()
	reads := d.mu.waitingReads[w.inode]
	if reads.Remove(w.element); reads.Len() == 0 {
		delete(d.mu.waitingReads, w.inode)
	}
	w.element = nil
}

// waitForEarlierReads returns when the reads that now wait on the inodes of steps have ended.
func (d *Driver) waitForEarlierReads(ctx context.Context, steps []*shardpb.Step) error {
	sequence, retry := d.readSequence.Load(), d.newRetryTimer()
	for backoffCount := 0; backoffCount < maxPrepareBackoffs && d.hasWaitingRead(steps, sequence); backoffCount++ {
		if err := retry.wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *Driver) hasWaitingRead(steps []*shardpb.Step, maxSequence uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, step := range steps {
		if reads := d.mu.waitingReads[step.GetInode()]; reads != nil && reads.Front().Value.(uint64) <= maxSequence {
			return true
		}
	}
	return false
}
