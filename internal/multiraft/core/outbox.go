package core

import "github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"

// envelopeTargetBytes is the size from which an envelope takes no more
// messages. With one more message it stays within the RPC limit.
const envelopeTargetBytes = 2 << 20

// maxMergedMessageCount bounds the quadratic cost of merging.
const maxMergedMessageCount = 64

// outbox collects the output of all groups into one envelope per peer.
type outbox struct {
	items []outboxItem
}

type outboxItem struct {
	address   string
	envelope  *multiraftpb.Envelope
	sizeBytes int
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

// sendEnvelopes empties the outbox. While a change of identity is not durable
// it drops the envelopes, so that no peer learns of one that a crash undoes.
func (node *Node) sendEnvelopes() {
	if node.writer.durableSequence >= node.boot.identitySequence {
		for _, item := range node.outbox.items {
			if item.address != "" {
				item.envelope.Tick, item.envelope.EchoTick = node.tickCount,
					node.latencies.getEchoTick(item.address, node.tickCount)
				if node.boot.lacksWitnesses && node.boot.replies[item.address] == nil {
					item.envelope.Boots = node.identity.Boots
				}
				node.environment.Send(item.address, node.addSenderFields(item.envelope))
			}
		}
	}
	clear(node.outbox.items)
	node.outbox.items = node.outbox.items[:0]
}

// MergeEnvelopes moves the content of later, the next envelope to the same peer,
// into earlier. It changes nothing and reports false if they must stay apart.
func MergeEnvelopes(earlier, later *multiraftpb.Envelope) bool {
	if later.IsProbe || later.ProbeReply != nil || later.BootId != earlier.BootId ||
		later.ClusterId != earlier.ClusterId ||
		later.RetiredIdCount != earlier.RetiredIdCount ||
		len(earlier.Messages)+len(earlier.ReadQueries)+len(earlier.ReadConfirmations) >= maxMergedMessageCount ||
		earlier.SizeVT()+later.SizeVT() > envelopeTargetBytes {
		return false
	}
	earlier.Sequence, earlier.Tick, earlier.EchoTick = later.Sequence, later.Tick, later.EchoTick
	earlier.CreationIds, earlier.IsStalled, earlier.Fullness = later.CreationIds, later.IsStalled, later.Fullness
	earlier.IsStopping = later.IsStopping
	earlier.Messages, earlier.Notices = append(earlier.Messages, later.Messages...),
		append(earlier.Notices, later.Notices...)
	earlier.ReadQueries = append(earlier.ReadQueries, later.ReadQueries...)
	earlier.ReadConfirmations = append(earlier.ReadConfirmations, later.ReadConfirmations...)
	return true
}

func (node *Node) addSenderFields(envelope *multiraftpb.Envelope) *multiraftpb.Envelope {
	envelope.ClusterId, envelope.DiskId, envelope.Address = node.identity.ClusterId,
		node.identity.DiskId, node.options.Address
	envelope.Node, envelope.IsStalled, envelope.Fullness = node.identity.Node, node.isStalled, uint32(node.fullness)
	envelope.IsStopping = node.isStopping
	envelope.BootId, envelope.BootSequence, envelope.Sequence = node.boot.id,
		node.boot.sequence, node.writer.durableSequence
	envelope.StartId, envelope.CreationIds, envelope.RetiredIdCount = node.boot.startID,
		node.identity.CreationIds, node.identity.RetiredIdCount
	return envelope
}
