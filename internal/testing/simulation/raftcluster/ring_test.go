package raftcluster

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const (
	ringNodeCount     = 9
	ringGroupsPerNode = 4
	ringLinkDelay     = time.Millisecond
	ringSyncDuration  = 500 * time.Microsecond
)

// ring models the latency and the messages of a large cluster that is short of CPU. Unlike a Cluster, it stores
// nothing, and its links keep the order of envelopes, as TCP does.
type ring struct {
	*world.World
	nodes         []*ringNode
	envelopeCount int
	// latencies has those of the completed proposals, in ascending order after runLoad.
	latencies []time.Duration
}

// ringNode is a core.Environment.
type ringNode struct {
	ring *ring
	core *core.Node
	// inputs wait until stallEndTime.
	inputs       []func()
	stallEndTime time.Duration
	syncDuration time.Duration
	appendCount  int
	// arrivalTimes has that of the last envelope to each address.
	arrivalTimes map[string]time.Duration
}

func newRing(w *world.World, replicaCount int) *ring {
	r := &ring{World: w}
	var addresses []string
	for index := range ringNodeCount {
		addresses = append(addresses, fmt.Sprint(index))
	}
	for _, address := range addresses {
		n := &ringNode{ring: r, syncDuration: ringSyncDuration, arrivalTimes: map[string]time.Duration{}}
		var err error
		n.core, err = core.NewNode(core.Options{
			Address: address, InitialMembers: addresses, SegmentBytes: 1 << 30,
			InitialGroups: multirafttest.PlanGroups(ringNodeCount, ringNodeCount*ringGroupsPerNode, replicaCount),
			Random:        w.Random, Logger: slog.New(slog.DiscardHandler),
		}, n, new(raftlog.State), nil)
		world.Check(err)
		n.core.SetCPUShortage(true)
		r.nodes = append(r.nodes, n)
		w.After(w.DrawDuration(0, tickInterval), n.tick)
	}
	w.Sleep(3 * time.Second)
	return r
}

// runLoad lets each node propose batchSize commands to random groups about every interval, and resets the counters.
func (r *ring) runLoad(duration, interval time.Duration, batchSize int) {
	r.envelopeCount, r.latencies = 0, nil
	endTime := r.Now() + duration
	for index, n := range r.nodes {
		n.appendCount = 0
		var proposeBatch func()
		proposeBatch = func() {
			if r.Now() >= endTime {
				return
			}
			n.submitInput(func() {
				for range batchSize {
					group := ids.GroupID(index + ringNodeCount*r.Random.IntN(ringGroupsPerNode))
					n.core.Propose(group, 0, []byte{1}, ringWaiter{r, r.Now()})
				}
			})
			r.After(r.DrawDuration(interval*3/4, interval*5/4), proposeBatch)
		}
		proposeBatch()
	}
	r.Sleep(duration)
	slices.Sort(r.latencies)
}

type ringWaiter struct {
	ring      *ring
	startTime time.Duration
}

func (w ringWaiter) Complete(_ any, _ uint64, err error) {
	world.Check(err)
	w.ring.latencies = append(w.ring.latencies, w.ring.Now()-w.startTime)
}

func (n *ringNode) submitInput(input func()) {
	if n.inputs = append(n.inputs, input); len(n.inputs) == 1 {
		n.ring.After(0, n.runRound)
	}
}

func (n *ringNode) runRound() {
	if remaining := n.stallEndTime - n.ring.Now(); remaining > 0 {
		n.ring.After(remaining, n.runRound)
		return
	}
	inputs := n.inputs
	n.inputs = nil
	for _, input := range inputs {
		input()
	}
	n.core.ProcessOutputs()
}

func (n *ringNode) tick() {
	n.submitInput(n.core.Tick)
	n.ring.After(tickInterval, n.tick)
}

func (n *ringNode) Send(address string, envelope *multiraftpb.Envelope) {
	r, peer, envelope := n.ring, n.ring.nodes[address[0]-'0'], envelope.CloneVT()
	r.envelopeCount++
	jitter := time.Duration(r.Random.ExpFloat64() * float64(ringLinkDelay/4))
	n.arrivalTimes[address] = max(n.arrivalTimes[address]+1, r.Now()+ringLinkDelay+jitter)
	r.After(n.arrivalTimes[address]-r.Now(), func() { peer.submitInput(func() { peer.core.Receive(envelope) }) })
}

func (n *ringNode) AppendLog(*multiraftpb.LogRecord, bool) {
	n.appendCount++
	n.ring.After(n.syncDuration, func() { n.submitInput(func() { n.core.CompleteLogAppend(0) }) })
}

func (n *ringNode) RunJob(job *statestore.Job)        { n.submitInput(func() { n.core.CompleteJob(job) }) }
func (n *ringNode) FlushState()                       { n.submitInput(n.core.CompleteFlush) }
func (n *ringNode) ReadMonotonicClock() time.Duration { return n.ring.Now() }
func (*ringNode) SendSnapshot(*core.SnapshotTransfer) {
	panic("a replica of the ring needs a snapshot")
}
func (*ringNode) PublishStatus(ids.GroupID, core.Status) {}
