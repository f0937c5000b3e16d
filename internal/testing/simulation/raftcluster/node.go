package raftcluster

import (
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const tickInterval = 50 * time.Millisecond

// Node is a machine that runs multiraft.
type Node struct {
	cluster *Cluster
	id      ids.NodeID
	address string
	disk    *disk
	// oldDisks are the node's files as of earlier crashes.
	oldDisks []*vfs.MemFS
	// highWaterMark is stored outside disk.
	highWaterMark raftlog.HighWaterMark
	// slowUntil is the end of a period in which the disk is slow.
	slowUntil time.Duration
	// hungUntil is the end of a period in which no disk operation completes.
	hungUntil time.Duration
	// forbidsBootstrap is core.Options.ForbidsBootstrap.
	forbidsBootstrap bool
	clockOffset      time.Duration
	// applyLatency, if not 0, replaces the drawn latency of applying entries.
	applyLatency time.Duration
	// ignoresCreationIDs makes the node read envelopes as release 0.2.0 does.
	ignoresCreationIDs bool
	// dropsVoteRequests makes the node lose every election that it starts.
	dropsVoteRequests bool
	// observeEnvelope, if not nil, is called with each envelope that the node receives.
	observeEnvelope func(*multiraftpb.Envelope)
	// host is nil while the node is down.
	host *host
}

// GetMachine implements world.Server.
func (n *Node) GetMachine() string { return n.address }

// GetProcess implements world.Server.
func (n *Node) GetProcess() *world.Process {
	if n.host == nil {
		return nil
	}
	return n.host.process
}

// GetReplica returns the running node's handle of a group, or nil.
func (n *Node) GetReplica(group ids.GroupID) *Replica {
	if n.host == nil {
		return nil
	}
	return n.host.replicas[group]
}

// ReadWallClock returns the node's time of day in nanoseconds. It can jump.
func (n *Node) ReadWallClock() int64 {
	return int64(1000*24*time.Hour + n.cluster.world.Now() + n.clockOffset)
}

// host is one run of a node's process. It is the core.Environment.
type host struct {
	*Node
	world    *world.World
	process  *world.Process
	core     *core.Node
	log      *raftlog.Log
	store    *statestore.Store
	replicas map[ids.GroupID]*Replica
	// appendRecord performs the log append that is in progress, if any.
	appendRecord     func() int64
	drawLogLatency   func() time.Duration
	isRoundScheduled bool
	// hasTerm is true once a durable record of this run has a Raft term.
	hasTerm bool
}

func (n *Node) start() {
	c := n.cluster
	h := &host{Node: n, world: c.world, process: c.world.NewProcess(n.address), replicas: map[ids.GroupID]*Replica{}}
	h.drawLogLatency = h.drawDiskLatency
	c.world.Tracef("%s: start", n.address)
	if n.disk.isDamaged {
		_, _, err := raftlog.Open(n.disk, "/", c.segmentBytes)
		c.world.Requiref(fserr.Is(err, fserr.Corrupt), "%s opens a damaged log with the error %v", n.address, err)
		n.disk = newDisk(c.world, vfs.NewCrashableMem())
	}
	var err error
	h.store, err = statestore.Open(statestore.Options{
		FS: n.disk, Directory: "/", CacheBytes: 1 << 20, MemTableBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	world.Check(err)
	n.host = h
	var logState *raftlog.State
	h.log, logState, err = raftlog.Open(n.disk, "/", c.segmentBytes)
	world.Check(err)
	h.core, err = core.NewNode(core.Options{
		Address: n.address, InitialMembers: c.initialMembers, InitialGroups: c.plans, Fingerprint: n.disk.fingerprint,
		SegmentBytes: c.segmentBytes, Random: c.world.Random, Logger: slog.New(&traceHandler{c.world, n.address}),
		ForbidsBootstrap: n.forbidsBootstrap, HighWaterMark: n.highWaterMark, PrepareTransfer: h.prepareTransfer,
		StartTimeMicroseconds: uint64(n.ReadWallClock() / 1000),
	}, h, logState, h.store.ReadAppliedState)
	world.Check(err)
	h.tick()
}

// crash cuts the node's power.
func (n *Node) crash() {
	h := n.host
	h.world.Tracef("%s: crash", n.address)
	if h.appendRecord != nil {
		h.world.Counters["torn log append"]++
		n.disk.isTearing = true
		h.appendRecord()
	}
	n.oldDisks = append(n.oldDisks, n.disk.cloneDurableFiles())
	n.disk = &disk{MemFS: n.disk.cloneDurableFiles(), world: h.world, fingerprint: n.disk.fingerprint}
	n.stop()
}

func (n *Node) stop() {
	h := n.host
	n.host = nil
	h.process.Kill()
	world.Check(h.store.Close())
}

// submitInput runs function on the core, and then or soon afterwards its outputs.
func (h *host) submitInput(function func()) {
	function()
	if h.isRoundScheduled {
		return
	}
	h.isRoundScheduled = true
	h.process.After(h.world.DrawDuration(0, h.cluster.maxRoundDuration), func() {
		h.isRoundScheduled = false
		h.core.ProcessOutputs()
	})
}

func (h *host) tick() {
	h.core.SetCPUShortage(h.world.DrawChance(0.5))
	h.submitInput(h.core.Tick)
	h.process.After(h.world.DrawDuration(tickInterval*9/10, tickInterval*11/10), h.tick)
}

func (h *host) drawDiskLatency() time.Duration {
	if h.world.Now() < h.hungUntil {
		return h.hungUntil - h.world.Now()
	}
	if h.world.Now() < h.slowUntil {
		return h.world.DrawDuration(0, 800*time.Millisecond)
	}
	return h.world.DrawDuration(100*time.Microsecond, h.cluster.maxDiskLatency)
}

// sendTo runs receive as an input of the node at address.
func (h *host) sendTo(address string, receive func(*host)) {
	h.world.Network.Send(h.address, address, func() {
		if peer := h.cluster.nodesByAddress[address].host; peer != nil && peer.address == address {
			peer.process.After(0, func() { peer.submitInput(func() { receive(peer) }) })
		} else if h.cluster.refusesConnections {
			h.world.Network.Send(address, h.address, func() {
				h.process.After(0, func() { h.submitInput(func() { h.core.ReportConnectionRefused(address) }) })
			})
		}
	})
}

func (h *host) Send(address string, envelope *multiraftpb.Envelope) {
	envelope.Messages = slices.DeleteFunc(envelope.Messages, func(message *multiraftpb.Message) bool {
		return h.dropsVoteRequests && raftpb.MessageType(message.Type) == raftpb.MsgPreVote
	})
	encoded, err := envelope.MarshalVT()
	world.Check(err)
	h.sendTo(address, func(peer *host) {
		decoded := new(multiraftpb.Envelope)
		world.Check(decoded.UnmarshalVT(encoded))
		if peer.ignoresCreationIDs {
			decoded.StartId, decoded.CreationIds, decoded.RetiredIdCount = 0, nil, 0
		}
		if peer.observeEnvelope != nil {
			peer.observeEnvelope(decoded)
		}
		peer.core.Receive(decoded)
	})
}

func (h *host) AppendLog(record *multiraftpb.LogRecord, switchesSegment bool) {
	h.appendRecord = func() int64 {
		h.appendRecord = nil
		usedBytes, err := h.log.Append(record, switchesSegment)
		world.Check(err)
		return usedBytes
	}
	h.process.After(h.drawLogLatency(), func() {
		usedBytes := h.appendRecord()
		if h.hasTerm = h.hasTerm || raftlog.HasTerm(record); h.hasTerm {
			h.highWaterMark = raftlog.HighWaterMark{StartCount: h.core.GetStartCount(), Sequence: h.log.GetSequence()}
		}
		h.submitInput(func() { h.core.CompleteLogAppend(usedBytes) })
	})
}

// runDiskTask runs task, and reports that some time later.
func (h *host) runDiskTask(drawLatency func() time.Duration, task func() error, complete func()) {
	h.process.After(drawLatency(), func() {
		world.Check(task())
		h.process.After(drawLatency(), func() { h.submitInput(complete) })
	})
}

func (h *host) RunJob(job *statestore.Job) {
	drawLatency := h.drawDiskLatency
	if job.Kind == statestore.JobApply && h.world.DrawChance(0.95) {
		drawLatency = func() time.Duration { return h.world.DrawDuration(0, 200*time.Microsecond) }
	}
	if latency := h.applyLatency; job.Kind == statestore.JobApply && latency != 0 {
		drawLatency = func() time.Duration { return latency }
	}
	h.runDiskTask(drawLatency, func() error { return h.replicas[job.Group].runJob(job) },
		func() { h.core.CompleteJob(job) })
}

func (h *host) FlushState() {
	h.world.Counters["segment switch"]++
	h.runDiskTask(func() time.Duration { return 5 * h.drawDiskLatency() }, h.store.Flush, h.core.CompleteFlush)
}

func (h *host) SendSnapshot(transfer *core.SnapshotTransfer) {
	h.process.Go(func() {
		h.world.Sleep(h.drawDiskLatency())
		err := h.transferSnapshot(transfer)
		h.submitInput(func() { h.core.CompleteSnapshotTransfer(transfer, err == nil) })
	})
}

func (h *host) transferSnapshot(transfer *core.SnapshotTransfer) error {
	reader, err := h.store.OpenSnapshot(transfer.Group)
	world.Check(err)
	payload, _, err := reader.ReadPage(nil, 1<<30)
	world.Check(err)
	world.Check(reader.Close())
	page, err := transfer.CreateFirstPage(reader.State)
	if err != nil {
		return err
	}
	peer := h.cluster.nodesByAddress[transfer.Address]
	_, err = world.Call(h.world, peer, time.Second, func() (struct{}, error) {
		page := page.CloneVT()
		group, state, err := core.ParseSnapshotPage(page)
		world.Check(err)
		staged, err := peer.host.store.StageSnapshot(group, state)
		world.Check(err)
		world.Check(staged.AddPage(payload))
		world.Check(staged.Finish())
		peer.host.submitInput(func() { peer.host.core.ReceiveSnapshot(page.Envelope, staged) })
		return struct{}{}, nil
	})
	return err
}

func (h *host) ReadMonotonicClock() time.Duration { return h.world.Now() }

func (h *host) PublishStatus(group ids.GroupID, status core.Status) {
	if h.replicas[group] == nil {
		replica := &Replica{Node: h.Node, Group: group, host: h}
		replica.Machine = h.cluster.options.NewStateMachine(replica)
		h.replicas[group] = replica
	}
	h.replicas[group].setStatus(status)
}
