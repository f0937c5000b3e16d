package simulation

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const (
	readerShard       = ids.GroupID(1)
	readerClientCount = 3
	// faultFreePeriod precedes the faults. In it, a reader must be told even if it has no lease at that instant.
	faultFreePeriod = 15 * time.Second
	// maxSaveDelay is the longest time from a write to its save for which a mount sends a tentative mtime.
	maxSaveDelay = 5 * time.Second
)

// readerScenario has clients read, extend, rewrite and chmod one file. It checks that an append returns only
// after the readers have its size, and that a save keeps the time of its write only if nobody has read since.
type readerScenario struct {
	*leaseScenario
	file      ids.Inode
	readers   []*readerClient
	hasFaults bool
}

// readerClient keeps a lease on the open file, as readers.go in package metaclient does.
type readerClient struct {
	leaseThread
	file ids.Inode
	// isOpen is set from the start of an open, and isReading from its end.
	isOpen, isReading bool
	// kernelSize is the largest size that the client has observed.
	kernelSize uint64
	closeTime  time.Duration
	readTimes  []time.Duration
}

func runReaderScenario(w *world.World) error { return runReadersWithBug(w, noBug) }

func runReadersWithBug(w *world.World, bug injectedBug) error {
	newControl := func(*raftcluster.Replica) statestore.StateMachine { return control.NewSteppedState() }
	s := &readerScenario{leaseScenario: &leaseScenario{metadata: newMetadata(w, 1, newControl), bug: bug}}
	defer s.Close()
	s.leaseSettings = leaseSettings{duration: lease.DefaultDuration, loggedDuration: lease.DefaultDuration}
	if w.DrawChance(0.4) {
		s.leaseSettings.minHolderCount, s.leaseSettings.stablePeriod = 1, w.DrawDuration(time.Millisecond, time.Second)
	}
	return w.Run(timeLimit, s.run)
}

func (s *readerScenario) run() {
	w := s.world
	s.Start()
	creator := namespaceClient{session: readerClientCount + 1}
	response, err := s.mutate(creator.NewRequest(
		&namespacepb.Create{Directory: namespacetest.Root, Name: []byte("file"), Mode: syscall.S_IFREG}), nil)
	world.Check(err)
	s.file = ids.Inode(response.Entry.Inode)
	w.Sleep(5 * time.Second) // The leadership moves to the preferred replica.
	for index := range readerClientCount {
		client := s.newClient(uint64(index+1), w.NewProcess(fmt.Sprint("client", index)))
		thread := leaseThread{leaseClient: client, identities: namespaceClient{session: client.id}}
		c := &readerClient{leaseThread: thread, file: s.file}
		c.cache.SetReleaseHook(c.answerRecall)
		c.cache.SetOpenFileCheck(func(ids.Inode) bool { return c.isOpen })
		s.readers, s.activeCount = append(s.readers, c), s.activeCount+1
		c.process.Go(func() { s.runClient(c) })
	}
	w.Sleep(faultFreePeriod)
	s.hasFaults = true
	s.InjectFaults(faultPeriod, func() { world.DrawElement(w, s.readers...).process.Pause(s.DrawFaultDuration()) })
	s.isEnding = true
	w.Requiref(w.WaitUntil(time.Minute, func() bool { return s.activeCount == 0 }), "a client's call did not end")
}

func (s *readerScenario) runClient(c *readerClient) {
	w := s.world
	for maxDelay := world.DrawElement(w, 300*time.Millisecond, 3*time.Second); !s.isEnding; {
		w.Sleep(w.DrawDuration(0, maxDelay))
		operationIndex := w.Random.IntN(6)
		w.Tracef("reader %d starts operation %d", c.id, operationIndex)
		switch operationIndex {
		case 0:
			s.appendByte(c)
		case 1:
			s.saveAfterDelay(c, w.DrawDuration(0, maxDelay))
		case 2:
			c.changeMode()
		default:
			c.readFile(w.DrawDuration(0, maxDelay), w.DrawChance(0.3))
		}
	}
	s.activeCount--
}

func (s *readerScenario) newAppend() *namespacepb.Commit {
	return &namespacepb.Commit{Inode: uint64(s.file), Mode: namespacepb.CommitMode_COMMIT_MODE_APPEND, Size: 1}
}

func (s *readerScenario) appendByte(writer *readerClient) {
	response, err := writer.Send(writer.NewRequest(s.newAppend()), nil)
	world.Check(err)
	size := response.State.Attributes.Size
	writer.kernelSize = max(writer.kernelSize, size)
	for _, c := range s.readers {
		// No append waits for the expiry of a long reader lease.
		hasShortLease := s.leaseSettings.minHolderCount == 0 && c.cache.RetainReaderLease(s.file, 0)
		if c != writer && c.isReading && (!s.hasFaults || hasShortLease) {
			s.world.Counters["append with a reader"]++
			s.world.Requiref(c.kernelSize >= size, "reader %d has the size %d, expected %d", c.id, c.kernelSize, size)
		}
	}
}

// toClusterTime stands in for the synchronization of a client's clock with that of the leader.
func (l *shardLeader) toClusterTime(instant time.Duration) int64 {
	return l.Now() - int64(l.metadata.world.Now()-instant)
}

func (s *readerScenario) saveAfterDelay(writer *readerClient, delay time.Duration) {
	w, writeTime := s.world, s.world.Now()
	w.Sleep(delay)
	request, saveTime := writer.NewRequest(s.newAppend()), w.Now()
	mutation, isMtimeKept := writer.cache.BeginMutation(request), false
	response, err := raftcluster.CallLeaderUntilDone(s.Cluster, readerShard,
		serveOnShard(func(l *shardLeader) (*namespacepb.MutateResponse, error) {
			sent, mtimeNs := request.CloneVT(), l.toClusterTime(writeTime)
			commit := sent.GetCommit()
			commit.Changes, commit.IsMtimeTentative = &namespacepb.AttributeChanges{MtimeNs: &mtimeNs}, true
			response, err := l.Driver.Mutate(lease.WithRequester(l.ctx, mutation.Request), sent, nil)
			if err != nil {
				return nil, err
			}
			// A jump of the leader's clock during the call leaves the reported read times incomparable.
			hasClockJumped := l.toClusterTime(writeTime) != mtimeNs
			isMtimeKept = isMtimeKept || response.State.Attributes.MtimeNs == mtimeNs && !hasClockJumped
			return l.Leases.GrantMutation(mutation.Request, sent, response), nil
		}))
	world.Check(err)
	writer.cache.EndMutation(mutation, response)
	w.Counters[fmt.Sprint("tentative mtime, kept=", isMtimeKept)]++
	isBetween := func(readTime time.Duration) bool { return writeTime < readTime && readTime < saveTime }
	for _, c := range s.readers {
		if c != writer && isMtimeKept && w.Now()-writeTime < maxSaveDelay {
			w.Requiref(!slices.ContainsFunc(c.readTimes, isBetween),
				"reader %d has read after the mtime %s, before the save at %s", c.id, writeTime, saveTime)
		}
	}
}

func (c *readerClient) changeMode() {
	changes := &namespacepb.AttributeChanges{Mode: new(c.world.Random.Uint32N(0o777))}
	_, err := c.Send(c.NewRequest(&namespacepb.SetAttributes{Inode: uint64(c.file), Changes: changes}), nil)
	world.Check(err)
}

// readFile keeps the file open for duration, after a change of its mode if changesMode is set.
func (c *readerClient) readFile(duration time.Duration, changesMode bool) {
	const maintenanceInterval = 250 * time.Millisecond
	w := c.world
	if c.cache.GetState(c.file).Remaining == 0 {
		c.readState(0)
	}
	c.isOpen = true
	c.retainLease(0)
	c.isReading, c.readTimes = true, append(c.readTimes, w.Now())
	if changesMode {
		c.changeMode()
		c.retainLease(0)
	}
	for deadline := w.Now() + duration; w.Now() < deadline; c.retainLease(2 * maintenanceInterval) {
		w.Sleep(min(maintenanceInterval, deadline-w.Now()))
	}
	c.isOpen, c.isReading, c.closeTime = false, false, w.Now()
}

func (c *readerClient) retainLease(margin time.Duration) {
	if !c.cache.RetainReaderLease(c.file, margin) {
		c.readState(c.world.Now())
	}
	c.kernelSize = max(c.kernelSize, c.cache.GetState(c.file).Value.GetAttributes().GetSize())
}

// readState requests the reader key, or the state key if readTime is 0.
func (c *readerClient) readState(readTime time.Duration) {
	callStart := c.cache.BeginCall(readerShard)
	response, err := raftcluster.CallLeaderUntilDone(c.Cluster, readerShard,
		serveOnShard(func(l *shardLeader) (*namespacepb.GetInodeResponse, error) {
			request := &namespacepb.GetInodeRequest{Inode: uint64(c.file), Lease: callStart.Request.CloneVT()}
			if readTime != 0 {
				request.Lease.ReadTimeNs = l.toClusterTime(readTime)
			}
			return txn.Read(l.ctx, l.Driver, func(reader namespace.Reader) (*namespacepb.GetInodeResponse, error) {
				return l.Leases.GetInode(reader, request)
			})
		}))
	world.Check(err)
	c.world.Tracef("reader %d has reported the read time %s, and gets {%v}", c.id, readTime, response.Lease)
	c.finishCall(callStart, response.Lease)
	c.kernelSize = max(c.kernelSize, response.State.Attributes.Size)
}

// answerRecall is the release hook of the client's cache.
func (c *readerClient) answerRecall(key leasepb.Key) {
	c.world.Tracef("reader %d releases a key of kind %d, isOpen=%t", c.id, key.Kind, c.isOpen)
	switch isReaderKey := key.Kind == leasepb.KindReader; {
	case key.Kind == leasepb.KindDirectory, c.isOpen && c.bug == bugEarlyAcknowledgement:
	case c.isOpen && isReaderKey:
		c.readState(c.world.Now())
	case c.isOpen:
		c.retainLease(0)
	case isReaderKey && c.closeTime != 0 && c.world.Now()-c.closeTime < leasepb.ReadRetention &&
		c.bug != bugUnreportedClosedReader:
		c.world.Counters["report of a closed reader"]++
		c.readState(c.closeTime)
	}
}
