package simulation

import (
	"errors"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const channelCount = 2

// gcClient is a model of a client: it follows the protocol of sessions, stamps
// and holds, but is not the production client.
type gcClient struct {
	scenario *gcScenario
	process  *world.Process
	session  *gcSession
	// lastID numbers mutations and holds.
	lastID      uint64
	activeCount int
}

type gcSession struct {
	id    ids.SessionID
	epoch ids.Epoch
	// pins has, by channel, the epoch at which an operation began that metadata
	// does not record yet.
	pins map[uint32]ids.Epoch
}

func startGCClient(s *gcScenario, name string) *gcClient {
	c := &gcClient{scenario: s, process: s.world.NewProcess(name), activeCount: channelCount + 1}
	c.process.Go(func() {
		c.openSession()
		for channel := range uint32(channelCount) {
			c.process.Go(func() { c.runOperations(channel) })
		}
		c.process.Go(c.runExports)
		for c.activeCount > 0 {
			s.world.Sleep(s.world.DrawDuration(0, sessionTimeout/5))
			c.renewSession()
		}
	})
	return c
}

func (c *gcClient) pause(duration time.Duration) {
	c.scenario.world.Tracef("%s: pause for %s", c.process.Machine, duration)
	c.process.Pause(duration)
}

func (c *gcClient) openSession() {
	request := &controlpb.OpenSessionRequest{
		Nonce: c.scenario.world.Random.Uint64(), NewestFormat: uint32(version.NewestFormat),
	}
	result, err := callControl(c.scenario, func(l *controlLeader) (any, error) {
		return l.propose(&controlpb.Command{Operation: &controlpb.Command_OpenSession{OpenSession: request}})
	})
	world.Check(err)
	response := result.(*controlpb.OpenSessionResponse)
	c.session = &gcSession{
		id: ids.SessionID(response.SessionId), epoch: ids.Epoch(response.Epoch), pins: map[uint32]ids.Epoch{},
	}
}

func (c *gcClient) renewSession() {
	s, session := c.scenario, c.session
	oldestEpoch := slices.Min(append(slices.Collect(maps.Values(session.pins)), session.epoch))
	epoch, err := callControl(s, func(l *controlLeader) (ids.Epoch, error) {
		if l.IsSessionLive(session.id) {
			l.RecordRenewal(session.id, oldestEpoch, s.world.Now())
			return l.GetEpoch(), nil
		}
		if err := l.replica.ConfirmTerm(l.ctx, l.term); err != nil {
			return 0, err
		}
		return 0, fserr.New(fserr.SessionExpired, "session %d has ended", session.id)
	})
	if session.epoch = max(session.epoch, epoch); err != nil {
		s.world.Counters["expired session"]++
		c.openSession()
	}
}

func (c *gcClient) mutate(
	session *gcSession, channel uint32, operation any, directorySlot *uint32,
) (*namespacepb.MutateResponse, error) {
	c.lastID++
	request := namespacetest.WrapOperation(operation)
	request.Id = &namespacepb.MutationID{Session: uint64(session.id), Channel: channel, Sequence: c.lastID}
	return c.scenario.mutate(request, directorySlot)
}

// gcOperation is one use of a file, from open to close.
type gcOperation struct {
	*gcClient
	session *gcSession
	channel uint32
	epoch   ids.Epoch
	inode   uint64
	holdID  uint64
}

func (c *gcClient) runOperations(channel uint32) {
	s, w := c.scenario, c.scenario.world
	for ; !s.isEnding; w.Sleep(w.DrawDuration(0, 200*time.Millisecond)) {
		o := &gcOperation{gcClient: c, session: c.session, channel: channel, epoch: c.session.epoch}
		o.session.pins[channel] = o.epoch
		err := o.run(world.DrawElement(w, s.directories...), []byte{world.DrawElement[byte](w, 'a', 'b', 'c')})
		w.Requiref(err == nil || s.endedSessions[o.session.id],
			"an operation on inode %d of the live session %d failed: %v", o.inode, o.session.id, err)
		delete(o.session.pins, channel)
		if o.holdID != 0 {
			// This fails only if the session has ended, and the hold with it.
			_ = o.mutate(&namespacepb.UpdateHold{Inode: o.inode, HoldId: o.holdID, Release: true})
		}
	}
	c.activeCount--
}

func (o *gcOperation) mutate(operation any) error {
	_, err := o.gcClient.mutate(o.session, o.channel, operation, nil)
	return err
}

func (o *gcOperation) run(directory uint64, name []byte) error {
	w := o.scenario.world
	if w.DrawChance(0.1) {
		if err := o.mutate(&namespacepb.Remove{Directory: directory, Name: name}); !errors.Is(err, syscall.ENOENT) {
			return err
		}
	}
	create := &namespacepb.Create{Directory: directory, Name: name, Mode: syscall.S_IFREG, OpenExisting: true}
	response, err := o.gcClient.mutate(o.session, o.channel, create, nil)
	if err != nil {
		return err
	}
	o.inode = response.Entry.Inode
	if w.DrawChance(0.3) {
		return o.readFile()
	}
	return o.writeFile()
}

// keepOpen sleeps, often for several GC cycles. It may first replace the
// operation's pin with hold.
func (o *gcOperation) keepOpen(hold *namespacepb.UpdateHold) error {
	w := o.scenario.world
	if w.DrawChance(0.5) {
		o.lastID++
		o.holdID = o.lastID
		hold.Inode, hold.HoldId = o.inode, o.holdID
		if err := o.mutate(hold); err != nil {
			return err
		}
		w.Counters["hold"]++
		delete(o.session.pins, o.channel)
	}
	w.Sleep(w.DrawDuration(0, world.DrawElement(w, 10*time.Millisecond, 10*time.Millisecond, 2*time.Second)))
	return nil
}

func (o *gcOperation) readFile() error {
	s := o.scenario
	state, err := readShard(s.metadata, o.inode,
		func(reader namespace.Reader, _ *struct{}) (*namespacepb.InodeState, error) {
			return reader.GetInode(ids.Inode(o.inode))
		}, nil)
	if err == nil {
		err = o.keepOpen(&namespacepb.UpdateHold{Versions: []uint64{state.Version.GetNumber()}})
	}
	if err == nil && !s.endedSessions[o.session.id] {
		s.world.Counters["file read"]++
		s.checkVersion(o.inode, state.Version, "a reader's sleep")
	}
	return err
}

func (o *gcOperation) writeFile() error {
	w := o.scenario.world
	commit, hold := &namespacepb.Commit{Inode: o.inode}, new(namespacepb.UpdateHold)
	for range 1 + w.Random.IntN(2) {
		data := world.DrawElement(w, o.scenario.contents...)
		hash := block.Sum(data)
		stamp := uint64(o.putBlock(hash, data))
		commit.Extents = append(commit.Extents, &namespacepb.Extent{
			Offset: commit.Size, Length: uint64(len(data)), Hash: hash[:], BlockLength: uint32(len(data)), Stamp: stamp,
		})
		commit.Size += uint64(len(data))
		hold.AddBlocks = append(hold.AddBlocks, &namespacepb.StampedBlock{Hash: hash[:], Stamp: stamp})
	}
	if err := o.keepOpen(hold); err != nil {
		return err
	}
	commit.HoldId = o.holdID
	err := o.mutate(commit)
	if fserr.Is(err, fserr.SessionExpired) {
		// Under a new session, only the fence protects the old stamps.
		w.WaitUntil(time.Second, func() bool { return o.gcClient.session != o.session })
		_, err = o.gcClient.mutate(o.gcClient.session, o.channel, commit, nil)
	}
	if fserr.Is(err, fserr.Fenced) {
		w.Counters["fenced commit"]++
	} else if err == nil {
		w.Counters["commit"]++
	}
	w.Tracef("session %d: commit of inode %d from epoch %d: %v", o.session.id, o.inode, o.epoch, err)
	return err
}

// putBlock stores data on three nodes, and returns their lowest stamp.
func (o *gcOperation) putBlock(hash block.Hash, data []byte) ids.Epoch {
	s, lowestStamp := o.scenario, ids.Epoch(math.MaxUint64)
	candidates := slices.Concat(s.storageNodes[int(hash[0])%storageNodeCount:],
		s.storageNodes[:int(hash[0])%storageNodeCount])
	for len(candidates) > storageNodeCount-copyCount {
		node := candidates[0]
		candidates = candidates[1:]
		stamp, err := world.Call(s.world, node, 200*time.Millisecond, func() (ids.Epoch, error) {
			return node.store.Put(hash, data, o.epoch, blockstore.KeepCached)
		})
		if err != nil {
			candidates = append(candidates, node)
			s.world.Sleep(20 * time.Millisecond)
			continue
		}
		lowestStamp = min(lowestStamp, stamp)
	}
	return lowestStamp
}
