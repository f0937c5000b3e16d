package core

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/proto/multiraftpb"
)

// envelopeTargetBytes is the size from which an envelope takes no more
// messages. With one more message it stays within the RPC limit.
const envelopeTargetBytes = 2 << 20

// maxMergedMessageCount bounds the quadratic cost of merging.
const maxMergedMessageCount = 64

// maxDelayedBytes is the size from which the fixed cost of an envelope is negligible.
const maxDelayedBytes = 16 << 10

// outbox collects the output of all groups into one envelope per peer.
type outbox struct {
	items []outboxItem
	// unacknowledged has the peers that have not responded since they were sent entries.
	unacknowledged map[string]bool
}

type outboxItem struct {
	address   string
	envelope  *multiraftpb.Envelope
	sizeBytes int
	// releaseSequence, if not 0, is the log record whose completion ends the item's delay.
	releaseSequence uint64
}

func (o *outbox) getItem(address string) *outboxItem {
	for i := len(o.items) - 1; i >= 0; i-- {
		if item := &o.items[i]; item.address == address && item.sizeBytes < envelopeTargetBytes {
			return item
		}
	}
	o.items = append(o.items, outboxItem{address: address, envelope: new(multiraftpb.Envelope)})
	return &o.items[len(o.items)-1]
}

func (o *outbox) addMessage(address string, message *multiraftpb.Message) {
	item := o.getItem(address)
	item.envelope.Messages = append(item.envelope.Messages, message)
	item.sizeBytes += entryOverheadBytes
	for _, entry := range message.Entries {
		item.sizeBytes += len(entry.Data) + entryOverheadBytes
	}
}

func (o *outbox) addNotice(address string, notice *multiraftpb.Notice) {
	envelope := o.getItem(address).envelope
	envelope.Notices = append(envelope.Notices, notice)
}

// sendEnvelopes leaves only the delayed items in the outbox.
func (node *Node) sendEnvelopes() {
	items := node.outbox.items
	delayed := items[:0]
	for _, item := range items {
		if node.shouldDelay(item) {
			item.releaseSequence = node.writer.durableSequence + 1
			delayed = append(delayed, item)
		} else {
			node.sendItem(item)
		}
	}
	clear(items[len(delayed):])
	node.outbox.items = delayed
}

// shouldDelay reports whether item has only entries, which would wait for a running
// log append on both nodes. The delay ends with either append or with any other
// message to the peer, so neither a slow disk nor a slow link prolongs it.
func (node *Node) shouldDelay(item outboxItem) bool {
	w, envelope := &node.writer, item.envelope
	isLogBusy := w.running.record != nil && (item.releaseSequence == 0 || w.durableSequence < item.releaseSequence)
	if !isLogBusy || !node.outbox.unacknowledged[item.address] || item.sizeBytes >= maxDelayedBytes {
		return false
	}
	return !envelope.IsProbe && envelope.ProbeReply == nil &&
		len(envelope.Notices)+len(envelope.ReadQueries)+len(envelope.ReadConfirmations) == 0 &&
		!slices.ContainsFunc(envelope.Messages, func(message *multiraftpb.Message) bool { return !hasEntries(message) })
}

func hasEntries(message *multiraftpb.Message) bool { return len(message.Entries) > 0 }

// sendItem drops the item while a change of identity is not durable, so that no
// peer learns of one that a crash undoes.
func (node *Node) sendItem(item outboxItem) {
	if item.address == "" || node.writer.durableSequence < node.boot.identitySequence {
		return
	}
	if slices.ContainsFunc(item.envelope.Messages, hasEntries) {
		node.outbox.unacknowledged[item.address] = true
	}
	item.envelope.Tick, item.envelope.EchoTick = node.tickCount, node.latencies.getEchoTick(item.address, node.tickCount)
	node.environment.Send(item.address, node.addSenderFields(item.envelope))
}

// MergeEnvelopes moves the content of later, the next envelope to the same peer,
// into earlier. It changes nothing and reports false if they must stay apart.
func MergeEnvelopes(earlier, later *multiraftpb.Envelope) bool {
	if later.IsProbe || later.ProbeReply != nil || later.BootId != earlier.BootId || later.ClusterId != earlier.ClusterId ||
		len(earlier.Messages)+len(earlier.ReadQueries)+len(earlier.ReadConfirmations) >= maxMergedMessageCount ||
		earlier.SizeVT()+later.SizeVT() > envelopeTargetBytes {
		return false
	}
	earlier.Sequence, earlier.Tick, earlier.EchoTick = later.Sequence, later.Tick, later.EchoTick
	earlier.Messages, earlier.Notices = append(earlier.Messages, later.Messages...), append(earlier.Notices, later.Notices...)
	earlier.ReadQueries = append(earlier.ReadQueries, later.ReadQueries...)
	earlier.ReadConfirmations = append(earlier.ReadConfirmations, later.ReadConfirmations...)
	return true
}

func (node *Node) addSenderFields(envelope *multiraftpb.Envelope) *multiraftpb.Envelope {
	envelope.ClusterId, envelope.DiskId, envelope.Address = node.identity.ClusterId, node.identity.DiskId, node.options.Address
	envelope.BootId, envelope.BootSequence, envelope.Sequence = node.boot.id, node.boot.sequence, node.writer.durableSequence
	return envelope
}
